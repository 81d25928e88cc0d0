from types import SimpleNamespace

from streamscale.cluster.coordinator import clock


def test_clock_follows_forward_steps_and_slews_after_backward_ones(monkeypatch):
    times_s = {"unix": 1000.0, "monotonic": 0.0}
    fake_time = SimpleNamespace(time=lambda: times_s["unix"], monotonic=lambda: times_s["monotonic"])
    monkeypatch.setattr(clock, "time", fake_time)
    steady_clock, readings_s = clock.SteadyClock(), []
    for unix_s, monotonic_s in [(1010, 10), (5000, 20), (4990, 30), (5490, 530)]:
        times_s.update(unix=unix_s, monotonic=monotonic_s)
        readings_s.append(steady_clock.get_time_s())
    assert readings_s == [1010, 5000, 5009, 5490]
