"""Map, filter and flat-map with an `async def` function. See journal/async-functions.md."""

import asyncio
import inspect
import math
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache
from typing import Any

import uvloop

from streamscale.engine.operators.stateless import REJECTED, ResultKind, build_output
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep
from streamscale.records.ordering import OrderedBatch
from streamscale.records.result_copies import copy_result

DEFAULT_CONCURRENCY = 200
DEFAULT_TIMEOUT_S = 60.0


class CallThread:
    """Runs the job's coroutines. It is not the worker's I/O thread, which user code must not be able to block."""

    def __init__(self) -> None:
        self.loop = uvloop.new_event_loop()
        self._taken_cpu_s = 0.0
        self._probe_answered = threading.Event()
        self._probe_answered.set()
        threading.Thread(target=self._run_loop, name="async", daemon=True).start()

    def _run_loop(self) -> None:
        while True:
            # A task stores these exceptions as its result like any other, but also stops the loop with them.
            with suppress(SystemExit, KeyboardInterrupt):
                self.loop.run_forever()

    def probe_loop(self) -> bool:
        """Return whether the loop has run a callback since the previous call."""
        if is_answered := self._probe_answered.is_set():
            self._probe_answered.clear()
            self.loop.call_soon_threadsafe(self._probe_answered.set)
        return is_answered

    def take_cpu_s(self) -> float:
        """Return the thread's CPU time since the previous call. Call it on the thread."""
        previous_s, self._taken_cpu_s = self._taken_cpu_s, time.thread_time()
        return self._taken_cpu_s - previous_s


@cache
def get_call_thread() -> CallThread:
    return CallThread()


def is_async_function(function: object) -> bool:
    """Also recognizes an object whose __call__ method is `async def`."""
    candidates = function, type(function).__call__
    return any(inspect.iscoroutinefunction(each) or inspect.isasyncgenfunction(each) for each in candidates)


@dataclass(slots=True)
class CallTotals:
    completed_count: int = 0
    yield_count: int = 0
    call_s: float = 0.0  # summed over the completed calls
    cpu_s: float = 0.0

    def get_busy_s(self, concurrency: int) -> float:
        """A subtask is fully busy when it uses either its core or all of its concurrency."""
        return max(self.cpu_s, self.call_s / concurrency)


@dataclass(slots=True)
class CallBatch:
    """The calls for one epoch's records. Only the CallThread writes it until future is done."""

    records: OrderedBatch
    step: OperatorStep
    concurrency: int
    results: list[Any]
    totals: CallTotals = field(default_factory=CallTotals)
    future: Future[None] = field(init=False)

    def check_budget(self) -> None:
        try:
            self.step.report_calls(self.totals.completed_count)
        except BaseException:
            # The other calls run until their cancellation, and the traceback outlives the attempt.
            self.results = [REJECTED] * len(self.results)
            raise


class AsyncMapOperator:
    """The calls of consecutive epochs overlap, and the worker runs other operators meanwhile."""

    def __init__(
        self,
        function: Callable[[Any], Any],
        result_kind: ResultKind,
        on_error: ErrorPolicy,
        concurrency: int,
        timeout_s: float,
    ) -> None:
        self._function = function
        self._result_kind = result_kind
        self.on_error = on_error
        self._subtask_concurrency = concurrency
        self._timeout_s = timeout_s
        self._running_count = 0
        self._admission_lock = asyncio.Lock()
        self._task_ended = asyncio.Event()

    def start_calls(self, records: OrderedBatch, step: OperatorStep, subtask_count: int) -> CallBatch:
        step.report_progress = lambda: None  # only the compute thread may report
        step.save_input(records, self.on_error)
        batch = CallBatch(records, step, self._subtask_concurrency * subtask_count, [REJECTED] * len(records))
        coroutine = self._run_batch(batch, enumerate(records.batch.to_records()))
        batch.future = asyncio.run_coroutine_threadsafe(coroutine, get_call_thread().loop)
        return batch

    def finish_calls(self, batch: CallBatch) -> OrderedBatch:
        """Return the output in the order of the input, or raise the error of a call. batch.future must be done."""
        batch.future.result()
        if batch.totals.completed_count < len(batch.results):
            raise RuntimeError("the function cancelled the task that called it")
        return build_output(batch.records, batch.results, self._result_kind, batch.step, self.on_error)

    async def _run_batch(self, batch: CallBatch, inputs: Iterator[tuple[int, Any]]) -> None:
        """Start up to batch.concurrency tasks that share inputs, each when a task of an earlier batch has ended."""
        try:
            async with asyncio.TaskGroup() as tasks, self._admission_lock:
                for _ in range(min(batch.concurrency, len(batch.results))):
                    while self._running_count >= batch.concurrency:
                        self._task_ended.clear()
                        await self._task_ended.wait()
                    tasks.create_task(self._run_calls(batch, inputs)).add_done_callback(self._record_task_end)
                    self._running_count += 1
        except BaseExceptionGroup as errors:
            raise errors.exceptions[0] from errors.exceptions[0].__cause__

    def _record_task_end(self, _task: asyncio.Task[None]) -> None:
        self._running_count -= 1
        self._task_ended.set()

    async def _run_calls(self, batch: CallBatch, inputs: Iterator[tuple[int, Any]]) -> None:
        totals, thread = batch.totals, get_call_thread()
        for index, record in inputs:
            start_s = time.monotonic()
            try:
                batch.results[index] = await self._call_function(record, batch)
            except Exception as error:
                batch.step.reject_record(error, self.on_error, batch.records, index, record)
            totals.call_s += time.monotonic() - start_s
            totals.cpu_s += thread.take_cpu_s()
            totals.completed_count += 1
            if time.monotonic() >= batch.step.progress_due_s:
                batch.check_budget()

    async def _call_function(self, record: Any, batch: CallBatch) -> Any:
        try:
            async with asyncio.timeout(None if self._timeout_s == math.inf else self._timeout_s) as timeout:
                pending = self._function(record)
                if self._result_kind == "filter":
                    return await pending
                if self._result_kind == "map":
                    return copy_result(await pending)
                if inspect.isasyncgen(pending):
                    return await self._collect_yielded(pending, batch, timeout)
                return batch.step.copy_emitted(await pending)
        except asyncio.CancelledError as error:
            if (task := asyncio.current_task()) and task.cancelling():
                raise
            raise RuntimeError("the function awaited something that was cancelled") from error
        except TimeoutError:
            if timeout.expired():
                raise TimeoutError(f"the call did not return within timeout_s={self._timeout_s:g}") from None
            raise

    async def _collect_yielded(
        self, generator: AsyncIterator[Any], batch: CallBatch, timeout: asyncio.Timeout
    ) -> list[Any]:
        """The timeout restarts at each record."""
        records: list[Any] = []
        async for record in generator:
            records += batch.step.copy_emitted([record])
            batch.totals.yield_count += 1
            if timeout.when() is not None and not timeout.expired():
                timeout.reschedule(asyncio.get_running_loop().time() + self._timeout_s)
        return records
