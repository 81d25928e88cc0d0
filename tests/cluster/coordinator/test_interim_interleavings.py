"""Seeded interleavings of scale-ups that have an interim assignment with faults, withdrawals and further scale-ups."""

from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from streamscale.cluster.coordinator.rescaling import interim
from streamscale.cluster.coordinator.rescaling.planning import AssignmentPlanner
from streamscale.cluster.coordinator.rescaling.requests import WITHDRAWAL_REASON
from streamscale.cluster.coordinator.rescaling.rescale import Rescale
from streamscale.cluster.coordinator.shifting.planner import ShiftPlanner
from streamscale.graph.assignment import Slot
from tests.cluster.coordinator.simulation.cluster import NODE_IDS, parse_placement, run_checked_job
from tests.cluster.coordinator.simulation.faults import RandomRun, run_random_faults
from tests.cluster.coordinator.simulation.processes import JOB
from tests.cluster.coordinator.simulation.worker import GRAPH

SLOTS = [Slot(node_id, index) for node_id in NODE_IDS for index in range(2)]


class ScaleUpRun(RandomRun):
    """Each request adds a subtask, or goes back to one. Some faults are withdrawals."""

    def _draw_request(self):
        if not (self.cluster.summary and (placement := self.cluster.summary.placement)):
            return self.cluster.build_request(parse_placement("a0", "b0"))
        slots = (*placement["count"], self._random.choice(SLOTS))
        is_within_bounds = len(slots) <= GRAPH.groups["count"].max_parallelism
        return self.cluster.build_request(placement | {"count": slots if is_within_bounds else slots[-1:]})

    def _inject_fault(self):
        if (request := self.cluster.record.rescale) and self._random.random() < 0.3:
            self.cluster.change_record(rescale=replace(request, is_withdrawn=True))
        else:
            super()._inject_fault()


def describe_stage(rescale):
    if rescale.interim:
        return "interim switch" if rescale._attempt.assignment is rescale.interim else "before the interim switch"
    loans = rescale._attempt.shifts.rescale
    if loans and loans.is_filling:
        return "filling"
    return "final switch" if loans is None else "kept loans" if loans.get_kept_loans() else "no kept loans"


def test_promises_hold_after_an_abort_at_each_stage(monkeypatch):
    counts, abort, initialize = Counter(), Rescale.abort, AssignmentPlanner.__init__

    def count_aborts(rescale, reason, *arguments):
        if rescale.interim or rescale._interim_generation:
            counts[describe_stage(rescale), "withdrawal" if reason == WITHDRAWAL_REASON else "fault"] += 1
        abort(rescale, reason, *arguments)

    def count_resumptions(planner, context, request, loans):
        counts["rescale with filled loans"] += any(moves.key_groups for moves in loans.values())
        initialize(planner, context, request, loans)

    def count_renewals(planner, epoch):
        counts["renewed loans"] += bool(shift := renew_loans(planner, epoch))
        return shift

    renew_loans = ShiftPlanner.renew_kept_loans
    monkeypatch.setattr(ShiftPlanner, "renew_kept_loans", count_renewals)
    monkeypatch.setattr(Rescale, "abort", count_aborts)
    monkeypatch.setattr(AssignmentPlanner, "__init__", count_resumptions)
    for seed in range(60):
        print(f"seed {seed}")
        run_random_faults(seed, has_shifts=True, run_type=ScaleUpRun)
    assert (+counts).keys() >= {
        ("before the interim switch", "fault"),
        ("interim switch", "fault"),
        ("filling", "fault"),
        ("filling", "withdrawal"),
        ("kept loans", "fault"),
        ("final switch", "fault"),
        "rescale with filled loans",
        "renewed loans",
    }


def test_switch_that_does_not_renew_the_kept_loans_breaks_the_protocol(monkeypatch):
    monkeypatch.setattr(ShiftPlanner, "renew_kept_loans", lambda _planner, _epoch: {})
    with pytest.raises(AssertionError, match="neither prefetched nor borrowed"):
        for seed in range(300):
            run_random_faults(seed, has_shifts=True, run_type=ScaleUpRun)


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr(interim, "MIN_NODE_BYTES", 0)
    yield from run_checked_job(parse_placement("a0", "b0"))


def test_subtask_keeps_its_loans_if_a_larger_scale_up_replaces_its_own(cluster):
    cluster.data.get_work_s = lambda _slot, _epoch: 0.02
    shifts = cluster.list_coordinators()[0].core.jobs[JOB].state.attempt.shifts
    cluster.change_record(rescale=(request := cluster.build_request(parse_placement("a0", "b0 c0"))))
    cluster.run_until(lambda: shifts.count_lent_key_groups() and cluster.summary.has_empty_subtasks)
    cluster.change_record(rescale=replace(request, is_withdrawn=True))
    cluster.run_until(lambda: cluster.record.rescale is None)
    borrowed = np.flatnonzero(shifts._loans["count"].holders)
    cluster.data.key_group_bytes = np.full(GRAPH.key_group_count, 1000, "<i8")  # Empty ones are assigned round-robin.
    cluster.scheduler.run_for(5)
    assert cluster.run_rescale(parse_placement("a0", "b0 c0 d0")).outcome == "completed"
    owned = np.flatnonzero(shifts._assignment.get_owners("count") == 1)
    assert len(owned) == 2 and np.isin(owned, borrowed).all()
