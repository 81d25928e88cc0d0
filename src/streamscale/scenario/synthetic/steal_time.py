"""The time for which bench has stopped a node. A waiting operator waits that much longer, as a computing one does."""

import mmap
import os
import struct
import time
from collections.abc import Callable
from functools import cache
from pathlib import Path

_SECONDS = struct.Struct("d")


class StealCounter:
    """A file with one node's total steal time. bench writes it while the node is stopped."""

    def __init__(self, cluster_directory: Path, node_id: str) -> None:
        self.descriptor = os.open(cluster_directory / f"steal-time-{node_id}", os.O_RDWR | os.O_CREAT, 0o600)
        os.ftruncate(self.descriptor, _SECONDS.size)
        # Unlike a system call, reading it keeps the GIL.
        self._content = mmap.mmap(self.descriptor, _SECONDS.size)

    def close(self) -> None:
        self._content.close()
        os.close(self.descriptor)

    def read_total_s(self) -> float:
        return float(_SECONDS.unpack(self._content)[0])

    def add_time(self, duration_s: float) -> None:
        self._content[:] = _SECONDS.pack(self.read_total_s() + duration_s)

    def sleep_running(self, duration_s: float, sleep: Callable[[float], None]) -> None:
        """Sleep until the node has run for duration_s."""
        end_s = self._get_running_time_s() + duration_s
        while duration_s > 0:
            sleep(duration_s)
            duration_s = end_s - self._get_running_time_s()

    def _get_running_time_s(self) -> float:
        while True:
            total_s, now_s = self.read_total_s(), time.monotonic()
            # Otherwise the node was stopped between the two readings.
            if self.read_total_s() == total_s:
                return now_s - total_s


@cache
def open_own_counter(cluster_directory: str) -> StealCounter:
    """Return the counter of the node that this process belongs to."""
    return StealCounter(Path(cluster_directory), Path(os.environ["STREAMSCALE_PID_FILE"]).stem)
