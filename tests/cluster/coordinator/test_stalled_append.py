"""One producer appends to all partitions in time order, and stalls in the middle of an append."""

import pytest

from tests.support.watermark_job import SeriesSource, WatermarkJob

SEPARATORS = ["none", "epoch", "roll_back", "hand_over"]
COUNTS_AS_FLUSH = pytest.mark.xfail(
    reason="A timer cannot tell a stalled partition from a silent one", strict=True, raises=AssertionError
)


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


def test_stalled_append_fires_timers_up_to_its_time(monkeypatch):
    assert measure_timer_lag_s(monkeypatch, stall_s=2) == 0


@pytest.fixture(params=[10, 10.2], ids=["second part", "whole append"])
def append_time_s(request):
    return request.param


@pytest.fixture
def stalled_job(monkeypatch, append_time_s):
    """All input stops at 10 s, and the record of append_time_s arrives at 20 s."""
    job = WatermarkJob(monkeypatch, {"events": SeriesSource(["events"]), "prices": SeriesSource(["prices"])})
    job.run_epochs(10, events=0, prices=0)
    job.run_epochs(10)
    job.append_record("events", append_time_s)
    return job


def separate_reads(job, separator):
    if separator != "none":
        job.run_epochs(1)
    if separator in ("roll_back", "hand_over"):
        getattr(job, separator)()


@pytest.mark.parametrize("separator", SEPARATORS)
@pytest.mark.parametrize(
    "append_time_s", [10, pytest.param(10.2, marks=COUNTS_AS_FLUSH)], ids=["second part", "whole append"]
)
def test_records_after_a_stalled_append_fire_timers_up_to_their_times(stalled_job, separator):
    separate_reads(stalled_job, separator)
    for _ in range(3):
        stalled_job.run_epochs(1, events=0)
        assert stalled_job.reached_times_s[-1] == stalled_job.time_s


@pytest.mark.parametrize("separator", SEPARATORS)
def test_flush_that_starts_like_a_stalled_append_waits_for_the_other_series(stalled_job, separator):
    separate_reads(stalled_job, separator)
    for time_s in (10.4, 10.6, 19):
        stalled_job.append_record("events", time_s)
        stalled_job.run_epochs(1)
        assert stalled_job.reached_times_s[-1] == 10


def test_flush_whose_first_read_has_one_time_waits_for_the_other_series(stalled_job, append_time_s):
    for time_s in [append_time_s] * 3500 + [15]:
        stalled_job.append_record("events", time_s)
    stalled_job.run_epochs(6)
    assert stalled_job.reached_times_s[-1] == 10


def test_first_buffered_record_of_a_lagging_series_is_no_stalled_append(monkeypatch):
    job = WatermarkJob(monkeypatch, {"events": SeriesSource(["east", "west"], max_delay_s=1)})
    job.run_epochs(10, east=0, west=0)
    job.run_epochs(10)
    job.append_record("east", 12)
    job.run_epochs(1)
    job.append_record("west", 11)
    job.run_epochs(1, east=0)
    assert max(job.reached_times_s) == 11


@COUNTS_AS_FLUSH
@pytest.mark.parametrize("append_time_s", [10])
def test_flush_of_one_repeated_time_and_a_current_one_waits_for_the_other_series(stalled_job):
    stalled_job.run_epochs(1, events=0)
    assert stalled_job.reached_times_s[-1] == 10
