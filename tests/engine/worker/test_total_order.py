"""A key's records have one order on every path, and a timer fires after all earlier records and results."""

from functools import partial

import numpy as np
import pytest

from streamscale import Job
from streamscale.graph.watermark import Watermark
from streamscale.protocol.worker import EpochDone
from streamscale.records.ordering import MERGE_RANK_BITS
from tests.engine.worker.random_jobs import get_firing_order
from tests.support.tracked_run import TrackedRun
from tests.support.workers import ListSource

pytestmark = pytest.mark.usefixtures("immediate_confirmation")


class MergedSource(ListSource):
    merges_by_event_time = True


@pytest.fixture
def run_job(start_workers):
    def run(rows, add_operators, final_key="other", max_delay_s=5, seed=0):
        """Return the output of key "a" for (key, time_ms, value) rows. A record with the value -1 follows at 100 s."""

        def build_job():
            job, source = Job("job", key_groups=16), MergedSource({"p": [*rows, (final_key, 100_000, -1)]})
            source.max_delay_s = max_delay_s
            add_operators(events := job.source("events", source)).sink("output")
            events.sort_by_time("watermark").sink("sorted")  # Only a job with timers or windows has a watermark.
            return job

        harness = start_workers(build_job, range(1, 4), seed)
        TrackedRun(harness, record_limits=[1000]).run_until_watermark(Watermark(90_000))
        return harness.output["output"]["a"]

    return run


def split_and_merge(stream):
    return stream.filter("even", lambda value: value % 2 == 0).union(stream.filter("odd", lambda value: value % 2))


def emit_call_count(context):
    context.state = (context.state or 0) + 1
    yield context.state


def set_timer(_value, context):
    context.timer_ms = context.time_ms + 1000
    yield from emit_call_count(context)


def add_window(stream, result=lambda _, count: count):
    return stream.window("count", size_s=1, state=int, add=lambda count, _: count + 1, result=result)


@pytest.mark.parametrize(
    ("add_operator", "expected"),
    [
        (lambda stream: stream.sort_by_time("sort"), list(range(8))),
        (lambda stream: stream.process("timer", set_timer, state=int, on_timer=emit_call_count), list(range(1, 11))),
        (lambda stream: stream.flat_map("repeat", lambda value: range(3 * value, 3 * value + 3)), list(range(24))),
    ],
    ids=["sort_by_time", "timer", "flat_map"],
)
def test_union_of_branches_keeps_the_order_of_emission(run_job, add_operator, expected):
    rows = [("a", 1000 + index // 4 * 10_000 + index * 100, index) for index in range(8)]
    assert run_job(rows, lambda stream: split_and_merge(add_operator(stream))) == expected


def test_union_of_branches_keeps_the_firing_order_of_a_window(run_job):
    def add_operators(stream):
        return split_and_merge(add_window(stream, lambda window, _: window.key)).key_by(lambda _: "a")

    assert run_job([(key, 1000, 0) for key in range(20)], add_operators) == sorted(range(20), key=get_firing_order)


def test_copies_of_one_record_follow_the_order_of_the_union(run_job):
    def add_operators(stream):
        third, second, first = (stream.flat_map(name, lambda _, name=name: [name] * 2) for name in "zyx")
        second.union(third).sink("other")
        return first.union(second, third)

    assert run_job([("a", 1000, 0), ("a", 1000, 0)], add_operators) == list("xxyyzz" * 2)


@pytest.mark.parametrize("offset_ms", [990, 999])
def test_timer_output_follows_the_earlier_output_of_its_key(run_job, offset_ms):
    def start_timer(_value, context):
        context.timer_ms = context.timer_ms or context.time_ms + offset_ms
        yield from emit_call_count(context)

    def repeat_timer(context):
        context.timer_ms = context.time_ms + 1000
        yield from emit_call_count(context)

    def add_operators(stream):
        mixed = stream.union(add_window(stream))
        return split_and_merge(mixed.process("timer", start_timer, state=int, on_timer=repeat_timer))

    output = run_job([("a", 1000 * index, 0) for index in range(1, 80)], add_operators)
    assert len(output) > 240
    assert output == list(range(1, len(output) + 1))


def collect_value(duration_ms, _value, context):
    context.state = [*(context.state or []), context.time_ms]
    context.timer_ms = context.timer_ms or context.time_ms + duration_ms


def emit_collection(context):
    yield context.state
    context.state = None


def add_collector(stream, duration_ms):
    return stream.process("collect", partial(collect_value, duration_ms), state=list[int], on_timer=emit_collection)


@pytest.mark.parametrize("final_key", ["other", "a"])
def test_third_timer_operator_fires_after_all_earlier_results(run_job, final_key):
    def add_operators(stream):
        timeouts = stream.sort_by_time("sort").process("timer", set_timer, state=int, on_timer=emit_call_count)
        return add_collector(timeouts, 4000)

    rows = [("a", start_ms + offset_ms, 0) for start_ms in range(1000, 50_000, 10_000) for offset_ms in (0, 2000)]
    expected = [list(range(start_ms, start_ms + 4000, 1000)) for start_ms in range(1000, 50_000, 10_000)]
    assert run_job(rows, add_operators, final_key) == expected


@pytest.mark.parametrize("seed", range(2))
def test_timer_fires_after_all_window_results_of_its_time(run_job, seed):
    rows = [(key, 1000, 0) for key in range(20)]
    output = run_job(rows, lambda stream: add_collector(add_window(stream).key_by(lambda _: "a"), 0), seed=seed)
    assert output == [[1999] * 20]


@pytest.mark.parametrize("final_key", ["other", "a"])
def test_timer_fires_after_all_timer_results_of_its_time(run_job, final_key):
    output = run_job([("a", 1000, 0)] * 3, lambda stream: add_collector(stream.sort_by_time("sort"), 0), final_key)
    assert output == [[1000] * 3]


def test_many_records_of_one_time_alternate_and_precede_later_records(start_workers):
    record_count = 2**MERGE_RANK_BITS + 1000
    first, second = ([(0, 1000, 2 * index + offset) for index in range(record_count)] for offset in range(2))

    def build_job():
        job = Job("job", key_groups=16)
        left = job.source("left", MergedSource({"later": [(0, 1001, 2 * record_count)], "first": first}))
        merged = left.union(job.source("right", MergedSource({"second": second})))
        merged.filter("last", lambda value: value >= 250_000).sink("output")
        return job

    harness = start_workers(build_job, 1)
    for record_limit in (record_count - 500, 200, 200, 1000):
        harness.start_epoch(record_limit=record_limit, is_checkpoint=True)
        harness.run_until(lambda: harness.get_events(EpochDone, epoch=harness.epoch))
        harness.commit_epochs(harness.epoch)
        harness.kill_worker(*harness.workers)
        harness.deploy(harness.assignment)
    assert np.array_equal(harness.output["output"][0], np.arange(250_000, 2 * record_count + 1))


@pytest.mark.parametrize("final_key", range(3))
def test_sort_by_time_gives_results_of_one_time_the_firing_order(run_job, final_key):
    """A record fires the timer of final_key, and the watermark fires the others."""

    def start_timer(_value, context):
        context.timer_ms = context.time_ms + 999

    def add_operators(stream):
        timers = stream.process("timer", start_timer, state=int, on_timer=lambda context: [context.key])
        windows = add_window(stream, lambda window, _: f"window {window.key}")
        return windows.union(timers, stream).key_by(lambda _: "a").sort_by_time("sort")

    keys = sorted(range(3), key=get_firing_order)
    output = run_job([(key, 1000, "record") for key in range(3)], add_operators, final_key)
    assert output == ["record"] * 3 + keys + [f"window {key}" for key in keys]
