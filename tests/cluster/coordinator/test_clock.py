from types import SimpleNamespace

from streamscale.cluster.coordinator import attempt
from streamscale.cluster.coordinator.core import CoordinatorCore
from streamscale.cluster.coordinator.service import clock
from streamscale.protocol.worker import StartEpoch
from tests.cluster.coordinator.simulation import processes
from tests.cluster.coordinator.simulation.cluster import parse_placement, run_checked_job


def test_clock_follows_forward_steps_and_slews_after_backward_ones(monkeypatch):
    times_s = {"unix": 1000.0, "monotonic": 0.0}
    fake_time = SimpleNamespace(time=lambda: times_s["unix"], monotonic=lambda: times_s["monotonic"])
    monkeypatch.setattr(clock, "time", fake_time)
    steady_clock, readings_s = clock.SteadyClock(), []
    for unix_s, monotonic_s in [(1010, 10), (5000, 20), (4990, 30), (5490, 530)]:
        times_s.update(unix=unix_s, monotonic=monotonic_s)
        readings_s.append(steady_clock.get_time_s())
    assert readings_s == [1010, 5000, 5009, 5490]


def test_epochs_carry_the_system_time_after_a_corrected_forward_step(monkeypatch):
    times_ms, corrected_s = set(), -1.0  # before every time of the simulated coordinator

    def build_start(*arguments, **fields):
        times_ms.add(fields["coordinator_time_ms"])
        return StartEpoch(*arguments, **fields)

    monkeypatch.setattr(processes, "CoordinatorCore", lambda now_s: CoordinatorCore(now_s, lambda: corrected_s))
    monkeypatch.setattr(attempt, "StartEpoch", build_start)
    list(run_checked_job(parse_placement("a0", "b0")))
    assert times_ms == {round(corrected_s * 1000)}
