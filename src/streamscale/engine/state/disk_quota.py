"""Detects that the state files of all workers on a node nearly fill its disk. See journal/disk-quota.md."""

from pathlib import Path

from streamscale.storage.disk_usage import measure_disk_bytes

# The rest is the margin for writes between two measurements, and for the copy that reclaims a file.
_USABLE_DISK_FRACTION = 0.92
_MAX_UNMEASURED_FRACTION = 0.01


class DiskQuota:
    """One per worker. directory holds the files of every worker on the node, so they need no shared counter."""

    def __init__(self, directory: Path, disk_bytes: int) -> None:
        self.is_exceeded = False
        self.free_ratio = 0.0  # free bytes per used byte
        self.max_unmeasured_bytes = max(1, int(_MAX_UNMEASURED_FRACTION * disk_bytes))
        self._directory = directory
        self._limit_bytes = int(_USABLE_DISK_FRACTION * disk_bytes)
        self._credit_bytes = 0

    def record_write(self, size_bytes: int) -> None:
        """Count a write that is about to start. Measurements become more frequent as the disk fills."""
        self._credit_bytes -= size_bytes
        if self._credit_bytes < 0:
            self.measure_usage()

    def measure_usage(self) -> None:
        used_bytes = measure_disk_bytes(self._directory)
        free_bytes = self._limit_bytes - used_bytes
        self.is_exceeded, self.free_ratio = free_bytes < 0, free_bytes / max(used_bytes, 1)
        self._credit_bytes = min(free_bytes // 8, self.max_unmeasured_bytes)
