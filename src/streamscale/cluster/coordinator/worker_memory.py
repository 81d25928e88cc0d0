"""Decides how much memory each worker of a job reserves, from what its agents measure. No I/O."""

import math
from collections.abc import Collection

# A peak tends to recur, and a new process needs time to reach the size of its predecessor.
_PEAK_HALF_LIFE_S = 600.0
# The size at which a worker exited is forgotten once its successor has run this many times as long, and at least
# _MIN_SUCCESSOR_AGE_S. Otherwise a leak would reserve a whole node for long after it was fixed.
_SUCCESSOR_AGE_FACTOR = 2.0
_MIN_SUCCESSOR_AGE_S = 30.0
# Smaller changes are not worth a new plan. The agents' figures have a larger margin.
_MAX_GROWTH_FACTOR = 1.08
_MIN_SHRINK_FACTOR = 0.85


class WorkerMemory:
    """One per job. It outlives attempts, since a worker that was killed for its size will reach it again."""

    def __init__(self) -> None:
        self.reserved_bytes = 0  # 0 until the first measurement
        self._node_sizes: dict[str, int] = {}  # by node ID: the latest worker_memory_bytes
        self._peak_bytes = self._updated_at_s = 0.0
        self._started_at_s = math.inf  # the time of the first measurement since the latest exit
        self._peak_lifetime_s = math.inf  # counted from _started_at_s

    def add_measurement(self, node_id: str, worker_memory_bytes: int, now_s: float) -> None:
        if worker_memory_bytes:
            self._node_sizes[node_id] = worker_memory_bytes
            self._started_at_s = min(self._started_at_s, now_s)

    def record_exit(self, node_id: str, worker_memory_bytes: int, now_s: float) -> None:
        if worker_memory_bytes:
            self._node_sizes[node_id] = worker_memory_bytes
            self._peak_lifetime_s = max(_MIN_SUCCESSOR_AGE_S, _SUCCESSOR_AGE_FACTOR * (now_s - self._started_at_s))
            self._started_at_s = math.inf

    def update_reservation(self, node_ids: Collection[str], now_s: float) -> None:
        """Follow the mean of node_ids, so that one large worker does not multiply the memory of a wide job."""
        self._node_sizes = {node_id: size for node_id, size in self._node_sizes.items() if node_id in node_ids}
        if not self._node_sizes:
            return
        if now_s - self._started_at_s > self._peak_lifetime_s:
            self._peak_bytes, self._peak_lifetime_s = 0.0, math.inf
        decayed_bytes = self._peak_bytes * 0.5 ** (max(0.0, now_s - self._updated_at_s) / _PEAK_HALF_LIFE_S)
        self._peak_bytes = max(decayed_bytes, sum(self._node_sizes.values()) / len(self._node_sizes))
        self._updated_at_s = now_s
        if not _MIN_SHRINK_FACTOR * self.reserved_bytes <= self._peak_bytes <= _MAX_GROWTH_FACTOR * self.reserved_bytes:
            self.reserved_bytes = int(self._peak_bytes)
