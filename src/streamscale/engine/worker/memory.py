"""The memory that a worker's epochs may use, and the memory that a process does use."""

import mmap
from contextlib import suppress
from typing import NamedTuple

_MAX_STATE_PART_BYTES = 8 << 20


class MemoryBudget(NamedTuple):
    """Shares of one slot's memory. Several epochs are in flight, and encoding copies their records."""

    slot_bytes: int

    @property
    def epoch_bytes(self) -> int:
        """The target for one operator's records in an epoch, and for the output that waits for a checkpoint."""
        return self.slot_bytes // 32

    @property
    def max_growth_bytes(self) -> int:
        return self.slot_bytes // 4

    @property
    def state_part_bytes(self) -> int:
        """The stored values that are decoded at a time. As Python objects they can be ten times as large."""
        return min(_MAX_STATE_PART_BYTES, self.epoch_bytes // 4)


def read_anonymous_bytes(pid: int | str) -> int:
    """Return the resident memory that the kernel cannot reclaim, or 0 if the process has exited."""
    with suppress(OSError), open(f"/proc/{pid}/statm", "rb", buffering=0) as file:
        _, resident_pages, file_pages, *_ = file.read(256).split()
        return (int(resident_pages) - int(file_pages)) * mmap.PAGESIZE
    return 0
