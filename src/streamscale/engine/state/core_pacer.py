"""Limits downloads to the CPU time that the worker's records leave unused. See journal/large-state.md."""

import threading
import time
from pathlib import Path

# Compaction waits for a restore's download, so that must end. This rate is also above the one from which the
# coordinator computes the deadline of a prefetch round.
MIN_BYTES_PER_S = 4e6
_MAX_EXCESS_WAIT_S = 2.0
# A download costs less CPU time than this, so any further wait has another cause.
_MAX_WAIT_S_PER_BYTE = 50e-9
# A thread waits for this fraction of its time even if it has a core of its own.
_IGNORED_WAIT_FRACTION = 0.02


class CorePacer:
    """An integral controller whose pauses grow while the thread that created it waits for a core longer than it sleeps.

    A thread that has idle time or a core of its own causes no pause, and neither does a kernel without schedstat.
    """

    def __init__(self) -> None:
        self._schedstat_path = Path(f"/proc/self/task/{threading.get_native_id()}/schedstat")
        self._balance_s = self._excess_wait_s = 0.0
        self._lock = threading.Lock()

    def lower_rate(self) -> None:
        """Continue at MIN_BYTES_PER_S until the thread has had idle time."""
        self.compute_pause_s(0, 0.0)
        self._excess_wait_s = _MAX_EXCESS_WAIT_S

    def compute_pause_s(self, size_bytes: int, copy_cpu_s: float) -> float:
        """Return the pause that must follow a download of size_bytes, for which its thread used copy_cpu_s."""
        if not self._schedstat_path.exists():
            return 0.0
        with self._lock:
            cpu_s, wait_s = (int(field) * 1e-9 for field in self._schedstat_path.read_bytes().split()[:2])
            now_s, previous_balance_s = time.monotonic(), self._balance_s
            sleep_s = now_s - cpu_s - wait_s
            self._balance_s = wait_s - sleep_s - _IGNORED_WAIT_FRACTION * now_s
            # The kernel counts the wait for the GIL, which the download held, as sleep.
            change_s = min(self._balance_s - previous_balance_s + copy_cpu_s, size_bytes * _MAX_WAIT_S_PER_BYTE)
            self._excess_wait_s = min(max(self._excess_wait_s + change_s, 0.0), _MAX_EXCESS_WAIT_S)
            return self._excess_wait_s / _MAX_EXCESS_WAIT_S * size_bytes / MIN_BYTES_PER_S
