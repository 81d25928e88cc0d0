"""The running assignments of all jobs, as arrays over all subtasks and all workers."""

import itertools
from collections.abc import Mapping

import numpy as np

from streamscale.graph.assignment import Assignment, Slot
from streamscale.scenario.curve import Floats
from streamscale.scenario.keys import Integers
from streamscale.scenario.simulator.skew import get_key_group_weights
from streamscale.scenario.simulator.topology import Topology, build_index_array, sum_by_index


class Layout:
    """Subtasks are ordered by forward group, and workers by job. Call refresh_arrays before reading."""

    def __init__(self, topology: Topology) -> None:
        self._topology = topology
        self._job_subtasks: list[Floats] = [np.zeros((6, 0))] * len(topology.jobs)
        self._job_queues_s: list[Floats] = [np.zeros(0)] * len(topology.jobs)
        self._job_worker_nodes: list[Integers] = [np.zeros(0, np.int64)] * len(topology.jobs)
        self.job_slots: list[list[Slot]] = [[]] * len(topology.jobs)  # in the order of each job's workers
        self._node_speeds: dict[int, float] = {}  # by node index; the default is 1
        self._is_stale = True

    def set_node_speed(self, node_index: int, speed: float) -> None:
        self._node_speeds[node_index] = speed
        self._is_stale = True

    def update_slowdowns(self, node_slowdowns: Floats) -> None:
        """Set the time that each subtask takes, as a multiple of that on a node of normal speed."""
        subtask_nodes = self.worker_nodes[self.subtask_workers]
        self.subtask_slowdowns = node_slowdowns[subtask_nodes]
        for node_index, speed in self._node_speeds.items():
            self.subtask_slowdowns[subtask_nodes == node_index] /= speed

    def set_assignment(self, job_index: int, assignment: Assignment, node_indexes: Mapping[str, int]) -> None:
        job = self._topology.jobs[job_index]
        workers: dict[Slot, int] = {}
        blocks = []
        for name, weights in get_key_group_weights(job.table).items():
            slots, owners = assignment.placement[name], assignment.get_owners(name).astype(np.int64)
            group_indexes = np.full(len(slots), self._topology.group_indexes[job.name, name])
            worker_indexes = [workers.setdefault(slot, len(workers)) for slot in slots]
            record_shares = hot_key_shares = np.array(assignment.shares.get(name) or [1 / len(slots)] * len(slots))
            if not weights.is_round_robin:
                record_shares = sum_by_index(owners, weights.get_shares(0.0), len(slots))
                hot_key_shares = sum_by_index(owners, weights.get_shares(1.0), len(slots))
            state_shares = np.bincount(owners, minlength=len(slots)) / len(owners)
            shares = [record_shares, hot_key_shares, state_shares, np.zeros(len(slots))]
            blocks.append(np.array([group_indexes, worker_indexes, *shares]))
        self._job_subtasks[job_index] = np.concatenate(blocks, axis=1)
        self._job_queues_s[job_index] = np.zeros(len(workers))
        self.job_slots[job_index] = list(workers)
        self._job_worker_nodes[job_index] = build_index_array(node_indexes[slot.node_id] for slot in workers)
        self._is_stale = True

    def refresh_arrays(self) -> None:
        if not self._is_stale:
            return
        self._is_stale = False
        table = np.concatenate(self._job_subtasks, axis=1)
        groups, workers, self.record_shares, self.hot_key_shares, self.state_shares, self.borrowed_shares = table
        self.queues_s: Floats = np.concatenate(self._job_queues_s)  # by worker: admitted work that it has not done
        # borrowed_shares and queues_s change in place, and these views keep them through another job's assignment.
        self._job_subtasks = _split_like(table, self._job_subtasks)
        self._job_queues_s = _split_like(self.queues_s, self._job_queues_s)
        self.subtask_groups: Integers = groups.astype(np.int64)
        self.parallelism: Floats = np.bincount(self.subtask_groups).astype(np.float64)  # by forward group
        self._group_starts = np.searchsorted(self.subtask_groups, np.arange(len(self.parallelism)))
        self.worker_counts = worker_counts = build_index_array(map(len, self._job_worker_nodes))
        self._job_starts = np.cumsum(worker_counts) - worker_counts
        self.worker_nodes = np.concatenate(self._job_worker_nodes)
        self.worker_jobs = np.repeat(np.arange(len(worker_counts)), worker_counts)
        subtask_jobs = self._topology.group_jobs[self.subtask_groups]
        self.subtask_workers = workers.astype(np.int64) + self._job_starts[subtask_jobs]
        self.node_count = int(self.worker_nodes.max()) + 1
        self.update_slowdowns(np.ones(self.node_count))

    def sum_by_worker(self, group_values: Floats, subtask_shares: Floats | float) -> Floats:
        values = group_values[self.subtask_groups] * subtask_shares
        return sum_by_index(self.subtask_workers, values, len(self.worker_nodes))

    def get_worker_slice(self, job_index: int) -> slice:
        start = int(self._job_starts[job_index])
        return slice(start, start + len(self.job_slots[job_index]))

    def get_group_maximums(self, subtask_values: Floats) -> Floats:
        return np.maximum.reduceat(subtask_values, self._group_starts)

    def get_job_maximums(self, worker_values: Floats) -> Floats:
        return np.maximum.reduceat(worker_values, self._job_starts)

    def spread_job_maximums(self, group_values: Floats) -> Floats:
        """Return, by forward group, the highest value among its job's groups."""
        jobs = self._topology.group_jobs
        return np.maximum.reduceat(group_values, np.searchsorted(jobs, np.arange(len(self.job_slots))))[jobs]


def _split_like(joined: Floats, parts: list[Floats]) -> list[Floats]:
    ends = itertools.accumulate([part.shape[-1] for part in parts], initial=0)
    return [joined[..., start:end] for start, end in itertools.pairwise(ends)]
