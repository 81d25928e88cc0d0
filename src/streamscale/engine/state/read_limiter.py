"""Holds a background download to its part of the job's DownloadLimit, and to what its node's link carries promptly."""

import math
import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

from streamscale.checkpoint.references import REQUEST_COST_BYTES
from streamscale.engine.state.core_pacer import CoreRateLimit
from streamscale.protocol.download_limit import MAX_CONCURRENCY, READ_BYTES, DownloadLimit
from streamscale.storage.hedging import allow_hedging

# A read that takes this much longer than the fastest is overdue: it waits in a queue, and so may the job's records.
MAX_QUEUE_DELAY_S = 0.15
MIN_WINDOW = 2
# Assumed for the read before the first, so that the workers of a job do not all start at once.
_INITIAL_READ_DURATION_S = 0.005
_MAX_INITIAL_IDLE_S = 2.0  # That assumption may be far too long, and no read has corrected it yet.
_POLL_INTERVAL_S = 0.05


class _Read(NamedTuple):
    started_at_s: float
    size: float  # in READ_BYTES
    request_count: int


class ReadLimiter:
    """Limits the mean size of the running reads to weight times the job's limit, and to a window that delays shrink.

    If one read exceeds that, it pauses in proportion to the read's duration, so the bandwidth need not be known.
    get_limit returns None while the reads must not wait. core_limit applies while the limit allows no lag.
    """

    def __init__(
        self, weight: float, get_limit: Callable[[], DownloadLimit | None], core_limit: CoreRateLimit | None = None
    ) -> None:
        self._core_limit = core_limit
        self._weight = weight
        self._get_limit = get_limit
        self._condition = threading.Condition()
        self._running: list[_Read] = []  # oldest first
        self._window = float(MAX_CONCURRENCY)
        self._min_duration_s = math.inf
        self._ended_at_s = time.monotonic()
        self._latest = self._completed = _Read(self._ended_at_s, 1.0, 0)
        self._duration_s = _INITIAL_READ_DURATION_S  # of _completed
        self._initial_idle_fraction = random.Random().random()

    @contextmanager
    def acquire_permit(self, size_bytes: float, request_count: int = 1) -> Iterator[None]:
        with self._condition:
            while (limit := self._get_limit()) and (wait_s := self._get_wait_s(limit)) > 0:
                self._condition.wait(min(wait_s, _POLL_INTERVAL_S))
            size = max(size_bytes, REQUEST_COST_BYTES) / READ_BYTES
            read = self._latest = _Read(time.monotonic(), size, request_count)
            self._running.append(read)
        try:
            with allow_hedging(limit is None or limit.allows_hedging):
                yield
        finally:
            self._release_permit(read)

    def _release_permit(self, read: _Read) -> None:
        with self._condition:
            self._running.remove(read)
            self._completed, self._ended_at_s = read, time.monotonic()
            self._duration_s = self._ended_at_s - read.started_at_s
            self._min_duration_s = min(self._min_duration_s, self._duration_s)
            if (delay_s := self._duration_s - self._min_duration_s) <= MAX_QUEUE_DELAY_S:
                self._window = min(MAX_CONCURRENCY, self._window + read.size)
            else:
                self._window = max(MIN_WINDOW, self._window * MAX_QUEUE_DELAY_S / delay_s)
            self._condition.notify(2)

    def _get_wait_s(self, limit: DownloadLimit) -> float:
        concurrency, now_s = min(self._window, self._weight * limit.concurrency), time.monotonic()
        overdue_at_s = now_s - self._min_duration_s - MAX_QUEUE_DELAY_S
        # Reads from fast hosts keep ending, so those from a slow host would otherwise fill the whole window.
        if sum([read.size for read in self._running if read.started_at_s < overdue_at_s]) >= MIN_WINDOW:
            return math.inf
        if sum([read.size for read in self._running]) >= concurrency:
            return math.inf
        idle_s = max(0.0, self._completed.size / concurrency - 1) * self._duration_s
        if self._min_duration_s == math.inf:
            idle_s = self._initial_idle_fraction * min(idle_s, _MAX_INITIAL_IDLE_S)
        spacing_s = self._latest.request_count / (self._weight * limit.request_rate)
        if self._core_limit and not limit.allows_lag and self._latest.request_count:
            spacing_s = max(spacing_s, self._latest.size * READ_BYTES / self._core_limit.update_rate())
        return max(self._ended_at_s + idle_s, self._latest.started_at_s + spacing_s) - now_s
