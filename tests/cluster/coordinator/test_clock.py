from types import SimpleNamespace

from streamscale.cluster.coordinator import clock


def read_clock(monkeypatch, samples):
    """Return the reading at each (Unix time, uptime) of samples. The clock starts at (1000, 0)."""
    times_s = {"unix": 1000.0, "uptime": 0.0}
    fake_time = SimpleNamespace(time=lambda: times_s["unix"], clock_gettime=times_s.get, CLOCK_BOOTTIME="uptime")
    monkeypatch.setattr(clock, "time", fake_time)
    steady_clock, readings_s = clock.SteadyClock(), []
    for unix_s, uptime_s in samples:
        times_s.update(unix=unix_s, uptime=uptime_s)
        readings_s.append(steady_clock.get_time_s())
    return readings_s


def test_clock_follows_a_suspension_and_small_steps_and_slews_after_backward_ones(monkeypatch):
    samples = [(1010, 10), (5000, 4000), (4990, 4010), (5490, 4510), (6000, 4511)]
    assert read_clock(monkeypatch, samples) == [1010, 5000, 5009, 5490, 6000]


def test_clock_ignores_a_large_step_that_is_corrected(monkeypatch):
    samples = [(700_000, 1000), (700_500, 1500), (2510, 1510), (700_700, 1700), (2701, 1701)]
    assert read_clock(monkeypatch, samples) == [2000, 2500, 2510, 2700, 2701]


def test_clock_follows_a_large_step_that_lasts(monkeypatch):
    assert read_clock(monkeypatch, [(700_000, 1), (700_601, 602)]) == [1001, 700_601]
