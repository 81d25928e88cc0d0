"""Holds a prefetch to its share of the job's concurrent reads from the checkpoint store."""

import math
import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

MAX_CONCURRENCY = 16
# A store serves its connections about equally. While reads are this fast, so are the job's uploads.
FAST_READ_DURATION_S = 0.15
# Assumed for the read before the first, so that the workers of a job do not all start at once.
_INITIAL_READ_DURATION_S = 0.05
_MAX_INITIAL_IDLE_S = 2.0
_MAX_IDLE_S = 10.0
_POLL_INTERVAL_S = 0.05


class ReadLimiter:
    """Limits the mean number of running reads. The limit rises while they are fast, and never falls below share.

    share may be a fraction. A slower store makes both the reads and the pauses between them longer, so its bandwidth
    need not be known.
    """

    def __init__(self, share: float, is_enabled: Callable[[], bool]) -> None:
        self._share = self._concurrency = min(share, MAX_CONCURRENCY)
        self._is_enabled = is_enabled
        self._condition = threading.Condition()
        self._running_count = 0
        initial_idle_s = min(_MAX_INITIAL_IDLE_S, self._get_idle_s(_INITIAL_READ_DURATION_S))
        self._ready_at_s = time.monotonic() + random.Random().uniform(0, initial_idle_s)

    @contextmanager
    def acquire_permit(self) -> Iterator[None]:
        with self._condition:
            while (wait_s := self._get_wait_s()) > 0 and self._is_enabled():
                self._condition.wait(min(wait_s, _POLL_INTERVAL_S))
            self._running_count += 1
        start_s = time.monotonic()
        try:
            yield
        finally:
            self._release_permit(time.monotonic() - start_s)

    def _release_permit(self, duration_s: float) -> None:
        with self._condition:
            self._running_count -= 1
            if duration_s <= FAST_READ_DURATION_S:
                self._concurrency = min(MAX_CONCURRENCY, self._concurrency + min(1.0, self._concurrency))
            else:
                self._concurrency = max(self._share, self._concurrency * FAST_READ_DURATION_S / duration_s)
            self._ready_at_s = time.monotonic() + self._get_idle_s(duration_s)
            self._condition.notify(max(0, math.ceil(self._concurrency) - self._running_count))

    def _get_wait_s(self) -> float:
        return math.inf if self._running_count >= self._concurrency else self._ready_at_s - time.monotonic()

    def _get_idle_s(self, read_duration_s: float) -> float:
        return min(_MAX_IDLE_S, max(0.0, 1 / self._concurrency - 1) * read_duration_s)
