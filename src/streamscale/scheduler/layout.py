"""A placement as arrays, so that evaluating one with thousands of subtasks takes about a millisecond."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from streamscale.graph.assignment import Placement, Shares, Slot

Floats = NDArray[np.float64]
Indexes = NDArray[np.int64]


class Layout:
    """shares has a row for each forward group and a column for each worker. Subtasks on one slot count as one."""

    def __init__(self, placement: Placement, shares: Shares) -> None:
        self.names = list(placement)
        slots = [slot for group_slots in placement.values() for slot in group_slots]
        self.worker_indexes: dict[Slot, int] = {}
        workers = [self.worker_indexes.setdefault(slot, len(self.worker_indexes)) for slot in slots]
        node_indexes: dict[str, int] = {}
        nodes = [node_indexes.setdefault(slot.node_id, len(node_indexes)) for slot in self.worker_indexes]
        self.node_ids = list(node_indexes)
        self.nodes: Indexes = np.array(nodes, np.int64)  # by worker

        self.is_member = np.zeros((len(placement), len(nodes)), bool)
        self.shares: Floats = np.zeros(self.is_member.shape)
        start = 0
        for group, (name, group_slots) in enumerate(placement.items()):
            members, start = workers[start : start + len(group_slots)], start + len(group_slots)
            self.is_member[group, members] = True
            if name in shares:
                self.shares[group] = np.bincount(members, shares[name], len(nodes))
            else:
                self.shares[group, members] = 1 / max(1, len(set(members)))
        self.equal_shares: Floats = self.is_member / np.maximum(self.is_member.sum(axis=1, keepdims=True), 1)

    def get_speeds(self, speeds: Mapping[str, float]) -> Floats:
        """Return each worker's speed. speeds is by node ID, and defaults to 1."""
        return np.array([speeds.get(node_id, 1.0) for node_id in self.node_ids])[self.nodes]

    def sum_by_node(self, worker_values: Floats | None = None) -> Floats:
        """Return the sum of worker_values, or else the number of workers, for each of node_ids."""
        return np.bincount(self.nodes, worker_values, len(self.node_ids)).astype(np.float64)


class LayoutPair:
    """The shares of two placements, with columns for the workers of both. Those of current come first."""

    def __init__(self, current: Layout, target: Layout) -> None:
        indexes = dict(current.worker_indexes)
        columns = [indexes.setdefault(slot, len(indexes)) for slot in target.worker_indexes]
        self.slots, self.current_count = list(indexes), len(current.worker_indexes)
        self.names = list(dict.fromkeys([*current.names, *target.names]))
        self.before, self.after = np.zeros((2, len(self.names), len(indexes)))
        self.before[: len(current.names), : self.current_count] = current.shares
        self.target_workers: Indexes = np.array(columns, np.int64)
        rows = np.array([self.names.index(name) for name in target.names], np.int64)
        self.after[rows[:, None], self.target_workers] = target.shares
        node_indexes = {node_id: index for index, node_id in enumerate(current.node_ids)}
        nodes = [node_indexes.setdefault(slot.node_id, len(node_indexes)) for slot in self.slots[self.current_count :]]
        self.node_ids = list(node_indexes)
        self.nodes: Indexes = np.concatenate([current.nodes, np.array(nodes, np.int64)])

    def sum_by_node(self, worker_values: Floats | None = None) -> Floats:
        return np.bincount(self.nodes, worker_values, len(self.node_ids)).astype(np.float64)
