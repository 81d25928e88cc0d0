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


class WriteThrottle:
    """Each rejected write doubles the interval between writes, and two accepted ones halve it, down to zero."""

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._rejection_count = 0.0
        self._reason = ""  # of the latest rejection
        self._written_at_s = -math.inf

    def get_reason(self) -> str:
        """Return the store's latest rejection while it delays writes, or else an empty string."""
        is_recent = time.monotonic() - self._written_at_s < _MAX_WAIT_S
        return self._reason if self._get_interval_s() and is_recent else ""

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
            self._rejection_count, self._reason = min(self._rejection_count + 1, _MAX_REJECTION_COUNT), reason
            self._written_at_s = time.monotonic()

    def record_success(self) -> None:
        with self._condition:
            self._rejection_count = max(self._rejection_count - 0.5, 0)
            self._condition.notify_all()

    def _get_interval_s(self) -> float:
        return compute_backoff_s(int(self._rejection_count), INITIAL_INTERVAL_S, _MAX_INTERVAL_S)
