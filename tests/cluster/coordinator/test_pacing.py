import itertools
import math
from collections import deque

import pytest

from streamscale.cluster.coordinator.epochs.pacing import EpochPacer
from streamscale.protocol.worker import EpochDone, OriginReport
from tests.cluster.coordinator.pipeline_model import PipelineModel, build_report


def test_small_job_has_one_epoch_per_checkpoint():
    model = PipelineModel(EpochPacer(), depth=3, arrival_rate=50, record_cost_s=1e-4)
    model.run_for(10)
    assert len(model.run_for(20)) <= 21


@pytest.mark.parametrize("depth", [2, 4, 12])
def test_job_that_keeps_up_is_never_limited(depth):
    model = PipelineModel(EpochPacer(), depth, arrival_rate=80_000, record_cost_s=1e-5)
    model.run_for(40)
    epochs = model.run_for(20)
    assert not any(is_limited for _, _, is_limited in epochs)
    assert max(latency_s for latency_s, _, _ in epochs) < max(0.6, 0.09 * depth)


@pytest.mark.parametrize(("fixed_cost_s", "min_efficiency"), [(0.001, 0.97), (0.1, 0.6), (0.4, 0.55), (2.0, 0.55)])
def test_backlog_drains_near_capacity_whatever_the_fixed_cost(fixed_cost_s, min_efficiency):
    model = PipelineModel(EpochPacer(), 4, arrival_rate=0, record_cost_s=1e-4, fixed_cost_s=fixed_cost_s, backlog=1e12)
    model.run_for(120)
    assert sum(record_count for _, record_count, _ in model.run_for(100)) * 1e-4 >= min_efficiency * 100


def test_backlog_of_cheap_records_drains_near_capacity():
    model = PipelineModel(EpochPacer(), 2, arrival_rate=0, record_cost_s=1e-7, fixed_cost_s=0, backlog=1e12)
    model.run_for(10)
    assert sum(record_count for _, record_count, _ in model.run_for(10)) * 1e-7 >= 0.97 * 10


def test_backlog_drains_when_a_large_fixed_cost_is_noisy():
    model = PipelineModel(EpochPacer(), 4, 0, record_cost_s=1e-4, fixed_cost_s=0.4, backlog=1e12, noise=0.2)
    model.run_for(60)
    assert sum(record_count for _, record_count, _ in model.run_for(300)) * 1e-4 >= 0.45 * 300


def test_work_in_flight_returns_to_its_bound_after_a_slowdown():
    model = PipelineModel(EpochPacer(), depth=4, arrival_rate=7000, record_cost_s=1e-4)
    model.run_for(20)
    model.record_cost_s *= 10
    model.run_for(30)
    assert max(latency_s for latency_s, _, _ in model.run_for(20)) < 1.0


def test_queues_stay_short_while_traffic_rises_past_the_capacity():
    model = PipelineModel(EpochPacer(), depth=3, arrival_rate=7000, record_cost_s=1e-4)
    model.run_for(30)
    for _ in range(60):
        model.arrival_rate *= 1.015
        assert all(latency_s < 1.2 for latency_s, _, _ in model.run_for(0.2))


def test_checkpoints_are_due_once_early_and_then_at_multiples_of_the_interval():
    pacer = EpochPacer()
    pacer.configure(interval_s=5.0, depth=2, reader_counts={"events": 1}, worker_count=1)
    pacer.start_epoch(101.3)
    checkpoint_times_s = [time_s for _ in range(12) if pacer.start_epoch(time_s := pacer.get_next_start_s(0))]
    assert checkpoint_times_s == [103, 105, 110]


@pytest.mark.parametrize(
    ("worker_count", "subtasks_per_worker", "expected_s"), [(4, 6, 0.1), (400, 1, 0.1), (400, 6, 0.25)]
)
def test_busy_job_has_longer_epochs_if_it_is_wide_and_its_stages_share_workers(
    worker_count, subtasks_per_worker, expected_s
):
    pacer = EpochPacer()
    pacer.record_epoch(build_report(1000, work_s=2.0, is_limited=False), span_s=2.0)
    pacer.configure(1.0, 8, {"events": 1}, worker_count, subtasks_per_worker)
    assert pacer.epoch_length_s == expected_s


@pytest.mark.parametrize(
    ("worker_count", "limited_source_count", "expected_count"), [(3000, 4, 500), (3000, 1, 0), (8, 4, 0)]
)
def test_limits_are_proportional_only_in_a_wide_job_with_a_backlog(worker_count, limited_source_count, expected_count):
    pacer = EpochPacer()
    pacer.configure(1.0, 8, reader_counts={"events": 4}, worker_count=worker_count)
    pacer.record_backlog(limited_source_count, max_unread_count=500)
    assert pacer.max_unread_count == expected_count


def test_few_late_sources_of_a_wide_job_start_no_early_epochs():
    pacer = EpochPacer()
    pacer.configure(1.0, 8, reader_counts={"events": 200}, worker_count=3000)
    pacer.start_epoch(100.0)
    for limited_source_count, expected_start_s in [(20, 101.0), (150, 100.075)]:
        pacer.record_backlog(limited_source_count, max_unread_count=500)
        assert pacer.get_next_start_s(1) == pytest.approx(expected_start_s)


def test_burst_of_epochs_in_a_wide_job_has_an_additional_checkpoint():
    pacer = EpochPacer()
    pacer.configure(1.0, 8, reader_counts={"events": 200}, worker_count=3000)
    pacer.start_epoch(99.0)
    assert [index for index in range(21) if pacer.start_epoch(100 + index / 20)] == [0, 11, 20]


@pytest.mark.parametrize("span_s", [0.075, 2.0])
def test_checkpoints_of_a_backlogged_wide_job_hold_a_whole_interval_of_work(span_s):
    pacer = EpochPacer()
    pacer.record_epoch(build_report(1000, work_s=2.0, is_limited=True), span_s=2.0)
    pacer.configure(1.0, 8, reader_counts={"events": 200}, worker_count=3000)
    pacer.record_backlog(200, max_unread_count=500)
    indexes = [index for index in range(60) if pacer.start_epoch(100 + index * span_s)]
    assert {later - earlier for earlier, later in itertools.pairwise(indexes)} in ({10}, {11}, {10, 11})


def test_total_record_limit_falls_with_a_large_scale_down():
    pacer = EpochPacer()
    pacer.configure(1.0, 8, reader_counts={"events": 1}, worker_count=1000)
    pacer.record_epoch(build_report(1000, work_s=0.1, is_limited=False), span_s=0.25)
    previous_limit = pacer.get_record_limits(2)["events"]
    pacer.configure(1.0, 8, reader_counts={"events": 1}, worker_count=100)
    assert pacer.get_record_limits(2)["events"] < 0.2 * previous_limit


@pytest.mark.parametrize(("worker_indexes", "utilization"), [((0, 1), 0.75), ((0, 1), 0.9), ((0, 0), 0.4)])
@pytest.mark.parametrize(("late_source", "other_source"), [("costly", "cheap"), ("cheap", "costly")])
def test_backlog_of_one_source_does_not_delay_another(worker_indexes, utilization, late_source, other_source):
    rates, pacer = {"cheap": 100_000, "costly": 1000}, EpochPacer()
    pacer.configure(1.0, 2, dict.fromkeys(rates, 1), 4)
    now_s = started_at_s = max_lag_s = 0.0
    backlogs, free_at_s, running, has_burst = dict.fromkeys(rates, 0.0), [0.0, 0.0], deque(), False
    epoch = 0
    while now_s < 400:
        epoch += 1
        while True:
            start_s = pacer.get_next_start_s(len(running)) if pacer.can_admit_epoch(len(running), 0) else math.inf
            if not running or running[0][0] > start_s:
                break
            now_s, report, span_s = running.popleft()
            pacer.record_backlog(sum(origin.backlog_count > 0 for origin in report.origins.values()), 0)
            pacer.record_epoch(report, span_s)
        now_s = max(now_s, start_s)
        span_s, started_at_s = now_s - started_at_s, now_s
        if now_s > 100 and not has_burst:
            has_burst, backlogs[late_source] = True, 20 * rates[late_source]
        origins, work_times_s = {}, [0.0, 0.0]
        for (source, limit), worker_index in zip(pacer.get_record_limits(epoch).items(), worker_indexes, strict=True):
            backlogs[source] += rates[source] * span_s
            count = min(int(backlogs[source]), limit)
            backlogs[source] -= count
            work_s = 0.001 + count * utilization / rates[source]
            work_times_s[worker_index] += work_s
            origins[source] = OriginReport(work_s, count, count, int(backlogs[source]))
        pacer.start_epoch(now_s)
        free_at_s = [max(time_s, now_s) + work_s for time_s, work_s in zip(free_at_s, work_times_s, strict=True)]
        running.append((max(free_at_s), EpochDone(1, epoch, max(work_times_s), origins=origins), span_s))
        if has_burst:
            max_lag_s = max(max_lag_s, backlogs[other_source] / rates[other_source] + max(free_at_s) - now_s)
    assert max_lag_s < 2
    assert backlogs[late_source] < 1


def test_only_long_restore_reads_shrink_epochs_and_only_while_they_last():
    pacer, limits = EpochPacer(), []
    pacer.configure(1.0, 8, {"events": 1}, 20)
    pacer.start_epoch(100.0)
    for download_wait_s in (0.0, 0.2, 5.0, 0.0):
        report = build_report(1000, work_s=0.1, is_limited=False)
        report.download_wait_s = download_wait_s
        pacer.record_epoch(report, span_s=0.1)
        limits.append(pacer.get_record_limits(2)["events"])
    assert limits == pytest.approx([1500, 1500, 100, 1500], abs=1)


def test_slow_store_holds_admission_only_after_many_checkpoints():
    pacer = EpochPacer()
    pacer.configure(1.0, 2, {"events": 1}, 2)
    assert (pacer.can_admit_epoch(0, 8), pacer.can_admit_epoch(0, 20)) == (True, False)


def test_long_epoch_shrinks_the_limit_only_if_it_recurs():
    pacer, limits = EpochPacer(), []
    pacer.configure(1.0, 8, {"events": 1}, 20)
    pacer.start_epoch(100.0)
    for work_s in (0.1, 3.0, 0.1, 3.0):
        pacer.record_epoch(build_report(1000, work_s, is_limited=False), span_s=work_s)
        limits.append(pacer.get_record_limits(2)["events"])
    assert limits[:3] == pytest.approx([1500] * 3, abs=1)
    assert limits[3] < 150


def test_long_search_for_due_timers_enlarges_the_firing_that_follows_it():
    pacer = EpochPacer()
    pacer.configure(1.0, 2, {"events": 1}, 1)
    pacer.start_epoch(100.0)
    firing = OriginReport(0.01, 100, 100, backlog_count=10**7, search_s=0.9)
    pacer.record_epoch(EpochDone(1, 1, 0.91, origins={"timers": firing}), span_s=1.0)
    assert pacer.get_limit("timers", 2, 1) * 1e-4 >= 2 * firing.search_s


def test_second_long_epoch_in_a_row_replaces_the_earlier_measurements():
    pacer = EpochPacer()
    pacer.configure(1.0, 2, {"events": 1}, 1)
    pacer.start_epoch(100.0)
    for work_s in [0.001] * 100 + [1.0, 1.0]:
        pacer.record_epoch(build_report(100, work_s, is_limited=False), span_s=1.0)
    assert pacer.get_record_limits(2)["events"] < 50


def test_job_on_hundreds_of_nodes_leaves_its_coordinator_time():
    pacer = EpochPacer()
    pacer.record_epoch(build_report(1000, work_s=2.0, is_limited=False), span_s=2.0)
    pacer.configure(1.0, 8, {"events": 1}, worker_count=3000, node_count=626)
    assert pacer.epoch_length_s == 1 / 7


@pytest.mark.parametrize(("reader_count", "is_early"), [(1, False), (16, True)])
def test_shuffle_between_many_workers_keeps_more_epochs_in_flight_under_backlog(reader_count, is_early):
    pacer = EpochPacer()
    pacer.configure(interval_s=1.0, depth=2, reader_counts={"source": reader_count}, worker_count=16)
    pacer.start_epoch(10.0)
    pacer.record_backlog(reader_count, max_unread_count=10**6)
    assert (pacer.get_next_start_s(running_epoch_count=5) < 10.1) == is_early


def test_long_epoch_may_read_as_much_as_the_epochs_that_it_replaces():
    model = PipelineModel(pacer := EpochPacer(), depth=2, arrival_rate=300, record_cost_s=1e-3)
    model.run_for(30)
    (usual_limit,), (long_limit,) = (pacer.get_record_limits(100, spacing_s).values() for spacing_s in (0, 3))
    assert long_limit == pytest.approx(3 * usual_limit, abs=3)
