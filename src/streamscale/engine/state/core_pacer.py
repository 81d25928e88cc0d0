"""Limits downloads to the CPU time that the worker's records leave unused. See journal/transfer-pacing.md."""

import math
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
# The prefetch of a late job slows down while the compute thread waits for a core for more than this of its time,
# plus this multiple of its CPU time. Idle time already paces the downloads beside a thread that mostly computes.
MAX_WAIT_FRACTION, _MAX_WAIT_PER_CPU_S = 0.12, 0.4
# Bytes per second. The lowest is above the rate from which the coordinator computes the deadline of a round.
MIN_RATE, _INITIAL_RATE, _MAX_RATE = 2.5e6, 10e6, 160e6
_SAMPLE_INTERVAL_S, _DOUBLING_TIME_S, _DECREASE_FACTOR = 0.25, 1.5, 0.6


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


class CoreWaitClock:
    """The total time for which the thread that creates it has waited for a core, or 0 on a kernel without schedstat."""

    def __init__(self) -> None:
        self._path = Path(f"/proc/self/task/{threading.get_native_id()}/schedstat")

    def read_wait_s(self, excused_per_cpu_s: float = 0.0) -> float:
        """The result omits excused_per_cpu_s for each second of the thread's CPU time."""
        cpu_ns, wait_ns = map(int, self._path.read_bytes().split()[:2]) if self._path.exists() else (0, 0)
        return (wait_ns - excused_per_cpu_s * cpu_ns) * 1e-9


class CoreRateLimit:
    """The rate at which a prefetch leaves the node's cores to the records. The compute thread creates it.

    Idle time cannot show that: workers whose functions wait are often idle while they share saturated cores.
    """

    def __init__(self) -> None:
        self._clock, self._rate = CoreWaitClock(), _INITIAL_RATE
        self._sampled_at_s, self._wait_s = time.monotonic(), self._clock.read_wait_s(_MAX_WAIT_PER_CPU_S)

    def update_rate(self) -> float:
        """Return bytes per second. One thread at a time may call it."""
        if (elapsed_s := time.monotonic() - self._sampled_at_s) >= _SAMPLE_INTERVAL_S:
            previous_s, self._wait_s = self._wait_s, self._clock.read_wait_s(_MAX_WAIT_PER_CPU_S)
            self._sampled_at_s += elapsed_s
            is_contended = self._wait_s - previous_s > MAX_WAIT_FRACTION * elapsed_s
            factor = _DECREASE_FACTOR if is_contended else 2 ** min(1.0, elapsed_s / _DOUBLING_TIME_S)
            self._rate = min(_MAX_RATE, max(MIN_RATE, self._rate * factor))
        return math.inf if idle_signal.get_busy_s() >= _SATURATION_S else self._rate


class CorePacer:
    """Paces one download of remaining_bytes. The compute thread creates it; one thread at a time may call it.

    A download that has made the compute thread wait for a core continues when that thread is idle. Only its last
    max_added_lag_s of CPU time do not wait: earlier, the records would take the same idle time to catch up.
    In a late job they wait too, unless the thread is saturated.
    """

    def __init__(self, remaining_bytes: int = 0, max_added_lag_s: float = 0.0) -> None:
        self._remaining_bytes, self._max_added_lag_s = remaining_bytes, max_added_lag_s
        self._clock = CoreWaitClock()
        self._copied_bytes, self._copy_cpu_s = 0, 0.0
        self._started_at_s, self._initial_wait_s = time.monotonic(), self._clock.read_wait_s()

    def compute_timeout_s(self, size_bytes: int, copy_cpu_s: float, allows_lag: bool = True) -> float:
        """Return how long to wait for idle_signal after a part of size_bytes, for which its thread used copy_cpu_s."""
        self._remaining_bytes -= size_bytes
        self._copied_bytes += size_bytes
        self._copy_cpu_s += copy_cpu_s
        elapsed_s = time.monotonic() - self._started_at_s
        if self._clock.read_wait_s() - self._initial_wait_s <= _IGNORED_WAIT_FRACTION * elapsed_s:
            return 0.0
        timeout_s, busy_s = size_bytes / MIN_BYTES_PER_S, idle_signal.get_busy_s()
        if not allows_lag and busy_s < _SATURATION_S:
            return timeout_s
        allowed_s = self._max_added_lag_s * (1 + min(elapsed_s, busy_s) / _LAG_GROWTH_PERIOD_S)
        if max(0, self._remaining_bytes) * self._copy_cpu_s < allowed_s * self._copied_bytes:
            return min(timeout_s, copy_cpu_s / MAX_TRANSFER_FRACTION)
        return timeout_s
