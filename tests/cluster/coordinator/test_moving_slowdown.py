"""One subtask at a time needs 1.1 s for each second of its share, and is 100 times slower than the others."""

import numpy as np
import pytest

from benchmarks import shift_model
from benchmarks.shift_model import TASK_S, ShiftModel
from streamscale.cluster.coordinator.shifting import costs

PERIOD_S, SLOW_LOAD, FAST_LOAD = 7.0, 1.1, 0.011


class MovingSlowdownModel(ShiftModel):
    def compute_work_s(self, group, starts_s, record_counts):
        ends_s, count = starts_s + TASK_S, len(starts_s)
        for _ in range(20):
            is_slow = (group == 1) & (ends_s // PERIOD_S % count == np.arange(count))
            ends_s = ends_s + record_counts / 1e5 / 20 * count * np.where(is_slow, SLOW_LOAD, FAST_LOAD)
        return ends_s - starts_s


def measure_catch_up(monkeypatch, subtask_count):
    """Return the multiple of the input rate, and the longest gap between commits."""
    monkeypatch.setattr(shift_model, "KEY_GROUP_COUNT", 64)
    stages = [[None, subtask_count], [0, subtask_count]]
    model = MovingSlowdownModel(stages, np.ones((1, 1)), utilization=1.0, backlog_s=1000.0)
    model.run_for(120.0)
    times_s, covered_s = np.array(model.commits[1:]).T
    return (covered_s[-1] - covered_s[0]) / (times_s[-1] - times_s[0]), np.diff(times_s).max()


@pytest.mark.xfail(reason="A slowdown that keeps moving prevents a catch-up", raises=AssertionError, strict=True)
@pytest.mark.parametrize("subtask_count", [2, 3, 4])
def test_job_catches_up_although_its_borrowers_become_slow(monkeypatch, subtask_count):
    rate, max_gap_s = measure_catch_up(monkeypatch, subtask_count)
    assert rate > 1.5
    assert max_gap_s < 4.0


@pytest.mark.parametrize("subtask_count", [2, 3, 4])
def test_forgetting_a_recovered_lenders_cost_raises_the_rate(monkeypatch, subtask_count):
    rate, _ = measure_catch_up(monkeypatch, subtask_count)
    monkeypatch.setattr(costs, "_RECOVERY_FACTOR", 1e9)
    assert rate > 1.1 * measure_catch_up(monkeypatch, subtask_count)[0]
