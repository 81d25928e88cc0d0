"""Spaces out the starts of workers on a crowded node, so that its jobs stay fresh. See journal/mass-restarts.md."""

import asyncio
import bisect
import time
from collections.abc import Callable
from typing import NamedTuple

# Even on a saturated node, a start waits for the previous one only this long. A rescale's first phase allows 30 s.
MAX_START_INTERVAL_S = 0.25
_POLL_INTERVAL_S = 0.01


class WorkerStart(NamedTuple):
    is_urgent: bool  # its job does not run, or leaves an overloaded node
    cpu: float  # its reservation
    finished: asyncio.Event  # set once the worker has loaded its job, or has exited
    is_cancelled: Callable[[], bool]


class StartPacer:
    """A start takes as much CPU time as 20 s of a small job, and a node can receive hundreds at once.

    Urgent starts go first, and among equally urgent ones that with the highest load.
    """

    def __init__(self, must_yield: Callable[[bool], bool], max_start_count: int) -> None:
        """must_yield(is_urgent) returns whether the node's epochs need the cores more than such a start does."""
        self._must_yield = must_yield
        self._max_start_count = max_start_count
        self._waiting: list[tuple[WorkerStart, asyncio.Event]] = []  # the next one is first
        self._running: list[WorkerStart] = []
        self._waiting_since_s = 0.0  # since the latest turn, or since _waiting was last empty
        self._timer: asyncio.TimerHandle | None = None

    async def wait_for_turn(self, start: WorkerStart) -> None:
        if not self._waiting:
            self._waiting_since_s = time.monotonic()
        turn = asyncio.Event()
        bisect.insort(self._waiting, (start, turn), key=lambda each: (not each[0].is_urgent, -each[0].cpu))
        self._grant_turns()
        await turn.wait()

    def _grant_turns(self) -> None:
        self._running = [each for each in self._running if not each.finished.is_set()]
        while self._waiting and self._can_start(self._waiting[0][0]):
            start, turn = self._waiting.pop(0)
            # A job that takes long to load counts only until max_start_count later ones have begun.
            self._running = [*self._running, start][-self._max_start_count :]
            self._waiting_since_s = time.monotonic()
            turn.set()
        if self._timer:
            self._timer.cancel()
        if self._waiting:
            self._timer = asyncio.get_running_loop().call_later(_POLL_INTERVAL_S, self._grant_turns)

    def _can_start(self, start: WorkerStart) -> bool:
        if start.is_cancelled() or time.monotonic() >= self._waiting_since_s + MAX_START_INTERVAL_S:
            return True
        return len(self._running) < self._max_start_count and not self._must_yield(start.is_urgent)
