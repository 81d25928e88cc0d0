"""Since when a reader reports input as unread that arrived while no worker polled it."""

import dataclasses
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from streamscale.engine.sources import operator
from tests.support.source_job import SourceJob
from tests.support.watermark_job import SeriesSource


def read_backlog(source, times_ms, record_count):
    source.partitions["east"] += [(0, time_ms, None) for time_ms in times_ms]
    job = SourceJob(lambda: source, ["east"])
    assert len(job.run_epoch(record_count)) == record_count
    return job.get_unread_since_s()


@pytest.mark.usefixtures("immediate_confirmation")
def test_age_of_a_backlog_falls_with_its_event_times():
    start_s = round(time.time()) - 100
    times_ms = [(start_s + index) * 1000 for index in range(90)]
    assert start_s + 59 <= read_backlog(SeriesSource(["east"]), times_ms, 60) <= start_s + 60


@pytest.mark.usefixtures("immediate_confirmation")
def test_lead_of_a_fast_clock_is_subtracted():
    start_s = round(time.time()) + 100
    unread_since_s = read_backlog(SeriesSource(["east"]), [(start_s + index) * 1000 for index in range(90)], 60)
    assert unread_since_s <= time.time() - 29


@pytest.mark.parametrize("has_arrival_times", [False, True])
def test_source_without_event_times_needs_arrival_times(has_arrival_times):
    class ArrivalSource(SeriesSource):
        def read(self, ranges):
            result = super().read(ranges)
            return dataclasses.replace(result, min_arrival_times_ms=[result.batch.times_ms[-1]] * has_arrival_times)

    unread_since_s = read_backlog(ArrivalSource(["east"], has_time=False), range(0, 100_000, 1000), 50)
    assert unread_since_s == 49 * has_arrival_times


def test_backlog_of_a_source_without_times_keeps_its_age_through_rollbacks(monkeypatch):
    source, clock = SeriesSource(["east"], has_time=False), SimpleNamespace(time_s=1e9)
    monkeypatch.setattr(operator, "time", mock.Mock(wraps=time, time=lambda: clock.time_s))
    job, arrival_times_s = SourceJob(lambda: source, ["east"]), []
    for second in range(300):
        clock.time_s += 1
        source.partitions["east"] += [(0, 0, None)] * 2
        arrival_times_s += [clock.time_s] * 2
        if second in (100, 130, 131):
            job.restart()
        job.run_epoch(1)
        if second >= 100:
            arrived_at_s = arrival_times_s[job.offsets[0]]
            assert 0 <= arrived_at_s - job.get_unread_since_s() < (clock.time_s - arrived_at_s) / 4
