"""When silent partitions and sources stop holding a watermark back, with real readers and one epoch per second."""

import tracemalloc

import pytest

from streamscale.cluster.coordinator.event_time.idleness import SourceActivity
from streamscale.engine.event_time import series_times
from streamscale.graph.watermark import NO_WATERMARK_MS
from streamscale.protocol.worker import SourceTime
from tests.support.watermark_job import SeriesSource, WatermarkJob

LAYOUTS = {"one source": {"events": ["east", "west"]}, "two sources": {"events": ["east"], "catalog": ["west"]}}


@pytest.fixture(params=[None, "roll_back", "hand_over"], ids=["one attempt", "rollbacks", "handovers"])
def create_job(request, monkeypatch):
    def create_job(sources, **options):
        job = WatermarkJob(monkeypatch, sources, **options)
        job.fault = request.param
        return job

    return create_job


@pytest.fixture(params=LAYOUTS)
def sources(request):
    return {source: SeriesSource(names) for source, names in LAYOUTS[request.param].items()}


@pytest.fixture
def job(create_job, sources, monkeypatch):
    """Its partitions have one record at 1 s, and an idle timeout of 30 s. The clock is far ahead of the records."""
    monkeypatch.setattr(series_times, "CONFIRMATION_TIMEOUT_S", 0.0)
    job = create_job(sources, clock_offset_s=10_000)
    job.run_epochs(1, east=0, west=0)
    return job


@pytest.fixture
def live_job(create_job, sources):
    """A record without a lag arrives at its event time."""
    return create_job(sources)


def test_silent_partition_holds_the_watermark_until_its_timeout_and_is_named(job):
    assert (job.run_epochs(9, east=0, west=0), job.tracker.describe_delays()) == (10, [])
    assert job.run_epochs(29, east=0) == 10
    (sentence,) = job.tracker.describe_delays()
    assert "holds back the watermark of 'count' by 29 s: its partition 'west'" in sentence
    assert (job.run_epochs(5, east=0), job.tracker.describe_delays()) == (job.time_s, [])


@pytest.mark.parametrize("outage_s", [20, 40, 600])
@pytest.mark.parametrize("lag_s", [0, 10, 50])
def test_idle_timeouts_start_when_the_first_partition_resumes(job, outage_s, lag_s):
    job.run_epochs(60, east=0, west=lag_s)
    watermark_s = job.run_epochs(2, east=0)
    assert job.run_epochs(outage_s) == job.run_epochs(25, east=0) == watermark_s
    assert job.run_epochs(10, east=0) == job.time_s


@pytest.mark.parametrize("interval_s", [20, 100])
def test_partition_becomes_idle_beside_a_sparse_one(job, interval_s):
    for _ in range(3):
        job.run_epochs(interval_s)
        watermark_s = job.run_epochs(1, east=0)
    assert watermark_s == job.time_s


@pytest.mark.parametrize(("end_s", "expected_s"), [(31, 1), (32, 32), (5000, 5000)])
def test_input_ends_at_the_latest_time_if_a_partition_had_stopped_a_timeout_before(job, end_s, expected_s):
    job.append_record("east", end_s)
    assert (job.run_epochs(30), job.run_epochs(5), job.run_epochs(30)) == (1, expected_s, expected_s)


def test_partition_that_stopped_shortly_before_an_outage_holds_the_watermark_after_it(job):
    job.run_epochs(10, east=0)
    assert job.run_epochs(100) == job.run_epochs(15, east=0) == 1


def test_producer_whose_clock_is_ahead_makes_no_partition_idle_during_an_outage(live_job):
    assert live_job.run_epochs(10, east=-300, west=0) == live_job.run_epochs(200) == 10


def test_clock_that_is_ahead_makes_no_partition_idle_if_an_outage_starts_while_the_job_is_stopped(live_job):
    live_job.run_epochs(10, east=-300, west=0)
    live_job.advance_time(3, east=-300, west=0)
    live_job.advance_time(60)
    live_job.roll_back()
    assert live_job.run_epochs(100) == 13


def test_partition_without_any_record_becomes_idle(live_job):
    assert live_job.run_epochs(30, east=0) == NO_WATERMARK_MS / 1000
    assert live_job.run_epochs(5, east=0) == 35


def test_idle_timeout_ends_although_every_attempt_is_far_shorter(create_job):
    job = create_job({"events": SeriesSource(["east", "west"], idle_timeout_s=200)})
    job.fault_interval_s = 2
    job.run_epochs(1, east=0, west=0)
    assert (job.run_epochs(199, east=0), job.run_epochs(10, east=0)) == (1, 210)


def test_outage_while_the_job_is_stopped_counts_in_no_timeout(live_job):
    live_job.run_epochs(10, east=0, west=0)
    live_job.advance_time(100)
    live_job.roll_back()
    assert (live_job.run_epochs(29, east=0), live_job.run_epochs(6, east=0)) == (10, live_job.time_s)


def test_series_without_a_partition_holds_the_watermark_until_its_timeout(live_job):
    live_job.run_epochs(10, east=0, west=0)
    for source in live_job.sources.values():
        source.deleted_names.add("west")
    assert (live_job.run_epochs(29, east=0), live_job.run_epochs(5, east=0)) == (10, live_job.time_s)


def test_source_without_a_partition_holds_the_watermark_until_its_timeout(create_job):
    job = create_job({"events": SeriesSource(["east"]), "catalog": SeriesSource([])})
    assert job.run_epochs(30, east=0) == NO_WATERMARK_MS / 1000
    assert job.tracker.describe_delays() == [
        "Source 'catalog' holds back the watermark of 'count': it has no partition."
    ]
    assert job.run_epochs(5, east=0) == 35


def test_previous_partition_of_a_series_does_not_hold_the_watermark(live_job):
    live_job.run_epochs(10, east=0, west=0)
    assert live_job.run_epochs(5, east=0, **{"west.1": 0}) == 15


@pytest.mark.parametrize("creates_partitions", [False, True])
def test_series_that_always_lags_holds_the_watermark_during_an_outage(live_job, creates_partitions):
    live_job.advance_time(20)
    for index in range(20):
        live_job.append_record(f"west.{index}" if creates_partitions else "west", time_s := live_job.time_s - 15)
        live_job.run_epochs(4, east=0)
    assert live_job.run_epochs(100) == time_s


def test_outage_keeps_the_larger_max_delay_of_two_sources(create_job):
    job = create_job({"events": SeriesSource(["east"], 1), "catalog": SeriesSource(["west"], 20)})
    assert job.run_epochs(30, east=0, west=0) == job.run_epochs(100) == 10


def test_input_of_an_epoch_that_completes_after_the_next_restarts_the_timeout(live_job):
    for _ in range(4):
        live_job.advance_time(1, west=0)
        time_s, reports = live_job.time_s, live_job.process_epoch(live_job.start_epoch())
        live_job.complete_epoch(live_job.process_epoch(live_job.start_epoch()))
        live_job.complete_epoch(reports)
        assert live_job.run_epochs(20, east=0) == time_s


def test_timeout_does_not_include_the_time_that_an_epoch_waited_for_its_worker(live_job):
    live_job.run_epochs(10, east=0, west=0)
    for _ in range(2):
        start = live_job.start_epoch()
        live_job.advance_time(45, east=0, west=0)
        live_job.complete_epoch(live_job.process_epoch(start))
        time_s = live_job.time_s
        assert live_job.run_epochs(29, east=0) == time_s


def test_outage_of_an_operator_does_not_depend_on_the_sources_of_another(create_job):
    sources = {name: SeriesSource([name]) for name in ("east", "west", "other")}
    job = create_job(sources, inputs={"count": ["east", "west"], "unrelated": ["west", "other"]})
    job.run_epochs(10, east=0, west=0, other=0)
    assert job.run_epochs(60, other=0) == job.run_epochs(25, east=0, other=0) == 10
    assert job.get_watermark_s("unrelated") == job.time_s


def test_source_without_event_times_ends_an_outage_only_with_records(create_job):
    job = create_job({"events": SeriesSource(["east"]), "lookup": SeriesSource(["west"], has_time=False)})
    job.run_epochs(1, west=0)
    assert job.run_epochs(59, east=0) == job.run_epochs(100) == job.run_epochs(25, west=0) == 60
    assert job.run_epochs(10, west=0) == job.time_s


@pytest.mark.parametrize("is_stopped", [False, True], ids=["slow epoch", "stop"])
def test_lag_that_started_between_two_distant_polls_is_steady_as_early_as_otherwise(live_job, is_stopped):
    live_job.run_epochs(10, east=0, west=0)
    live_job.advance_time(20, east=0)
    live_job.advance_time(40, east=0, west=15)
    if is_stopped:
        live_job.roll_back()
    assert live_job.run_epochs(5, east=0, west=15) == live_job.run_epochs(100) == 60


def test_source_with_a_series_that_always_lags_holds_the_watermark_beside_one_that_has_stopped(create_job):
    job = create_job({"events": SeriesSource(["east"]), "catalog": SeriesSource(["west", "north"])})
    job.advance_time(20)
    job.run_epochs(60, east=0, west=10, north=0)
    job.run_epochs(40, east=0, west=10)
    assert job.run_epochs(100) == 110


def test_old_records_between_two_distant_polls_do_not_end_a_steady_lag(live_job):
    live_job.advance_time(20)
    live_job.run_epochs(40, east=0, west=15)
    live_job.advance_time(40)
    live_job.advance_time(3, east=0, west=15)
    assert live_job.run_epochs(100) == 88


@pytest.mark.parametrize(("timeout_s", "first_active_epochs"), [(3600, range(5584, 5601)), (float("inf"), [1])])
def test_input_history_does_not_grow_with_the_idle_timeout(timeout_s, first_active_epochs):
    """Each checkpoint iterates over that history while a series is silent."""
    activity, report = SourceActivity(None), SourceTime(timeout_s, 0, has_input=True, oldest_active_epoch=1)
    tracemalloc.start()
    try:
        for epoch in range(1, 20_001):
            activity.add_report(epoch, epoch / 4, epoch / 4, report, False)
        allocated_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert activity.rule.first_active_epoch in first_active_epochs
    assert allocated_bytes < 1_000_000
