"""Runs each operator's setup function once per worker, while the worker's other operators keep processing."""

import asyncio
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor

from streamscale.api.job import Job
from streamscale.engine.operators.asynchronous import get_call_thread

SETUP_TIMEOUT_S = 1800.0


class SetupError(Exception):
    """The setup function of the operator that the message names raised __cause__."""


class SetupRunner:
    def __init__(self, job: Job, wake: Callable[[], None]) -> None:
        self._vertices = job.vertices
        self._wake = wake
        self._executor = ThreadPoolExecutor(1, "setup")
        self._unfinished: dict[int, Future[None]] = {}  # by operator index
        self._finished: set[int] = set()
        self._running: tuple[str, float] | None = None  # the operator and the monotonic start time

    def start_setups(self, operator_indexes: Iterable[int]) -> None:
        for index in operator_indexes:
            vertex = self._vertices[index]
            if vertex.setup and index not in self._finished and index not in self._unfinished:
                self._unfinished[index] = self._executor.submit(self._run_setup, vertex.spec.name, vertex.setup)
                self._unfinished[index].add_done_callback(lambda _: self._wake())

    def are_finished(self, operator_indexes: Iterable[int]) -> bool:
        """Raise SetupError if one has failed. The next start_setups then runs it again."""
        if not self._unfinished:
            return True
        for index in sorted(self._unfinished.keys() & operator_indexes):
            if not self._unfinished[index].done():
                return False
            if error := self._unfinished.pop(index).exception():
                raise SetupError(self._vertices[index].spec.name) from error
            self._finished.add(index)
        return True

    def get_running_setup(self) -> tuple[str, bool]:
        """Return the operator whose setup is running, or an empty string, and whether it exceeds SETUP_TIMEOUT_S."""
        operator, started_at_s = self._running or ("", time.monotonic())
        return operator, time.monotonic() - started_at_s > SETUP_TIMEOUT_S

    def _run_setup(self, operator: str, setup: Callable[[], object]) -> None:
        self._running = operator, time.monotonic()
        try:
            if asyncio.iscoroutine(result := setup()):
                asyncio.run_coroutine_threadsafe(result, get_call_thread().loop).result()
        finally:
            self._running = None
