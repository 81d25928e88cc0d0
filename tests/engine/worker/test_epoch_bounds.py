"""A worker holds bounded bytes, reports what it holds, and abandons an epoch that is far too large."""

import asyncio
import time

import pytest

from streamscale.engine.state.store import StateStore
from streamscale.engine.worker import epoch_guard
from streamscale.engine.worker.memory import MemoryBudget
from streamscale.protocol.worker import EpochAbandoned, EpochDone
from tests.engine.operators.test_operators import define_job
from tests.support.workers import WorkerFailedError, WorkerHarness

BUDGET = MemoryBudget(32 << 20)
VALUE_BYTES = 100_000


@pytest.fixture(autouse=True)
def shrink_budgets(monkeypatch):
    monkeypatch.setattr(WorkerHarness, "memory_budget", BUDGET)
    monkeypatch.setattr(epoch_guard, "_WINDOW_S", 0.02)
    monkeypatch.setattr(epoch_guard, "read_anonymous_bytes", lambda _: 0)


def run_guarded_epoch(harness, **fields):
    """Return the reason for which the epoch was abandoned, or None."""
    harness.start_epoch(max_work_s=1.0, **fields)
    harness.run_until(lambda: harness.get_events(EpochAbandoned) or harness.get_events(EpochDone, epoch=harness.epoch))
    return next((event.reason for event in harness.get_events(EpochAbandoned)), None)


def count_after_delay(delay_s, context):
    time.sleep(delay_s)
    context.state = (context.state or 0) + 1
    return [context.state]


def test_epoch_with_far_too_much_work_is_abandoned_and_leaves_no_state(start_workers):
    events = [("a", 0, 0)]
    harness = start_workers(define_job(events, lambda stream: stream.process("count", count_after_delay, state=int)), 1)
    harness.checkpoint()
    events += [("a", 0, 0.01), ("b", 0, 0.01)] * 20_000
    assert "operator 'count' had" in run_guarded_epoch(harness)
    del events[3:]
    harness.deploy(harness.assignment)
    harness.checkpoint()
    assert harness.output["output"] == {"a": [1, 2], "b": [1]}


def test_async_calls_with_far_too_much_work_are_abandoned(start_workers):
    async def call_service(delay_s):
        await asyncio.sleep(delay_s)

    events = [("a", 0, 0.01)] * 40_000
    harness = start_workers(define_job(events, lambda stream: stream.map("call", call_service, concurrency=2)), 1)
    assert "operator 'call' had" in run_guarded_epoch(harness)


def test_one_slow_call_does_not_abandon_its_epoch(start_workers):
    events = [("a", 0, 0.02), ("a", 0, 0.3), *[("a", 0, 0)] * 50]
    harness = start_workers(define_job(events, lambda stream: stream.process("count", count_after_delay, state=int)), 1)
    assert run_guarded_epoch(harness) is None


@pytest.mark.parametrize("record_count", [1, 2])
def test_memory_growth_abandons_an_epoch_unless_it_has_one_record(start_workers, monkeypatch, record_count):
    allocations = []
    monkeypatch.setattr(epoch_guard, "read_anonymous_bytes", lambda _: sum(allocations))

    def allocate_memory(_record):
        for index in range(4):
            allocations.append(BUDGET.max_growth_bytes)
            time.sleep(0.02)
            yield index

    job = define_job([("a", 0, 0)] * record_count, lambda stream: stream.flat_map("expand", allocate_memory))
    expected = None if record_count == 1 else "operator 'expand' allocated 16 MiB for one epoch"
    assert run_guarded_epoch(start_workers(job, 1)) == expected


def test_fan_out_of_a_batch_function_is_abandoned_before_it_is_allocated(start_workers):
    job = define_job([("a", 0, 0)] * 2, lambda stream: stream.map_batches("copy", lambda batch: batch.repeat(10**15)))
    assert "operator 'copy' would emit 2000000000000000 records" in run_guarded_epoch(start_workers(job, 1))


def test_epoch_reports_the_size_of_its_records_and_of_its_output(start_workers):
    def add_operator(stream):
        return stream.map("enlarge", lambda _: {"parts": ["x" * (VALUE_BYTES // 50)] * 50})

    harness = start_workers(define_job([("a", 0, 0)] * 20, add_operator), 1)
    run_guarded_epoch(harness)
    (report,) = harness.get_events(EpochDone)
    expected_load = pytest.approx(20 * VALUE_BYTES / BUDGET.epoch_bytes, rel=0.1)
    assert (report.origins["events"].memory_load, report.output_load) == (expected_load, expected_load)


def append_to_document(record, context):
    context.state, context.timer_ms = (context.state or "x" * VALUE_BYTES) + record, 999


@pytest.mark.parametrize(
    "add_operator",
    [
        lambda stream: stream.process("join", append_to_document, state=str, on_timer=lambda each: [each.state[-3:]]),
        lambda stream: stream.window(
            "join",
            size_s=1,
            state=str,
            add=lambda text, record: (text or "x" * VALUE_BYTES) + record,
            result=lambda _, text: text[-3:],
        ),
    ],
)
def test_large_values_are_updated_and_fired_in_parts(start_workers, monkeypatch, add_operator):
    read_sizes, read_bytes = [], StateStore.read_bytes

    def record_read(*arguments):
        values = read_bytes(*arguments)
        read_sizes.append(sum(map(len, values)))
        return values

    monkeypatch.setattr(StateStore, "read_bytes", record_read)
    events = [(key, 0, "a") for key in range(9)]
    harness = start_workers(define_job(events, add_operator), 1)
    run_guarded_epoch(harness)
    events += [(key, 0, record) for record in "bc" for key in range(9)]
    harness.checkpoint(watermark_ms=1000)
    assert harness.output["output"] == {key: ["abc"] for key in range(9)}
    assert VALUE_BYTES < max(read_sizes) < BUDGET.state_part_bytes + 1.1 * VALUE_BYTES


def nest_value(depth, container=list):
    value = container()
    for _ in range(depth):
        value = container([value])
    return value


async def nest_asynchronously(depth):
    return nest_value(depth)


@pytest.mark.parametrize(
    "add_operator",
    [
        lambda stream, **options: stream.map("nest", nest_value, **options),
        lambda stream, **options: stream.map("nest", nest_asynchronously, **options),
        lambda stream, **options: stream.flat_map("nest", lambda depth: [nest_value(depth, tuple)], **options),
        lambda stream, **options: stream.process("nest", lambda n, _: [nest_value(n, tuple)], state=int, **options),
    ],
)
def test_result_of_any_depth_is_output_or_a_dead_letter(start_workers, add_operator):
    depths = [*range(50, 1100, 7), 100_000]
    job = define_job([("a", 0, depth) for depth in depths], lambda stream: add_operator(stream, on_error="dead_letter"))
    harness = start_workers(job, 1)
    harness.checkpoint()
    output_count = len(harness.output.pop("output")["a"])
    (letters,) = harness.output.values()
    assert depths[output_count] > 200
    assert sorted(letter["record"] for letter in letters["nest"]) == depths[output_count:]


def test_deep_result_fails_the_job_by_default(start_workers):
    harness = start_workers(define_job([("a", 0, 100_000)], lambda stream: stream.map("nest", nest_value)), 1)
    with pytest.raises(WorkerFailedError, match=r"'nest' raised .*cannot pass a record.*(recursion|Stack overflow)"):
        harness.checkpoint()
