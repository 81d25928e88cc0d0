"""Outages that begin while the job is stopped or slow have the watermark of the undisturbed run."""

import numpy as np
import pytest

from tests.support.watermark_job import SeriesSource, WatermarkJob

LAYOUTS = {"one source": {"events": ["east", "west"]}, "two sources": {"events": ["east"], "catalog": ["west"]}}


class FileTimeSource(SeriesSource):
    """Like a file, a partition has only the time of its last append."""

    def __init__(self, names, modified_at_ms):
        super().__init__(names)
        self._modified_at_ms = modified_at_ms

    def read(self, ranges):
        result = super().read(ranges)
        result.append_times_ms = np.repeat([self._modified_at_ms[name] for name, *_ in ranges], result.record_counts)
        return result


class InterruptedJob(WatermarkJob):
    def __init__(self, monkeypatch, layout, interruption):
        self._interruption, self._modified_at_ms = interruption, {}
        self.append_delays_s = {}  # by partition: its append times are its event times plus this, not arrival times
        super().__init__(monkeypatch, {name: FileTimeSource(layout[name], self._modified_at_ms) for name in layout})

    def append_record(self, partition, time_s):
        super().append_record(partition, time_s)
        delay_s = self.append_delays_s.get(partition)
        self._modified_at_ms[partition] = (self.time_s if delay_s is None else time_s + delay_s) * 1000

    def run_interruption(self, *phases):
        """Each phase is a duration and the lags of the partitions that get a record per second."""
        start = self.start_epoch() if self._interruption == "slow epoch" else None
        for duration_s, lags_s in phases:
            (self.run_epochs if self._interruption == "none" else self.advance_time)(duration_s, **lags_s)
        if start:
            self.complete_epoch(self.process_epoch(start))
        elif self._interruption == "stop":
            self.roll_back()


@pytest.fixture(params=LAYOUTS)
def layout(request):
    return LAYOUTS[request.param]


@pytest.fixture(params=[("none", None), ("stop", "roll_back"), ("stop", "hand_over"), ("slow epoch", None)], ids=str)
def job(request, monkeypatch, layout):
    job = InterruptedJob(monkeypatch, layout, request.param[0])
    job.fault = request.param[1]
    job.advance_time(20)
    return job


@pytest.mark.parametrize("silence_s", [0, 50])
def test_series_that_began_to_lag_holds_the_watermark(job, silence_s):
    job.run_epochs(10, east=0, west=0)
    job.run_interruption((15, {"east": 0}), (40, {"east": 0, "west": 15}), (silence_s, {}))
    assert job.run_epochs(70) == 70


def test_lag_that_became_steady_holds_the_watermark(job):
    job.run_epochs(20, east=0, west=15)
    job.run_interruption((20, {"east": 0, "west": 15}))
    assert job.run_epochs(70) == 45


@pytest.mark.parametrize("lead_s", [0, 3])
def test_timely_series_that_ended_earlier_does_not_hold_the_watermark(job, lead_s):
    job.run_epochs(10, east=0, west=-lead_s)
    job.run_interruption((40, {"east": 0, "west": -lead_s}), (35, {"east": 0}))
    assert job.run_epochs(70) == 105


def test_short_lag_holds_the_watermark(job):
    job.run_epochs(10, east=0, west=0)
    job.run_interruption((15, {"east": 0}), (5, {"east": 0, "west": 15}), (50, {}))
    assert job.run_epochs(70) == 35


def test_series_with_origin_append_times_whose_lag_grew_holds_the_watermark(job):
    job.append_delays_s["west"] = 8
    job.run_epochs(40, east=0, west=10)
    job.run_interruption(*[(2, {"east": 0, "west": lag_s}) for lag_s in range(10, 60)])
    assert job.run_epochs(70) == 101


@pytest.mark.parametrize("record_count", [1, 20])
def test_fast_clock_before_an_outage_makes_no_lagging_series_idle(job, record_count):
    job.run_epochs(40, east=0, west=10)
    job.run_interruption((record_count, {"east": -60}), (100, {}))
    assert job.run_epochs(70) == 50


def test_series_whose_lag_grew_by_more_than_the_timeout_holds_the_watermark(job):
    job.run_epochs(40, east=0, west=10)
    job.run_interruption((50, {"east": 0}), (40, {"east": 0, "west": 60}))
    assert job.run_epochs(70) <= 110


def test_partition_that_began_to_lag_during_a_stop_holds_the_watermark_in_an_outage(monkeypatch):
    job = WatermarkJob(monkeypatch, {"events": SeriesSource(["east", "west"])})
    job.run_epochs(10, east=0, west=0)
    job.advance_time(15, east=0)
    job.advance_time(40, east=0, west=15)
    job.roll_back()
    assert job.run_epochs(100) == 50
