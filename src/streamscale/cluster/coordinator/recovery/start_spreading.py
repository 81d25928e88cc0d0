"""Spreads the small jobs of a lost node over all others. No I/O. See journal/long-epochs.md.

Such a job's new worker costs far more CPU time than its records, so the node with the most free slots must not get all.
"""

from collections import Counter
from collections.abc import Mapping

from streamscale.scheduler.demand import NodeResources

MAX_SPREAD_JOB_SLOTS = 0.1
# Earlier starts are over, or show in the nodes' free slots.
_START_DURATION_S = 10.0
# Of its slots: what a new worker gets on a node without free ones.
_MIN_FREE_FRACTION = 0.05


class StartSpreader:
    """One per coordinator. Each divides its own jobs in the same proportion."""

    def __init__(self) -> None:
        self._start_counts = Counter[str]()  # by node ID
        self._latest_start_s = 0.0

    def choose_node(
        self, nodes: Mapping[str, NodeResources], memory_bytes: int, disk_bytes: int, now_s: float
    ) -> str | None:
        """Return the node with enough memory and disk space that would finish one more start soonest."""
        if abs(now_s - self._latest_start_s) > _START_DURATION_S:
            self._start_counts.clear()
        durations = {
            node_id: (self._start_counts[node_id] + 1) / max(node.free_slots, _MIN_FREE_FRACTION * node.slot_count)
            for node_id, node in nodes.items()
            if node.free_memory_bytes >= memory_bytes and node.free_disk_bytes >= disk_bytes
        }
        if (chosen_id := min(durations, key=durations.__getitem__, default=None)) is not None:
            self._start_counts[chosen_id] += 1
            self._latest_start_s = now_s
        return chosen_id
