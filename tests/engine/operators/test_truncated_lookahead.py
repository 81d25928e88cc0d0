"""Jumps in a backlog of records that are too large to read LOOKAHEAD_COUNT of them ahead."""

import time
from functools import partialmethod

import pytest

from streamscale.engine.event_time import series_times
from streamscale.engine.sources import merge as source_merge
from streamscale.engine.sources.operator import SourceReader
from tests.support.source_job import SourceJob
from tests.support.watermark_job import SeriesSource


def create_job(monkeypatch, **times_ms):
    monkeypatch.setattr(source_merge, "_MAX_JUMP_LOOKAHEAD_BYTES", 1000)
    monkeypatch.setattr(series_times, "CONFIRMATION_TIMEOUT_S", 0.0)  # In a slow job, no read is recent.
    source = SeriesSource(times_ms)
    source.partitions |= {name: [(0, each, each) for each in times_ms[name]] for name in times_ms}
    return SourceJob(lambda: source, times_ms)


def test_run_from_a_fast_clock_beyond_the_lookahead_size_moves_no_watermark(monkeypatch):
    job = create_job(monkeypatch, east=[*range(1, 30), *[600_000] * 30, *range(30, 300)])
    for _ in range(60):
        job.run_epoch(1)
        assert job.get_watermark_ms() < 300


@pytest.mark.parametrize("fault", [None, SourceJob.restart, SourceJob.rescale])
@pytest.mark.parametrize("start_index", [0, 1, 250])
def test_run_from_a_fast_clock_makes_no_record_late(monkeypatch, fault, start_index):
    times_ms = list(range(1, 500))
    times_ms[start_index:start_index] = range(600_000, 600_100)
    job, records, watermark_ms = create_job(monkeypatch, east=times_ms), [], 0
    while len(records) < len(times_ms):
        records += job.run_epoch(3)
        watermark_ms = max(watermark_ms, job.get_watermark_ms())
        assert watermark_ms <= min(times_ms[len(records) :], default=499)
        if fault and job.epoch % 7 == 0:
            fault(job)
    assert (records, watermark_ms) == (times_ms, 499)


@pytest.mark.parametrize("fault", [None, SourceJob.restart, SourceJob.rescale])
@pytest.mark.parametrize("successor_count", [50, 1000])
def test_watermark_follows_a_real_jump_after_its_successors_or_the_last_record(monkeypatch, fault, successor_count):
    job = create_job(monkeypatch, east=[*range(1, 30), *range(600_000, 600_000 + successor_count)])
    while job.offsets.get(0, 0) < 29 + min(successor_count, series_times.LOOKAHEAD_COUNT):
        job.run_epoch(3)
        watermark_ms = job.get_watermark_ms()
        if fault:
            fault(job)
    assert watermark_ms >= 600_000


def test_regular_steps_do_not_delay_the_watermark(monkeypatch):
    job = create_job(monkeypatch, east=range(60_000, 600 * 60_000, 60_000))
    for _ in range(100):
        records = job.run_epoch(3)
    assert job.get_watermark_ms() >= records[-1]


@pytest.fixture
def in_band_watermarks(monkeypatch):
    propose_cut = partialmethod(SourceReader.propose_cut, has_in_band_watermarks=True)
    monkeypatch.setattr(SourceReader, "propose_cut", propose_cut)


@pytest.mark.usefixtures("in_band_watermarks")
@pytest.mark.parametrize("fault", [None, SourceJob.restart, SourceJob.rescale])
@pytest.mark.parametrize("evidence", ["earlier outlier", "ahead of the clock"])
def test_run_from_a_known_fast_clock_moves_no_in_band_watermark(monkeypatch, fault, evidence):
    start_ms = 1 if evidence == "earlier outlier" else round(time.time() * 1000) - 60_000
    times_ms = list(range(start_ms, start_ms + 500))
    times_ms[100:100] = range(start_ms + 600_000, start_ms + 600_050)
    if evidence == "earlier outlier":
        times_ms.insert(10, 600_000)
    job, records = create_job(monkeypatch, east=times_ms), []
    while len(records) < len(times_ms):
        records += job.run_epoch(3)
        assert job.get_watermark_ms() <= min(times_ms[len(records) :], default=times_ms[-1])
        if fault and job.epoch % 7 == 0:
            fault(job)
    assert job.get_watermark_ms() == times_ms[-1]


@pytest.mark.usefixtures("in_band_watermarks")
def test_in_band_watermark_follows_a_gap_in_ordered_input_at_once(monkeypatch):
    job = create_job(monkeypatch, east=[*range(1, 30), *range(600_000, 601_000)])
    for _ in range(20):
        records = job.run_epoch(3)
        assert job.get_watermark_ms() >= records[-1]
