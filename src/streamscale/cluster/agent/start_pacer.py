"""Spaces out the starts of workers that move to a crowded node, so that its jobs stay fresh."""

import asyncio
import time
from collections import deque
from collections.abc import Callable

# Even on a saturated node, a start waits for the previous one only this long. A rescale's first phase allows 30 s.
MAX_START_INTERVAL_S = 0.25
_POLL_INTERVAL_S = 0.01


class StartPacer:
    """A start takes as much CPU time as 30 s of a small job, and a node can receive hundreds at once."""

    def __init__(self, is_busy: Callable[[], bool], max_start_count: int = 1) -> None:
        self._is_busy = is_busy
        self._lock = asyncio.Lock()
        self._previous_starts = deque[asyncio.Event](maxlen=max_start_count)

    async def wait_for_turn(self, start_finished: asyncio.Event, is_cancelled: Callable[[], bool]) -> None:
        """Return when the caller may start its worker. It sets start_finished once that has loaded its job."""
        async with self._lock:
            deadline_s = time.monotonic() + MAX_START_INTERVAL_S
            while time.monotonic() < deadline_s and not is_cancelled() and (self._is_at_limit() or self._is_busy()):
                await asyncio.sleep(_POLL_INTERVAL_S)
            self._previous_starts.append(start_finished)

    def _is_at_limit(self) -> bool:
        return sum(not each.is_set() for each in self._previous_starts) == self._previous_starts.maxlen
