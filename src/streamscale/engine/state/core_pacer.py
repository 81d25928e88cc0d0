"""Limits downloads to the CPU time that the worker's records leave unused. See journal/transfer-pacing.md."""

import threading
import time
from pathlib import Path

from streamscale.graph.transfer import MAX_TRANSFER_FRACTION

# Compaction waits for a restore's download, so that must end. This rate is also above the one from which the
# coordinator computes the deadline of a prefetch round.
MIN_BYTES_PER_S = 4e6
# A thread waits for this fraction of its time even if it has a core of its own.
_IGNORED_WAIT_FRACTION = 0.02
# Waiting gains nothing if no idle time comes, so each such period without any adds the allowed lag once more.
_LAG_GROWTH_PERIOD_S = 10.0
# A shift relieves a worker sooner, so one that has had no idle time for this long will not get any.
_SATURATION_S = 5.0


class IdleSignal:
    """Entered by the compute thread for as long as it has nothing to run."""

    def __init__(self) -> None:
        self._is_idle = threading.Event()
        self._is_idle.set()
        self._busy_since_s = 0.0

    def __enter__(self) -> None:
        self._is_idle.set()

    def __exit__(self, *_exception: object) -> None:
        self._busy_since_s = time.monotonic()
        self._is_idle.clear()

    def get_busy_s(self) -> float:
        """Return the time since the thread was last idle."""
        return 0.0 if self._is_idle.is_set() else time.monotonic() - self._busy_since_s

    def wait_until_idle(self, timeout_s: float) -> None:
        self._is_idle.wait(timeout_s)


idle_signal = IdleSignal()  # a process has one compute thread


class CorePacer:
    """Paces one download of remaining_bytes. The compute thread creates it; one thread at a time may call it.

    A download that has made the compute thread wait for a core continues when that thread is idle. Only its last
    max_added_lag_s of CPU time do not wait: earlier, the records would take the same idle time to catch up.
    In a late job they wait too, unless the thread is saturated.
    """

    def __init__(self, remaining_bytes: int = 0, max_added_lag_s: float = 0.0) -> None:
        self._remaining_bytes, self._max_added_lag_s = remaining_bytes, max_added_lag_s
        self._schedstat_path = Path(f"/proc/self/task/{threading.get_native_id()}/schedstat")
        self._copied_bytes, self._copy_cpu_s = 0, 0.0
        self._started_at_s, self._initial_wait_s = time.monotonic(), self._read_wait_s()

    def compute_timeout_s(self, size_bytes: int, copy_cpu_s: float, allows_lag: bool = True) -> float:
        """Return how long to wait for idle_signal after a part of size_bytes, for which its thread used copy_cpu_s."""
        self._remaining_bytes -= size_bytes
        self._copied_bytes += size_bytes
        self._copy_cpu_s += copy_cpu_s
        elapsed_s = time.monotonic() - self._started_at_s
        if self._read_wait_s() - self._initial_wait_s <= _IGNORED_WAIT_FRACTION * elapsed_s:
            return 0.0
        timeout_s, busy_s = size_bytes / MIN_BYTES_PER_S, idle_signal.get_busy_s()
        if not allows_lag and busy_s < _SATURATION_S:
            return timeout_s
        allowed_s = self._max_added_lag_s * (1 + min(elapsed_s, busy_s) / _LAG_GROWTH_PERIOD_S)
        if max(0, self._remaining_bytes) * self._copy_cpu_s < allowed_s * self._copied_bytes:
            return min(timeout_s, copy_cpu_s / MAX_TRANSFER_FRACTION)
        return timeout_s

    def _read_wait_s(self) -> float:
        """Return the compute thread's total wait for a core, or 0 on a kernel without schedstat."""
        return int(self._schedstat_path.read_bytes().split()[1]) * 1e-9 if self._schedstat_path.exists() else 0.0
