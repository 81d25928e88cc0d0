"""The time from reading an event to its commit."""

import numpy as np

from streamscale.graph.transfer import MAX_BUSY_FRACTION
from streamscale.scenario.curve import Floats
from streamscale.scenario.format import ScenarioTable
from streamscale.scenario.simulator import constants
from streamscale.scenario.simulator.layout import Layout
from streamscale.scenario.simulator.topology import Topology, build_index_array, sum_by_index


class LatencyModel:
    """An epoch passes through the stages in turn, and each stage waits for its slowest worker. Arrays are by job."""

    def __init__(self, table: ScenarioTable, topology: Topology, layout: Layout) -> None:
        self._topology, self._layout = topology, layout
        self._interval_s, self._target_s = table.checkpoint_interval_s, table.freshness_target_s
        self._slots_per_node = table.cluster.slots_per_node
        self._host_pause_s = table.cluster.host_pause_s
        self._commit_s = constants.COMMIT_LATENCY_S + constants.COMMIT_STORE_LATENCIES * table.cluster.store_latency_s
        self.epoch_rates = np.full(len(topology.jobs), 1 / self._interval_s)
        self.max_latencies_s = np.full(len(topology.jobs), self._interval_s)  # of an event just after a checkpoint
        # One epoch's time through all stages if none queues, and the part of it in which stages send their output.
        self.pipeline_s, self._exchange_s = np.zeros((2, len(topology.jobs)))
        stages = [(index, stage) for index, job in enumerate(topology.jobs) for stage in self._list_stages(index)]
        self._stage_order = build_index_array(sorted(range(len(stages)), key=stages.__getitem__))
        unique_stages, self._stage_starts = np.unique(sorted(stages), axis=0, return_index=True)
        self._group_stages = np.unique(stages, axis=0, return_inverse=True)[1].ravel()
        self._stage_jobs = unique_stages[:, 0]
        self._handover_s = constants.SWITCH_PAUSE_S_PER_STAGE * table.cluster.transfer_cpu_factor
        self._stage_counts = np.bincount(self._stage_jobs)

    def get_switch_pause_s(self, job_index: int) -> float:
        """Return the pause of a rescale without state. Each stage hands over, and connects to its new receivers."""
        return float(self._stage_counts[job_index] * self._handover_s + self._exchange_s[job_index])

    def get_queued_s(self, job_index: int, age_s: float) -> float:
        """Return the part of a backlog of age_s that the sources have read, and that waits between the stages."""
        window_s = self._stage_counts[job_index] * constants.BACKLOG_EPOCHS_PER_STAGE * constants.MIN_EPOCH_S
        return min(age_s, max(float(window_s - self.pipeline_s[job_index]), 0.0))

    def get_transit_s(self, job_index: int, age_s: float) -> float:
        """Return the time from the start of a checkpoint to its commit, with a backlog of age_s."""
        return float(self.pipeline_s[job_index]) + self.get_queued_s(job_index, age_s) + self._commit_s

    def get_uncommitted_s(self, job_index: int, age_s: float) -> float:
        """Return the mean work that a rollback discards. Queued epochs have passed half of the stages."""
        return self.get_transit_s(job_index, 0.0) + (self._interval_s + self.get_queued_s(job_index, age_s)) / 2

    def get_freshness_s(self, ages_s: Floats) -> Floats:
        """Return the age of the output just before a commit. ages_s are those of the oldest unread events."""
        freshness_s: Floats = ages_s + self.max_latencies_s
        if ages_s.any():
            shortened_s = freshness_s - (1 - constants.MIN_INTERVAL_FRACTION) * self._interval_s * (ages_s > 0)
            is_shortened = (shortened_s <= self._target_s) & (freshness_s > self._target_s)
            freshness_s[is_shortened] = shortened_s[is_shortened]
        return freshness_s

    def update_latencies(self, worker_loads: Floats, input_rates: Floats) -> None:
        """worker_loads are busy fractions, and input_rates are records per second by operator."""
        topology, layout, interval_s = self._topology, self._layout, self._interval_s
        record_counts = (
            input_rates[topology.first_operators] / layout.parallelism / self.epoch_rates[topology.group_jobs]
        )
        # The expected maximum of a Poisson record count over the subtasks, relative to its mean.
        skews = 1 + np.sqrt(2 * np.log(layout.parallelism) / np.maximum(record_counts, 1))
        group_loads = layout.get_group_maximums(worker_loads[layout.subtask_workers]) * skews / MAX_BUSY_FRACTION
        pipeline_loads = self.sum_over_stages(group_loads)
        self._exchange_s = self.sum_over_stages(layout.parallelism * constants.EXCHANGE_S_PER_SUBTASK)
        node_counts = layout.worker_counts / self._slots_per_node
        min_lengths_s = np.maximum(node_counts * constants.EPOCH_S_PER_NODE, constants.MIN_EPOCH_S)
        rates = np.ceil(pipeline_loads * interval_s / constants.PIPELINE_LATENCY_S) / interval_s
        self.epoch_rates = np.maximum(np.minimum(rates, 1 / min_lengths_s), 1 / min(interval_s, constants.MAX_EPOCH_S))
        self.pipeline_s = pipeline_loads / self.epoch_rates + self._exchange_s + self._sum_host_pauses_s()
        self.max_latencies_s = interval_s + self.pipeline_s + self._commit_s

    def compute_window_busy_fractions(self) -> Floats:
        """Return the mean busy fraction that the epochs in flight allow, given the time that each waits for pauses."""
        work_s = self._stage_counts * constants.MIN_EPOCH_S
        return np.asarray(constants.BACKLOG_EPOCHS_PER_STAGE * work_s / (work_s + self._sum_host_pauses_s()))

    def _sum_host_pauses_s(self) -> Floats | float:
        """Each stage waits for the pauses of its slowest node, which no shift shortens."""
        if not self._host_pause_s:
            return 0.0
        slowdowns = self._layout.get_group_maximums(self._layout.subtask_slowdowns)
        return self._host_pause_s * self.sum_over_stages(np.maximum(slowdowns - 1, 0.0))

    def divide_window(self, group_queues_s: Floats) -> Floats:
        """Return the longest queue that each forward group can have. The stages share their job's epochs in flight."""
        weights = np.maximum.reduceat(group_queues_s[self._stage_order], self._stage_starts) + constants.MIN_EPOCH_S
        means = sum_by_index(self._stage_jobs, weights, 0) / self._stage_counts
        stage_limits_s = constants.QUEUE_S_PER_STAGE * weights / means[self._stage_jobs]
        return np.asarray(stage_limits_s[self._group_stages])

    def sum_over_stages(self, group_values: Floats) -> Floats:
        """Parallel branches overlap, so a stage takes as long as its slowest forward group."""
        stage_values = np.maximum.reduceat(group_values[self._stage_order], self._stage_starts)
        return sum_by_index(self._stage_jobs, stage_values, len(self._topology.jobs))

    def _list_stages(self, job_index: int) -> list[int]:
        """Return the number of exchanges before each forward group, on the longest path from a source."""
        graph = self._topology.jobs[job_index].graph
        stages: dict[str, int] = {}
        for operator in graph.operators:
            stages[operator.name] = max(
                (stages[edge.upstream] + (edge.partitioning != "forward") for edge in operator.inputs), default=0
            )
        return [stages[group.operators[-1]] for group in graph.groups.values()]
