import asyncio
import random
import threading

import pytest
from msgspec.structs import replace

from streamscale.engine.operators.asynchronous import get_call_thread
from streamscale.errors import InvalidInputError
from streamscale.graph.assignment import Slot
from streamscale.protocol.worker import EpochDone
from tests.engine.operators.test_operators import define_job
from tests.support.workers import WorkerFailedError


async def wait_forever(*_arguments):
    await asyncio.Event().wait()


def test_calls_reach_but_never_exceed_the_concurrency_and_keep_their_order(start_workers):
    running, running_counts, generator = set(), [], random.Random(1)

    async def double(record):
        running.add(record)
        running_counts.append(len(running))
        await asyncio.sleep(generator.uniform(0, 0.005))
        running.remove(record)
        return 2 * record

    events = [("a", 0, record) for record in range(200)]
    harness = start_workers(define_job(events, lambda stream: stream.map("call", double, concurrency=8)), parallelism=1)
    for _ in range(5):
        harness.start_epoch(record_limit=30)
    harness.checkpoint()
    assert harness.output["output"] == {"a": list(range(0, 400, 2))}
    assert max(running_counts) == 8
    metrics = harness.wait_for_metrics()["call"]
    assert metrics.records_in == metrics.records_out == 200
    assert metrics.busy_s >= 0.999 * metrics.call_s / 8 > 0


def test_migrated_subtask_starts_calls_only_once_those_of_its_old_worker_have_ended(start_workers):
    started, is_released = [], threading.Event()

    async def call_service(record):
        started.append(record)
        await asyncio.to_thread(is_released.wait, 60)
        return record

    events = [("a", 0, record) for record in range(6)]
    job = define_job(events, lambda stream: stream.map("call", call_service, concurrency=3))
    harness = start_workers(job, parallelism=1)
    target = harness.build_assignment(1)
    target = replace(target, placement=dict.fromkeys(target.placement, (Slot("node", 1),)))
    harness.prefetch(target)
    harness.start_epoch(record_limit=3, is_checkpoint=True)
    harness.assignment = target
    harness.start_epoch(handover_since_epoch=0)
    harness.run_until(lambda: len(started) >= 3)
    harness.run_steps(300)
    asyncio.run_coroutine_threadsafe(asyncio.sleep(0.01), get_call_thread().loop).result()
    concurrent_count = len(started)
    is_released.set()
    harness.checkpoint()
    assert (concurrent_count, started) == (3, list(range(6)))


def test_calls_of_consecutive_epochs_overlap(start_workers):
    second_call_started = asyncio.Event()

    async def wait_for_second_call(record):
        if record == 1:
            second_call_started.set()
        await second_call_started.wait()
        return record

    events = [("a", 0, 0), ("a", 0, 1)]
    harness = start_workers(define_job(events, lambda stream: stream.map("call", wait_for_second_call)), parallelism=1)
    harness.start_epoch(record_limit=1)
    harness.checkpoint()
    assert harness.output["output"] == {"a": [0, 1]}
    assert [report.epoch for report in harness.get_events(EpochDone)] == [1, 2]


def test_filter_and_flat_map_accept_async_functions(start_workers):
    async def is_odd(record):
        return record % 2

    async def return_copies(record):
        return [record] * record

    async def yield_signs(record):
        yield record
        yield -record

    def add_operators(stream):
        return stream.filter("odd", is_odd).flat_map("copies", return_copies).flat_map("signs", yield_signs)

    harness = start_workers(define_job([("a", 0, record) for record in (1, 2, 3)], add_operators))
    harness.checkpoint()
    assert harness.output["output"] == {"a": [1, -1, 3, -3, 3, -3, 3, -3]}


def test_call_that_never_returns_fails_with_its_operator_and_record(start_workers):
    harness = start_workers(define_job([("a", 0, 0)], lambda stream: stream.map("call", wait_forever, timeout_s=0.01)))
    with pytest.raises(WorkerFailedError, match=r"key 'a' at offset 0 .* 'call' raised TimeoutError.*timeout_s=0.01"):
        harness.checkpoint()


def test_rollback_cancels_calls_and_frees_their_concurrency(start_workers):
    started = []

    async def block_first_call(record):
        started.append(record)
        return await wait_forever() if len(started) == 1 else record

    build_job = define_job([("a", 0, 7)], lambda stream: stream.map("call", block_first_call, concurrency=1))
    harness = start_workers(build_job, parallelism=1)
    harness.start_epoch()
    harness.run_until(lambda: started)
    harness.deploy(harness.assignment)
    harness.checkpoint()
    assert harness.output["output"] == {"a": [7]}


@pytest.mark.parametrize(
    ("add_operator", "message"),
    [
        (lambda stream: stream.process("bad", wait_forever, state=int), "only map, filter and flat_map"),
        (lambda stream: stream.map_batches("bad", wait_forever), "only map, filter and flat_map"),
        (lambda stream: stream.map("bad", str, concurrency=5), "need an `async def` function"),
        (lambda stream: stream.map("bad", wait_forever, concurrency=0), "concurrency of 'bad' is 0"),
        (lambda stream: stream.map("bad", str, on_error="skip"), "expected 'fail' or 'dead_letter'"),
        (lambda stream: stream.map_batches("bad", str, on_error="fail"), "does not accept the option on_error"),
        (lambda stream: stream.map("bad", str, setup=2), "expected a function"),
    ],
)
def test_invalid_option_is_refused(add_operator, message):
    with pytest.raises(InvalidInputError, match=message):
        define_job([], add_operator)()


@pytest.mark.parametrize("cancels_own_task", [False, True])
def test_cancellation_inside_a_function_does_not_drop_its_record(start_workers, cancels_own_task):
    async def await_cancelled(_record):
        future = asyncio.Future()
        (asyncio.current_task() if cancels_own_task else future).cancel()
        await future

    harness = start_workers(define_job([("a", 0, 0)], lambda stream: stream.filter("call", await_cancelled)))
    with pytest.raises(WorkerFailedError, match=r"'call' raised RuntimeError.*cancelled"):
        harness.checkpoint()


def test_timeout_of_a_generator_restarts_at_each_record(start_workers):
    async def yield_slowly(_record):
        for index in range(60):
            await asyncio.sleep(0.05)
            yield index

    job = define_job([("a", 0, 0)], lambda stream: stream.flat_map("slow", yield_slowly, timeout_s=2.5))
    harness = start_workers(job, 1)
    harness.checkpoint()
    assert harness.output["output"] == {"a": list(range(60))}
