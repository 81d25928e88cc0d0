"""One back-off for all writes of a process, so that an overloaded store gets fewer of them however many retry."""

import math
import random
import threading
import time

from streamscale.backoff import compute_backoff_s

INITIAL_INTERVAL_S = 0.125
_MAX_INTERVAL_S = 2.0
_MAX_REJECTION_COUNT = 5
_MAX_WAIT_S = 5.0
_RETRIES_PER_SUCCESS = 9
_MAX_RETRY_BUDGET = 40  # if a fifth of the writes is accepted, 1 in 7,500 needs more


class WriteThrottle:
    """Accepted writes earn a retry budget. Each rejection beyond it doubles the interval between writes.

    A store that still accepts a fifth of the writes therefore delays none for long. See journal/store-faults.md.
    """

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._retry_budget = 0  # negative while writes are delayed
        self._reason = ""  # of the latest rejection
        self._written_at_s = -math.inf

    def get_reason(self) -> str:
        """Return the store's latest rejection until it accepts writes again, or else an empty string."""
        return self._reason if time.monotonic() - self._written_at_s < _MAX_WAIT_S else ""

    def acquire_write(self) -> None:
        """Block until a write may be sent. Raise OSError after _MAX_WAIT_S, so that the caller reports the stall."""
        deadline_s, jitter = time.monotonic() + _MAX_WAIT_S, random.uniform(0.75, 1.25)
        with self._condition:
            while (now_s := time.monotonic()) < (due_s := self._written_at_s + jitter * self._get_interval_s()):
                if now_s >= deadline_s:
                    raise OSError(self._reason)
                self._condition.wait(min(due_s, deadline_s) - now_s)
            self._written_at_s = now_s

    def record_rejection(self, reason: str) -> None:
        with self._condition:
            self._retry_budget, self._reason = max(self._retry_budget - 1, -_MAX_REJECTION_COUNT), reason
            self._written_at_s = time.monotonic()

    def record_success(self) -> None:
        with self._condition:
            self._retry_budget = min(self._retry_budget + _RETRIES_PER_SUCCESS, _MAX_RETRY_BUDGET)
            if self._retry_budget >= 0:
                self._reason = ""
            self._condition.notify_all()

    def _get_interval_s(self) -> float:
        return compute_backoff_s(max(0, -self._retry_budget), INITIAL_INTERVAL_S, _MAX_INTERVAL_S)
