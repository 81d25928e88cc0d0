"""One producer appends to all partitions in time order, and stalls in the middle of an append."""

import pytest

from tests.support.watermark_job import SeriesSource, WatermarkJob


def measure_timer_lag_s(monkeypatch, stall_s):
    """Return by how much the timers that the append's second part fires trail that part's event time."""
    job = WatermarkJob(monkeypatch, {"events": SeriesSource(["events"]), "prices": SeriesSource(["prices"])})
    job.run_epochs(10, events=0, prices=0)
    job.run_epochs(1, events=0)
    append_time_s = job.time_s
    job.run_epochs(stall_s)
    job.append_record("events", append_time_s)
    job.run_epochs(1)
    return append_time_s - job.reached_times_s[-1]


def test_uninterrupted_append_fires_timers_up_to_its_time(monkeypatch):
    assert measure_timer_lag_s(monkeypatch, stall_s=0) == 0


@pytest.mark.xfail(
    reason="A timer cannot tell a stalled partition from a silent one", strict=True, raises=AssertionError
)
def test_stalled_append_fires_timers_up_to_its_time(monkeypatch):
    assert measure_timer_lag_s(monkeypatch, stall_s=2) == 0
