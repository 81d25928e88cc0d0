"""Seeded interleavings of shifts with rescales, takeovers and lost workers."""

import math
from collections import Counter

import numpy as np
import pytest

from streamscale.cluster.coordinator.attempt import Attempt
from streamscale.cluster.coordinator.rescaling.loans import RescaleLoans
from streamscale.cluster.coordinator.rescaling.rescale import Rescale
from streamscale.cluster.coordinator.shifting import planner
from streamscale.cluster.coordinator.shifting.balance import GroupLoans
from streamscale.cluster.coordinator.shifting.planner import ShiftPlanner
from tests.cluster.coordinator.simulation.faults import RandomRun, run_random_faults
from tests.cluster.coordinator.simulation.worker import KEY_GROUP_COUNT


def test_promises_hold_with_shifts_under_random_faults(monkeypatch):
    counts, start_epoch, abort = Counter(), Attempt._start_epoch, Rescale.abort
    decide_shifts, resume_from = ShiftPlanner.decide_deferred_shifts, ShiftPlanner.resume_from

    def count_shifts(attempt, now_s):
        kept_loans = attempt.shifts.rescale and attempt.shifts.rescale.get_kept_loans()
        start_epoch(attempt, now_s)
        start = attempt.epochs._open[attempt.epochs.started_epoch].start
        counts.update([type(attempt.phase).__name__, *start.shift] if start.shift else [])
        counts["continued loans"] += bool(start.continued_loans)
        if moves := start.moving_loans.get("count"):
            counts["kept loans" if kept_loans else "handovers by a borrower"] += len(moves.key_groups)

    def count_decisions(planner, *arguments):
        for recipients, decision in decide_shifts(planner, *arguments):
            counts.update(f"deferred {group}" for group in decision.shift)
            counts["decision without a move"] += not arguments[1]
            yield recipients, decision

    def count_continued_loans(*arguments):
        shift = resume_from(*arguments)
        counts.update(f"{group} through a rollback" for group in shift)
        return shift

    def count_aborts(rescale, *arguments):
        counts["abort after an interim assignment"] += bool(rescale._interim_generation)
        abort(rescale, *arguments)

    monkeypatch.setattr(Attempt, "_start_epoch", count_shifts)
    monkeypatch.setattr(Rescale, "abort", count_aborts)
    monkeypatch.setattr(ShiftPlanner, "decide_deferred_shifts", count_decisions)
    monkeypatch.setattr(ShiftPlanner, "resume_from", count_continued_loans)
    expected_cases = {
        "Steady",
        "Preparing",
        "Switched",
        "events",
        "count",
        "continued loans",
        "deferred events",
        "deferred count",
        "decision without a move",
        "count through a rollback",
        "events through a rollback",
        "kept loans",
        "handovers by a borrower",
        "abort after an interim assignment",
    }
    # Any change of the planner changes each run, so further seeds run until the rare cases have occurred.
    for seed in range(1000, 1300):
        print(f"seed {seed}")
        run_random_faults(seed, has_shifts=True)
        if seed >= 1059 and (+counts).keys() >= expected_cases:
            break
    assert (+counts).keys() >= expected_cases


def test_prefetch_that_does_not_wait_for_returns_breaks_the_protocol(monkeypatch):
    monkeypatch.setattr(RescaleLoans, "get_prefetch_epoch", lambda loans: math.inf if loans.is_filling else 0)
    with pytest.raises(AssertionError, match="a prefetch replaces a loan"):
        for seed in range(1000, 1300):
            run_random_faults(seed, has_shifts=True)


class RunWithLargeValues(RandomRun):
    def run(self):
        self.cluster.data.read_bytes = 1e9
        self.cluster.data.key_group_bytes = np.full(KEY_GROUP_COUNT, 1 << 20, "<i8")
        super().run()


def test_promises_hold_when_loans_wait_for_downloads(monkeypatch):
    counts, record_borrowers = Counter(), GroupLoans.record_borrowers

    def count_warm_loans(loans):
        record_borrowers(loans)
        counts["warm"] += np.isfinite(loans.warm_until_s[loans.lent_key_groups]).sum()

    monkeypatch.setattr(GroupLoans, "record_borrowers", count_warm_loans)
    monkeypatch.setattr(planner, "_MAX_SERVED_BYTES_PER_S", 0.0)
    for seed in range(2000, 2020):
        print(f"seed {seed}")
        run_random_faults(seed, has_shifts=True, run_type=RunWithLargeValues)
    assert counts["warm"] > 0
