"""Separates a thread's time on a core and in the run queue from its wall-clock time."""

import os
import time
from typing import NamedTuple

_SCHEDSTAT_PATH = "/proc/thread-self/schedstat"


class ThreadTimes(NamedTuple):
    busy_s: float  # stands still while the thread waits for a core
    cpu_s: float
    core_wait_s: float


class BusyClock:
    """Measures the thread that created it. Without schedstat, as in gVisor, waiting for a core counts as busy time."""

    def __init__(self) -> None:
        self._descriptor = os.open(_SCHEDSTAT_PATH, os.O_RDONLY) if os.access(_SCHEDSTAT_PATH, os.R_OK) else None

    @property
    def measures_core_waits(self) -> bool:
        return self._descriptor is not None

    def read_times(self) -> ThreadTimes:
        wait_s = 0.0 if self._descriptor is None else int(os.pread(self._descriptor, 80, 0).split()[1]) * 1e-9
        return ThreadTimes(time.monotonic() - wait_s, time.thread_time(), wait_s)

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
