"""Hedged requests: the slowest request of a checkpoint or a restore sets its duration, so a slow one is sent twice."""

import statistics
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, as_completed, wait
from typing import TypeVar

Result = TypeVar("Result")

MIN_HEDGE_DELAY_S = 0.1
_INITIAL_UNIT_LATENCY_S = 0.07
_MEDIAN_MULTIPLE = 3.5
# Each request earns this fraction of its units for repeats, so an overloaded store gets at most that much more load.
_HEDGES_PER_REQUEST = 0.05
# In units. Every process starts with it, so it must not cover a large transfer.
_MAX_HEDGE_BUDGET = 2.5
# Beyond the budget, the delay is this many times longer for each unit of the request.
_BACKOFF_MULTIPLE = 8
# A request is modelled as one latency unit, and one more for each _UNIT_BYTES.
_UNIT_BYTES = 2 << 20


class RequestHedger:
    """Repeats an idempotent request that takes several times the recent median for its size."""

    def __init__(self) -> None:
        self._unit_latencies_s = deque([_INITIAL_UNIT_LATENCY_S], maxlen=15)
        self._hedge_budget = _MAX_HEDGE_BUDGET
        self._lock = threading.Lock()
        self._executor = ThreadPoolExecutor(256, thread_name_prefix="store-request")

    def run_request(self, request: Callable[[], Result], size_bytes: int) -> Result:
        unit_count, start_s = 1 + size_bytes / _UNIT_BYTES, time.monotonic()
        requests = [self._executor.submit(request)]
        while len(requests) == 1 and not wait(requests, MIN_HEDGE_DELAY_S / 2).done:
            if self._acquire_hedge(time.monotonic() - start_s, unit_count):
                requests.append(self._executor.submit(request))
        try:
            result = next((each for each in as_completed(requests) if not each.exception()), requests[0]).result()
        finally:
            # An error's traceback refers to this frame. That cycle would retain the request's content.
            requests.clear()
        with self._lock:
            self._hedge_budget = min(_MAX_HEDGE_BUDGET, self._hedge_budget + _HEDGES_PER_REQUEST * unit_count)
            self._unit_latencies_s.append((time.monotonic() - start_s) / unit_count)
        return result

    def _acquire_hedge(self, elapsed_s: float, unit_count: float) -> bool:
        with self._lock:
            expected_s = statistics.median_high(self._unit_latencies_s) * unit_count
            delay_s = max(MIN_HEDGE_DELAY_S, _MEDIAN_MULTIPLE * expected_s)
            if elapsed_s < delay_s * (1 if self._hedge_budget >= unit_count else _BACKOFF_MULTIPLE * unit_count):
                return False
            self._hedge_budget = max(0.0, self._hedge_budget - unit_count)
            return True
