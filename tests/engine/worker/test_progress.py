"""Long work is reported while it runs, and a hang is not."""

import threading
import time

import pytest

from streamscale import thread_times
from streamscale.engine.worker import attempt, runtime
from streamscale.engine.worker.progress import read_current_operator
from streamscale.graph.assignment import Assignment, Slot
from streamscale.protocol.worker import MetricsReport, Prefetched, Progress
from tests.engine.operators.test_operators import define_job
from tests.support.workers import WorkerFailedError, WorkerHarness


@pytest.fixture(autouse=True)
def shorten_report_intervals(monkeypatch):
    monkeypatch.setattr(runtime, "_METRICS_INTERVAL_S", 0.05)
    monkeypatch.setattr(attempt, "_LONG_TASK_S", 0.05)


def test_long_batch_reports_its_completed_records(start_workers):
    events = []
    harness = start_workers(define_job(events, lambda stream: stream.map("slow", time.sleep)), parallelism=1)
    harness.checkpoint()
    events += [("a", 0, 0.11)] * 4
    harness.checkpoint()
    metrics = [report.operators["slow"] for report in harness.get_events(MetricsReport)]
    assert {each.records_in for each in metrics} >= {1, 2, 3}
    assert all(each.busy_s + each.core_wait_s >= 0.1 * each.records_in for each in metrics)
    assert harness.get_events(Progress, operator="slow")


def yield_slowly(*_):
    for index in range(4):
        time.sleep(0.06)
        yield index


def set_timer(_record, context):
    context.timer_ms = 5


@pytest.mark.parametrize(
    "add_operator",
    [
        lambda stream: stream.flat_map("slow", yield_slowly),
        lambda stream: stream.process("slow", yield_slowly, state=int),
        lambda stream: stream.process("slow", yield_slowly, state=int, on_error="dead_letter"),
        lambda stream: stream.process("slow", set_timer, state=int, on_timer=yield_slowly),
    ],
)
def test_generator_reports_progress_while_it_yields(start_workers, add_operator):
    harness = start_workers(define_job(events := [], add_operator), parallelism=1)
    harness.checkpoint()
    events.append(("a", 0, 0))
    harness.checkpoint(watermark_ms=5)
    assert harness.output["output"] == {"a": [0, 1, 2, 3]}
    assert len(harness.get_events(Progress, operator="slow")) >= 3


def test_blocked_call_sends_no_report_and_its_operator_can_be_read(start_workers):
    def observe_silence(_record):
        event_count = len(harness.events)
        time.sleep(0.2)
        return [len(harness.events) - event_count, read_current_operator(harness.directory / "state")]

    harness = start_workers(define_job([("a", 0, 0)], lambda stream: stream.map("blocked", observe_silence)), 1)
    harness.checkpoint()
    assert harness.output["output"] == {"a": [[0, "blocked"]]}
    assert read_current_operator(harness.directory / "state") == ""


def test_timer_work_is_busy_time(start_workers):
    def add_timer(stream):
        return stream.process(
            "timer", lambda _, context: setattr(context, "timer_ms", 5), state=int, on_timer=lambda _: time.sleep(0.02)
        )

    harness = start_workers(define_job([(key, 0, 0) for key in range(5)], add_timer), parallelism=1)
    harness.checkpoint()
    harness.checkpoint(watermark_ms=5)
    metrics = harness.wait_for_metrics()["timer"]
    assert (metrics.records_in, metrics.fired_count) == (5, 5)
    assert metrics.busy_s >= 0.09
    assert 0 < metrics.firing_busy_s <= metrics.busy_s


def test_window_announces_its_next_firing(start_workers):
    def add_window(stream):
        return stream.window("sum", size_s=60, state=int, add=int.__add__, result=lambda _, total: total)

    harness = start_workers(define_job([(1, 0, 1), (1, 1, 1), (2, 2, 1), (1, 60_000, 1)], add_window), parallelism=1)
    harness.checkpoint(watermark_ms=15_000)
    metrics = harness.wait_for_metrics()["sum"]
    assert (metrics.next_firing_in_s, metrics.next_firing_count, metrics.due_count) == (45, 2, 0)


def test_setup_of_a_moved_operator_delays_the_switch_but_not_the_records(tmp_path):
    setup_permits, setup_count, events = threading.Semaphore(1), 0, [("a", 0, 1)]

    def load_model():
        nonlocal setup_count
        assert setup_permits.acquire(timeout=120)
        setup_count += 1

    harness = WorkerHarness(
        define_job(events, lambda stream: stream.rebalance().map("model", str, setup=load_model)), tmp_path
    )
    target = harness.build_assignment(1)
    harness.deploy(Assignment(0, target.placement | {"model": (Slot("node", 1),)}, target.owners))
    harness.checkpoint()
    harness.start_prefetch(target)
    events.append(("a", 0, 2))
    harness.checkpoint()
    harness.run_until(lambda: harness.get_events(Progress, is_setup=True) and harness.get_events(Prefetched))
    assert (harness.output["output"], len(harness.get_events(Prefetched))) == ({"a": ["1", "2"]}, 1)
    setup_permits.release(2)
    harness.run_until(lambda: len(harness.get_events(Prefetched)) == 2)
    harness.deploy(target)
    harness.checkpoint()
    harness.close()
    assert setup_count == 2


def test_failed_setup_names_its_operator_and_runs_again(start_workers):
    errors = [ConnectionError()]

    async def connect():
        if errors:
            raise errors.pop()

    harness = start_workers(define_job([("a", 0, 1)], lambda stream: stream.map("call", str, setup=connect)), 1)
    with pytest.raises(WorkerFailedError, match="the setup of operator 'call' raised ConnectionError"):
        harness.checkpoint()
    harness.deploy(harness.assignment)
    harness.checkpoint()
    assert harness.output["output"] == {"a": ["1"]}


def test_worker_runs_without_schedstat(start_workers, monkeypatch, tmp_path):
    monkeypatch.setattr(thread_times, "_SCHEDSTAT_PATH", str(tmp_path / "absent"))
    harness = start_workers(define_job([("a", 0, 1)], lambda stream: stream), parallelism=1)
    harness.checkpoint()
    harness.checkpoint()
    assert harness.output["output"] == {"a": [1]}
    assert harness.wait_for_metrics()["events"].busy_s > 0


def test_async_function_that_blocks_its_loop_counts_as_a_hang(start_workers):
    is_released = threading.Event()

    async def block_loop(_record):
        return is_released.wait(120)

    harness = start_workers(define_job([("a", 0, 0)], lambda stream: stream.map("blocked", block_loop)), 1)
    harness.start_epoch()
    harness.run_until(lambda: read_current_operator(harness.directory / "state") == "blocked")
    event_count, deadline_s = len(harness.events), time.monotonic() + 0.2
    harness.run_until(lambda: time.monotonic() > deadline_s)
    is_released.set()
    assert len(harness.events) == event_count
    harness.checkpoint()
    assert harness.output["output"] == {"a": [True]}
