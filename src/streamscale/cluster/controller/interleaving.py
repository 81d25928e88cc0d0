"""Interleaves the evaluation of jobs with a planning cycle. See journal/interleaved-planning.md."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from streamscale.cluster.time_slices import iterate_in_time_slices
from streamscale.control.actions import CyclePlan

MAX_SUSPENSION_S = 0.05


class Interleaver:
    """Planning runs in a thread, so that it delays neither the API nor the lease. Evaluations run in the event loop.

    Both change the control loop, so evaluations are queued while the thread runs, and it is suspended for them at its
    next yield point. It then runs for at least as long as it was suspended.
    """

    def __init__(
        self, evaluate_job: Callable[[str], None], must_defer: Callable[[str], bool], tasks: asyncio.TaskGroup
    ) -> None:
        """must_defer returns whether a job must not be evaluated until the cycle in progress has been applied."""
        self._evaluate_job, self._must_defer, self._tasks = evaluate_job, must_defer, tasks
        self.planning_cpu_s = 0.0  # of the latest cycle
        self._is_in_cycle = self._is_thread_running = False
        # Ordered sets.
        self._queued_names: dict[str, None] = {}
        self._deferred_names: dict[str, None] = {}
        self._next_suspension_s = 0.0

    def request_evaluation(self, name: str) -> None:
        if self._is_thread_running:
            self._queued_names[name] = None
        elif self._is_in_cycle and self._must_defer(name):
            self._deferred_names[name] = None
        else:
            self._evaluate_job(name)

    @asynccontextmanager
    async def run_cycle(self, plan_cycle: Callable[[Callable[[], None]], CyclePlan]) -> AsyncIterator[CyclePlan]:
        """Yield the result of plan_cycle(yield_control), which the block applies. An exception ends the term."""
        event_loop = asyncio.get_running_loop()

        def yield_control() -> None:
            if self._queued_names and time.monotonic() >= self._next_suspension_s:
                asyncio.run_coroutine_threadsafe(self._evaluate_during_suspension(), event_loop).result()

        def run_thread() -> CyclePlan:
            started_s = time.thread_time()
            plan = plan_cycle(yield_control)
            self.planning_cpu_s = time.thread_time() - started_s
            return plan

        self._is_in_cycle = self._is_thread_running = True
        plan = await asyncio.to_thread(run_thread)
        self._is_thread_running = False
        yield plan
        self._is_in_cycle = False
        self._queued_names, self._deferred_names = self._deferred_names | self._queued_names, {}
        if self._queued_names:
            self._tasks.create_task(self._evaluate_queued_jobs(lambda: self._is_in_cycle))

    async def _evaluate_during_suspension(self) -> None:
        self._is_thread_running, started_s = False, time.monotonic()
        await self._evaluate_queued_jobs(lambda: time.monotonic() - started_s > MAX_SUSPENSION_S)
        self._is_thread_running, self._next_suspension_s = True, 2 * time.monotonic() - started_s

    async def _evaluate_queued_jobs(self, must_stop: Callable[[], bool]) -> None:
        async for name in iterate_in_time_slices(list(self._queued_names)):
            if must_stop():
                return
            if name in self._queued_names:
                del self._queued_names[name]
                self.request_evaluation(name)
