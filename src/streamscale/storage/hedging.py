"""Hedged requests: the slowest request of a checkpoint or a restore sets its duration, so a slow one is sent again."""

import statistics
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from contextlib import contextmanager
from contextvars import ContextVar
from typing import TypeVar

Result = TypeVar("Result")

MIN_HEDGE_DELAY_S = 0.1
HANG_TIMEOUT_S = 15.0
_INITIAL_UNIT_LATENCY_S = 0.07
# The second applies while repeats keep overtaking their requests, as during a brownout of the store.
_MEDIAN_MULTIPLE, _WINNING_MEDIAN_MULTIPLE = 3.5, 2.0
_MAX_COPY_COUNT = 4
# Each request earns this fraction of its units for repeats, so an overloaded store gets at most that much more load.
_HEDGES_PER_REQUEST = 0.05
# A repeat that overtakes its request shows that the delay is no queue. It earns this multiple of its units.
_HEDGES_PER_WIN = 2.5
# In units. Every process starts with the first, so that must not cover a large transfer. Only wins raise it further.
_INITIAL_HEDGE_BUDGET, _MAX_HEDGE_BUDGET = 2.5, 16.0
# Beyond the budget, the delay is this many times longer for each unit of the request.
_BACKOFF_MULTIPLE = 8
# A request is modelled as one latency unit, and one more for each _UNIT_BYTES.
_UNIT_BYTES = 2 << 20

_is_hedging_allowed = ContextVar("is_hedging_allowed", default=True)


@contextmanager
def allow_hedging(is_allowed: bool) -> Iterator[None]:
    """Unless is_allowed, a request of this thread is repeated only after HANG_TIMEOUT_S."""
    token = _is_hedging_allowed.set(is_allowed)
    try:
        yield
    finally:
        _is_hedging_allowed.reset(token)


class RequestHedger:
    """Repeats an idempotent request that takes several times the recent median for its size."""

    def __init__(self) -> None:
        self._unit_latencies_s = deque([_INITIAL_UNIT_LATENCY_S], maxlen=15)
        self._hedge_budget = _INITIAL_HEDGE_BUDGET
        self._lock = threading.Lock()
        self._executor = ThreadPoolExecutor(256, thread_name_prefix="store-request")

    def run_request(self, request: Callable[[], Result], size_bytes: int) -> Result:
        """Return the first successful result. If all copies fail, raise the error of the first."""
        unit_count, start_s = 1 + size_bytes / _UNIT_BYTES, time.monotonic()
        requests, sent_at_s = [self._executor.submit(request)], start_s
        running, successes = set(requests), list[int]()
        while running and not successes:
            completed, running = wait(running, MIN_HEDGE_DELAY_S / 2, FIRST_COMPLETED)
            successes = [index for index, each in enumerate(requests) if each in completed and not each.exception()]
            may_repeat = running and not successes and len(requests) < _MAX_COPY_COUNT
            may_repeat = may_repeat and (_is_hedging_allowed.get() or time.monotonic() > sent_at_s + HANG_TIMEOUT_S)
            if may_repeat and self._acquire_hedge(time.monotonic() - sent_at_s, unit_count, len(requests) > 1):
                requests.append(self._executor.submit(request))
                running.add(requests[-1])
                sent_at_s = time.monotonic()
        try:
            result = requests[min(successes, default=0)].result()
            has_hedge_won = min(successes) > 0 and not requests[0].done()
        finally:
            # An error's traceback refers to this frame. That cycle would retain the request's content.
            del requests, running, completed
        with self._lock:
            earned = min(_HEDGES_PER_REQUEST * unit_count, max(0.0, _INITIAL_HEDGE_BUDGET - self._hedge_budget))
            earned += _HEDGES_PER_WIN * unit_count * has_hedge_won
            self._hedge_budget = min(_MAX_HEDGE_BUDGET, self._hedge_budget + earned)
            self._unit_latencies_s.append((time.monotonic() - start_s) / unit_count)
        return result

    def _acquire_hedge(self, elapsed_s: float, unit_count: float, needs_budget: bool = False) -> bool:
        with self._lock:
            expected_s = statistics.median_high(self._unit_latencies_s) * unit_count
            is_winning = self._hedge_budget > _INITIAL_HEDGE_BUDGET
            delay_s = max(
                MIN_HEDGE_DELAY_S, expected_s * (_WINNING_MEDIAN_MULTIPLE if is_winning else _MEDIAN_MULTIPLE)
            )
            has_budget = self._hedge_budget >= unit_count
            if elapsed_s < delay_s * (1 if has_budget else _BACKOFF_MULTIPLE * unit_count) or needs_budget > has_budget:
                return False
            self._hedge_budget = max(0.0, self._hedge_budget - unit_count)
            return True
