"""One job and the slots that it may use, as arrays that are indexed by forward group, worker, node or subtask."""

from collections.abc import Collection, Mapping

import numpy as np
from numpy.typing import NDArray

from streamscale.graph.assignment import Slot, get_slot_shares
from streamscale.scheduler.demand import JobDemand, NodeResources, WeightedPlacement, get_worker_memory_bytes
from streamscale.scheduler.layout import Floats, Indexes
from streamscale.scheduler.shares import Subtasks, WorkerTable

Mask = NDArray[np.bool_]

SMALL_STATE_BYTES = 16 * 2**20  # moves in a fraction of a second


class JobModel:
    def __init__(
        self,
        current: WeightedPlacement,
        demand: JobDemand,
        nodes: Mapping[str, NodeResources],
        lost_slots: Collection[Slot],
    ) -> None:
        resources = list(nodes.values())
        slot_counts = np.array([node.slot_count for node in resources])
        self.is_recovery = bool(lost_slots)

        # By worker.
        self.slots = [Slot(node_id, index) for node_id, node in nodes.items() for index in range(node.slot_count)]
        self.nodes: Indexes = np.repeat(np.arange(len(resources)), slot_counts)
        self.speeds: Floats = np.array([node.speed for node in resources])[self.nodes]
        self.is_accepting: Mask = np.array([node.is_accepting for node in resources])[self.nodes]
        foreign_loads = np.array([max(0.0, node.slot_count - node.free_slots) for node in resources])
        self._table = WorkerTable(
            self.speeds, self.nodes, slot_counts[self.nodes].astype(np.float64), foreign_loads[self.nodes]
        )

        # By group. A recovery adds no worker for a subtask that already shares a slot.
        self.subtask_loads: Floats = np.array([group.subtask_slots for group in demand.values()])
        self.parallelism: Indexes = np.array([group.parallelism for group in demand.values()])
        self.group_loads: Floats = self.subtask_loads * self.parallelism
        self.group_bytes: Floats = np.array([group.state_bytes for group in demand.values()], np.float64)
        self.is_divisible: Mask = np.array([group.is_divisible for group in demand.values()])
        held_counts = np.array([len(set(current.placement.get(name, ()))) for name in demand])
        self.worker_counts: Indexes = held_counts if lost_slots else self.parallelism

        # By group and worker: the share of the group that the worker holds now, and its weight.
        self.held_shares: Floats = np.zeros((len(demand), len(self.slots)))
        workers = {slot: index for index, slot in enumerate(self.slots) if slot not in lost_slots}
        for group, name in enumerate(demand):
            shares = get_slot_shares(current.placement.get(name, ()), current.shares.get(name))
            held = {workers[slot]: share for slot, share in shares.items() if slot in workers}
            self.held_shares[group, list(held)] = list(held.values())
        # Shares stay in proportion, since any other change moves state.
        self.held_weights: Floats = np.where(self.is_divisible[:, None], self.held_shares * held_counts[:, None], 1.0)
        # The slots that a hot subtask takes beyond an equal share. The last column is of lost workers.
        self.hot_work: Floats = np.zeros((len(demand), len(self.slots) + 1))
        for group, (name, each) in enumerate(demand.items()):
            for slot, hot_slots in sorted(each.get_hot_slots().items(), key=lambda item: item[1]):
                if slot in current.placement.get(name, ()):
                    self.hot_work[group, workers.get(slot, -1)] = max(0.0, hot_slots - each.subtask_slots)
        self._has_hot_work = bool(self.hot_work.any())
        self.is_running: Mask = np.asarray(self.held_shares.any(axis=0))  # by worker

        # By node.
        self.free_bytes: Floats = np.array([max(0, node.free_disk_bytes) for node in resources], np.float64)
        self._max_worker_counts = np.bincount(self.nodes, self.is_running, len(resources)) + np.array(
            [max(0, node.free_memory_bytes) // get_worker_memory_bytes(demand) for node in resources]
        )
        # The load of each worker if all were equally busy.
        total_work = self.group_loads.sum() + self.hot_work.sum()
        own_fractions = (1 - self._table.foreign_loads / self._table.node_slot_counts).clip(0.0)
        self.mean_load = float(1 + (total_work - own_fractions @ self.speeds) / self.speeds.sum())

    def estimate_shares(self, subtasks: Subtasks) -> Floats:
        """Return the shares by weight alone, once the missing subtasks have been added with a weight of 1."""
        groups, _, weights = subtasks
        if self.is_recovery:
            total_weights = np.maximum(self.worker_counts, np.bincount(groups, weights, len(self.worker_counts)))
        else:
            total_weights = np.bincount(groups, weights - 1, len(self.worker_counts)) + self.worker_counts
        shares: Floats = weights / total_weights[groups]
        return shares

    def get_displaced_hot_work(self, subtasks: Subtasks) -> Floats:
        """Return each group's largest hot_work on a worker that subtasks no longer has."""
        if not self._has_hot_work:
            return np.zeros(len(self.group_loads))
        displaced = self.hot_work.copy()
        displaced[subtasks.groups, subtasks.workers] = 0.0
        return np.asarray(displaced.max(axis=1))

    def get_hot_work(self, subtasks: Subtasks) -> Floats:
        """Return hot_work by subtask. Each of a group's new workers can get a displaced large key group."""
        groups, workers, _ = subtasks
        if not self._has_hot_work:
            return np.zeros(len(groups))
        displaced = self.get_displaced_hot_work(subtasks)[groups]
        return np.where(self.held_shares[groups, workers] > 0, self.hot_work[groups, workers], displaced)

    def build_table(self, subtasks: Subtasks) -> WorkerTable:
        if not self._has_hot_work:
            return self._table
        hot_work = np.bincount(subtasks.workers, self.get_hot_work(subtasks), len(self.slots))
        return self._table._replace(hot_work=hot_work.astype(np.float64))

    def count_by_node(self, subtasks: Subtasks, group: int) -> Indexes:
        return np.bincount(self.nodes[subtasks.workers[subtasks.groups == group]], minlength=len(self.free_bytes))

    def sum_added_bytes(self, subtasks: Subtasks, shares: Floats) -> Floats:
        """Return the state that each node receives. What leaves it stays on its disk until the commit."""
        groups, workers, _ = subtasks
        added_bytes = np.maximum(shares - self.held_shares[groups, workers], 0) * self.group_bytes[groups]
        return np.bincount(self.nodes[workers], added_bytes, len(self.free_bytes)).astype(np.float64)

    def find_allowed_workers(self, subtasks: Subtasks, added_bytes: Floats, group: int, share: float) -> Mask:
        """Return which workers do not run group yet, and have the memory and the disk for share of it.

        added_bytes is the result of sum_added_bytes.
        """
        is_used = np.bincount(subtasks.workers, minlength=len(self.slots)) > 0
        has_memory = np.bincount(self.nodes, is_used, len(self.free_bytes)) < self._max_worker_counts
        free_bytes = np.maximum(self.free_bytes - added_bytes, 0)
        is_allowed: Mask = free_bytes[self.nodes] + 0.5 >= self.group_bytes[group] * (share - self.held_shares[group])
        is_allowed &= (self.is_accepting | (self.held_shares[group] > 0)) & (is_used | has_memory[self.nodes])
        is_allowed[subtasks.workers[subtasks.groups == group]] = False
        return is_allowed
