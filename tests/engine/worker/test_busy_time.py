import itertools
import math
import time
from unittest import mock

import numpy as np
import pytest

from streamscale import Job
from streamscale.engine.state.store import StateStore
from streamscale.engine.worker import attempt, runtime, work_timer
from streamscale.engine.worker.slot_budget import SlotBudget
from streamscale.protocol.worker import EpochDone, MetricsReport
from streamscale.thread_times import BusyClock, ThreadTimes
from tests.support.workers import ListSource


def build_job():
    job = Job("job", key_groups=4)
    events = job.source("events", ListSource({"p": [(key, 0, {"value": key}) for key in range(10)]}, read_count=5))
    events.process_batches("count", lambda batch, state: batch, state={"count": np.int64}).sink("output")
    return job


@pytest.mark.parametrize(("download_wait_s", "expects_busy_time"), [(0.0, True), (3600.0, False)])
def test_wait_for_restored_values_is_not_busy_time(start_workers, monkeypatch, download_wait_s, expects_busy_time):
    monkeypatch.setattr(runtime, "_METRICS_INTERVAL_S", 0.05)
    monkeypatch.setattr(StateStore, "take_download_wait_s", lambda _: download_wait_s)
    harness = start_workers(build_job, parallelism=1)
    harness.checkpoint()
    harness.checkpoint()
    harness.events.clear()
    harness.run_until(lambda: harness.get_events(MetricsReport))
    metrics = harness.get_events(MetricsReport)[0].operators["count"]
    assert (metrics.records_in, metrics.busy_s > 0) == (10, expects_busy_time)


def test_work_time_includes_the_time_between_consecutive_tasks(start_workers, monkeypatch):
    harness = start_workers(build_job, parallelism=1)
    harness.checkpoint()
    clock = mock.Mock()
    clock.monotonic.return_value = 1e12

    def spend_one_second(_attempt):
        clock.monotonic.return_value += 1
        return math.inf

    monkeypatch.setattr(attempt, "time", clock)
    monkeypatch.setattr(attempt.Attempt, "_run_background_work", spend_one_second)
    monkeypatch.setattr(work_timer, "time", clock)
    times = (ThreadTimes(busy_s, 0, 0) for busy_s in itertools.count())
    monkeypatch.setattr(BusyClock, "read_times", mock.Mock(side_effect=times))
    monkeypatch.setattr(SlotBudget, "charge_busy_time", lambda *_: 0.0)
    harness.checkpoint()
    (report,) = harness.get_events(EpochDone, epoch=2)
    assert report.work_s == len(harness.graph.operators) - 1


def test_few_keyed_records_do_not_make_a_rebalanced_group_look_skewed(start_workers, monkeypatch):
    def build_filter_job():
        job = Job("job", key_groups=16)
        source = ListSource({"p": [(key, 0, {"value": key}) for key in range(100)]}, read_count=100)
        job.source("events", source).rebalance().filter("select", lambda record: record["value"] == 0).sink("output")
        return job

    monkeypatch.setattr(runtime, "_METRICS_INTERVAL_S", 0.05)
    harness = start_workers(build_filter_job, parallelism=1)
    harness.checkpoint()

    def list_metrics():
        reports = [report.operators for report in harness.get_events(MetricsReport)]
        return [operators["select"] for operators in reports if operators["output"].records_in]

    harness.run_until(list_metrics)
    metrics = list_metrics()[0]
    assert metrics.max_key_group_busy_fraction <= metrics.max_busy_fraction / 10


def test_cpu_time_of_other_threads_is_reported(start_workers, monkeypatch):
    monkeypatch.setattr(runtime, "_METRICS_INTERVAL_S", 0.05)
    harness = start_workers(build_job, parallelism=1)
    harness.checkpoint()
    monkeypatch.setattr(time, "process_time", lambda get_time_s=time.process_time: get_time_s() + 1000)

    def get_other_cpu_s():
        reports = harness.get_events(MetricsReport)
        return sum(work.other_cpu_s for report in reports[-1:] for work in report.work)

    harness.run_until(lambda: get_other_cpu_s() > 900)
    assert get_other_cpu_s() < 1100


@pytest.mark.parametrize(("budget_wait_s", "expected_work_s"), [(0.2, 0.3), (3.0, 0.4)])
def test_wait_for_the_tasks_of_many_other_workers_does_not_count_as_work(monkeypatch, budget_wait_s, expected_work_s):
    monkeypatch.setattr(work_timer, "time", mock.Mock(monotonic=lambda: 0.1))
    times = (ThreadTimes(busy_s, 0, 0) for busy_s in (0.0, 0.1))
    monkeypatch.setattr(BusyClock, "read_times", mock.Mock(side_effect=times))
    timer = work_timer.WorkTimer(mock.Mock(stores={}), mock.Mock(charge_busy_time=lambda *_: budget_wait_s))
    assert timer.finish_task() == pytest.approx(expected_work_s)
    assert timer.resume_at_s == pytest.approx(0.1 + budget_wait_s)


def test_budget_is_exhausted_until_the_node_has_refilled_it(tmp_path):
    worker_budget, agent_budget = (SlotBudget(str(tmp_path / "budget"), slot_count=1) for _ in range(2))
    assert not agent_budget.is_exhausted(100)
    waits_s = [worker_budget.charge_busy_time(1.0, now_s=100) for _ in range(2)]
    assert agent_budget.is_exhausted(100) and not agent_budget.is_exhausted(100 + waits_s[-1] + 0.01)
