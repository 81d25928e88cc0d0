"""Watermarks and timers where the input that has arrived does not show what follows."""

from functools import partialmethod

import pytest

from streamscale.engine.event_time import series_times
from streamscale.engine.sources import merge as source_merge
from streamscale.engine.sources.operator import SourceReader
from tests.cluster.coordinator.test_unobserved_arrivals import InterruptedJob
from tests.support.source_job import SourceJob
from tests.support.watermark_job import SeriesSource, WatermarkJob


@pytest.mark.xfail(reason="A stop near the end of the input can leave its last windows open", strict=True)
def test_lagging_partition_that_ended_during_a_stop_becomes_idle(monkeypatch):
    job = WatermarkJob(monkeypatch, {"events": SeriesSource(["east", "west"])})
    job.advance_time(20)
    job.run_epochs(40, east=0, west=10)
    job.advance_time(40, east=0)
    job.roll_back()
    assert job.run_epochs(100) == 100


@pytest.mark.xfail(reason="A long run of large records from a fast clock moves the watermark", strict=True)
def test_run_from_a_fast_clock_beyond_the_lookahead_size_moves_no_in_band_watermark(monkeypatch):
    propose_cut = partialmethod(SourceReader.propose_cut, has_in_band_watermarks=True)
    monkeypatch.setattr(SourceReader, "propose_cut", propose_cut)
    monkeypatch.setattr(source_merge, "_MAX_JUMP_LOOKAHEAD_BYTES", 1000)
    monkeypatch.setattr(series_times, "CONFIRMATION_TIMEOUT_S", 0.0)  # In a slow job, no read is recent.
    source = SeriesSource(["east"])
    source.partitions["east"] = [(0, time_ms, None) for time_ms in [*range(1, 30), *[600_000] * 30, *range(30, 300)]]
    job = SourceJob(lambda: source, ["east"])
    for _ in range(60):
        job.run_epoch(1)
        assert job.get_watermark_ms() < 300


@pytest.mark.xfail(reason="An outage does not wait for a lag that the job has not seen", strict=True)
def test_partition_that_began_to_lag_during_a_stop_holds_the_watermark_in_an_outage(monkeypatch):
    job = WatermarkJob(monkeypatch, {"events": SeriesSource(["east", "west"])})
    job.run_epochs(10, east=0, west=0)
    job.advance_time(15, east=0)
    job.advance_time(40, east=0, west=15)
    job.roll_back()
    assert job.run_epochs(100) == 50


@pytest.mark.xfail(reason="Input files copied during a stop can leave windows open", strict=True)
def test_files_that_were_copied_during_a_stop_do_not_hold_the_watermark(monkeypatch):
    job = InterruptedJob(monkeypatch, {"events": ["east", "west"]}, "stop")
    job.run_epochs(10, east=0, west=0)
    job.advance_time(5, east=0, west=0)
    job.advance_time(40, east=0)
    job._modified_at_ms["west"] = job.time_s * 1000
    job.roll_back()
    assert job.run_epochs(100) == 55
