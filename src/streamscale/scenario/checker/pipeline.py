"""Checks chunks on several cores. Each thread takes a chunk through all operators, behind the job's previous chunk.

NumPy releases the GIL for the large arrays of a chunk.
"""

import os
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager

from streamscale.scenario.measurements import OutputViolations

# It bounds the memory: a chunk of the largest scenario needs about 1 GB.
MAX_THREAD_COUNT = 8


class StateTurns:
    """Gives one chunk the state of each operator once the previous chunk is done with it."""

    def __init__(self, operators: Iterable[str], previous: "StateTurns | None") -> None:
        self._finished = {name: threading.Event() for name in operators}
        self._previous_finished = previous._finished if previous else {}

    @contextmanager
    def take_turn(self, operator: str) -> Iterator[None]:
        if self._previous_finished:
            self._previous_finished[operator].wait()
        yield
        self._finished[operator].set()

    def release_all(self) -> None:
        """Call it also after an exception, which would otherwise block all later chunks."""
        for event in self._finished.values():
            event.set()


class ChunkPool:
    """Starts chunks in the order of their submission, so that none waits for one that has no thread."""

    def __init__(self, violations: OutputViolations) -> None:
        self._violations = violations
        self._thread_count = min(MAX_THREAD_COUNT, len(os.sched_getaffinity(0)))
        self._executor = ThreadPoolExecutor(self._thread_count, "check")
        self._pending: deque[Future[OutputViolations]] = deque()

    def submit_chunk(self, check_chunk: Callable[[], OutputViolations]) -> None:
        self._pending.append(self._executor.submit(check_chunk))
        self._collect_results(self._thread_count)

    def close(self) -> None:
        """Add the results of all chunks to the violations."""
        with self._executor:
            self._collect_results(0)

    def _collect_results(self, max_pending_count: int) -> None:
        while len(self._pending) > max_pending_count:
            self._violations.add_counts(self._pending.popleft().result())
