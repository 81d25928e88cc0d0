"""A small job leaves an overloaded node without waiting for its worker there, in virtual time."""

from unittest import mock

import pytest

from streamscale.cluster.coordinator.rescaling import rescale
from streamscale.cluster.coordinator.states import Reserving, WorkerStarved
from streamscale.cluster.coordinator.transitions import TRANSITIONS
from streamscale.graph.assignment import Slot
from tests.cluster.coordinator.simulation import faults
from tests.cluster.coordinator.simulation.cluster import NODE_IDS, parse_placement, run_checked_job

TARGET = parse_placement("b0", "b0")
STARVATION_S = 20


@pytest.fixture
def cluster():
    yield from run_checked_job(parse_placement("a0", "a0"))


def starve_worker(cluster):
    """The worker handles its commands only after STARVATION_S. Its agent keeps running."""
    (worker,) = cluster.get_workers().values()
    commands = []
    worker.handle_command = commands.append

    def resume_worker():
        del worker.handle_command
        for command in commands if worker in cluster.get_workers().values() else ():
            worker.handle_command(command)

    cluster.scheduler.call_later(STARVATION_S, resume_worker)


@pytest.mark.parametrize(
    ("is_relief", "max_state_bytes", "expected_mode"),
    [(True, 1 << 30, "restart"), (False, 1 << 30, "live"), (True, -1, "live")],
)
def test_only_a_relief_of_small_state_abandons_the_worker(
    cluster, monkeypatch, is_relief, max_state_bytes, expected_mode
):
    monkeypatch.setattr(rescale, "SMALL_STATE_BYTES", max_state_bytes)
    starve_worker(cluster)
    cluster.scheduler.run_for(1)
    record = cluster.run_rescale(TARGET, is_relief=is_relief)
    assert (record.outcome, record.mode) == ("completed", expected_mode)
    assert (record.ended_at_s - record.started_at_s < 5) == (expected_mode == "restart")
    cluster.scheduler.run_for(STARVATION_S)
    assert set(cluster.get_workers()) == {Slot("b", 0)}
    assert len(cluster.data.published_parts) == len(set(cluster.data.published_parts))


def test_relief_of_a_job_that_keeps_up_is_live(cluster):
    attempt = cluster.summary.attempt
    assert (cluster.run_rescale(TARGET, is_relief=True).mode, cluster.summary.attempt) == ("live", attempt)


def test_promises_hold_if_workers_are_abandoned_under_random_faults(monkeypatch):
    def draw_request(run):
        slot = Slot(run._random.choice(NODE_IDS), 0)
        return run.cluster.build_request({"events": (slot,), "count": (slot,)}, is_relief=True)

    monkeypatch.setattr(rescale, "STARVED_EPOCH_S", 0.0)
    monkeypatch.setattr(faults.RandomRun, "_draw_request", draw_request)
    transition = mock.Mock(wraps=TRANSITIONS[Reserving, WorkerStarved])
    monkeypatch.setitem(TRANSITIONS, (Reserving, WorkerStarved), transition)
    for seed in range(25):
        faults.run_random_faults(seed)
    assert transition.call_count > 20
