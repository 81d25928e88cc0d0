"""Spaces out the starts of workers that move to a crowded node, so that its jobs stay fresh."""

import asyncio
import time
from collections.abc import Callable

# Even on a saturated node, a start waits for the previous one only this long. A rescale's first phase allows 30 s.
MAX_START_INTERVAL_S = 0.25
_POLL_INTERVAL_S = 0.01


class StartPacer:
    """A start takes as much CPU time as 30 s of a small job, and a node can receive hundreds at once."""

    def __init__(self, is_busy: Callable[[], bool]) -> None:
        self._is_busy = is_busy
        self._lock = asyncio.Lock()
        self._previous_start: asyncio.Event | None = None

    async def wait_for_turn(self, start_finished: asyncio.Event, is_cancelled: Callable[[], bool]) -> None:
        """Return when the caller may start its worker. It sets start_finished once that has loaded its job."""
        async with self._lock:
            deadline_s = time.monotonic() + MAX_START_INTERVAL_S
            while time.monotonic() < deadline_s and not is_cancelled() and (self._is_starting() or self._is_busy()):
                await asyncio.sleep(_POLL_INTERVAL_S)
            self._previous_start = start_finished

    def _is_starting(self) -> bool:
        return self._previous_start is not None and not self._previous_start.is_set()
