"""A fluid model of every job's queues, backpressure and freshness, advanced in fixed steps."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.transfer import MAX_BUSY_FRACTION
from streamscale.scenario.curve import Floats
from streamscale.scenario.demand import ENGINE_COSTS_US
from streamscale.scenario.format import ScenarioTable
from streamscale.scenario.node_speeds import NodeSpeeds
from streamscale.scenario.simulator import constants
from streamscale.scenario.simulator.latency import LatencyModel
from streamscale.scenario.simulator.layout import Layout
from streamscale.scenario.simulator.processors import draw_slowdowns
from streamscale.scenario.simulator.shifts import ShiftModel
from streamscale.scenario.simulator.skew import get_key_group_weights
from streamscale.scenario.simulator.topology import Topology, sum_by_index
from streamscale.scenario.simulator.transfers import TransferCost
from streamscale.scenario.simulator.workload import Workload

_TINY = 1e-12


class _TransferLoad(NamedTuple):
    start_s: float
    end_s: float
    busy_fractions: Floats  # by worker of one job


class _Filling(NamedTuple):
    """The subtasks of a scale-up borrow their key groups while they download them."""

    start_s: float
    end_s: float
    added_shares: Floats  # by forward group of all jobs


class Dataflow:
    """Like the engine, it admits input end to end: a job advances at the pace of its tightest limit.

    The limits are the thread of its busiest worker, the slots of each node that it shares with other
    jobs, and the max_rate of its sinks. Arrays are by operator unless their comment says otherwise.
    """

    def __init__(
        self,
        table: ScenarioTable,
        topology: Topology,
        step_s: float,
        step_count: int,
        max_busy_fraction: float = MAX_BUSY_FRACTION,
        node_speeds: NodeSpeeds | None = None,
    ) -> None:
        self._node_speeds = node_speeds
        self._max_busy_fraction = max_busy_fraction / (1 + table.cluster.core_wait_fraction)
        self.table, self.topology, self.step_s = table, topology, step_s
        self.workload = Workload(topology, step_s)
        self.layout = Layout(topology)
        cluster, has_slow_node = table.cluster, any(each.action == "slow" for each in table.events)
        self.has_uneven_nodes = bool(node_speeds or cluster.speed_spread or has_slow_node)
        # host_pause_s was fitted without the costs of a wide job, to a run with longer epochs.
        self.has_wide_costs = bool(node_speeds or cluster.speed_spread) and not cluster.host_pause_s
        self._shifts = ShiftModel(self.layout, step_s) if self.has_uneven_nodes else None
        weights = [each for job in topology.jobs for each in get_key_group_weights(job.table).values()]
        # By forward group: the mean share of a key group, of which a lender keeps at least one.
        self._key_group_shares = np.array([1 / np.count_nonzero(each.shares) for each in weights])
        self._normal_loads = np.zeros(len(weights))  # by forward group: smoothed, at normal speed
        operator_count, job_count = len(topology.operators), len(topology.jobs)
        self.queued = np.zeros(operator_count)  # a source's backlog, or a window's unprocessed results
        self.state_bytes = self.workload.get_state_bytes(self.queued)
        # Rows: the counters of OperatorMetrics, in the order of their fields.
        self.counters = np.zeros((6, operator_count))
        self.loads = np.zeros(operator_count)  # smoothed busy seconds per second
        self.input_rates = np.zeros(operator_count)
        self.hot_key_shares = np.zeros(job_count)  # by job
        self.freshness_s = np.zeros(job_count)  # by job, in the last step
        self.paused_until_s = np.zeros(job_count)  # by job
        self.ages_s = np.zeros(job_count)  # by job: the age of the oldest unread event
        self.latency = LatencyModel(table, topology, self.layout)
        self._transfers: dict[int, _TransferLoad] = {}  # by job index
        self._fillings: dict[int, _Filling] = {}  # by job index
        self._retained = np.zeros(operator_count)  # input records whose keys are in state
        self._arrived = np.zeros((len(topology.sources), step_count + 1))  # cumulative, by source and step
        self._engine_costs_us = np.array([ENGINE_COSTS_US[spec.kind] for _, spec in topology.operators])
        rewritten_bytes = topology.map_operators(lambda job, name: job.operators[name].state_update_bytes)
        self._engine_costs_us += rewritten_bytes * constants.REWRITTEN_BYTE_COST_US
        is_stateful = [spec.is_stateful for _, spec in topology.operators]
        self._epoch_costs_s = np.where(is_stateful, constants.STATEFUL_EPOCH_COST_S, constants.STATELESS_EPOCH_COST_S)

    def pause_job(self, job_index: int, until_s: float) -> None:
        self.paused_until_s[job_index] = max(self.paused_until_s[job_index], until_s)

    def set_assignment(self, job_index: int, assignment: Assignment, node_indexes: Mapping[str, int]) -> None:
        """Start a new attempt or generation, which resets the job's counters and ends its transfer."""
        self.layout.set_assignment(job_index, assignment, node_indexes)
        self.counters[:, self.topology.operator_slices[job_index]] = 0
        self.end_transfer(job_index)

    def end_transfer(self, job_index: int) -> None:
        self._transfers.pop(job_index, None)
        self._fillings.pop(job_index, None)

    def start_filling(self, job_index: int, start_s: float, end_s: float, added_shares: list[float]) -> None:
        """Relieve each of the job's forward groups of a growing part of its added_shares, until set_assignment."""
        shares = np.zeros(len(self.topology.group_jobs))
        shares[self.topology.group_jobs == job_index] = added_shares
        self._fillings[job_index] = _Filling(start_s, end_s, shares)

    def continue_loans(self, job_index: int) -> None:
        if self._shifts:
            self._shifts.continue_loans(np.flatnonzero(self.topology.group_jobs == job_index).tolist())

    def roll_back(self, job_index: int) -> None:
        """Return the job's uncommitted events to its sources."""
        sources = self.topology.sources[self.topology.operator_jobs[self.topology.sources] == job_index]
        if self.input_rates[sources].any():
            uncommitted_s = self.latency.get_uncommitted_s(job_index, self.ages_s[job_index])
            counts = np.minimum(self.input_rates[sources] * uncommitted_s, self._retained[sources])
            self.queued[sources] += counts
            self._retained[sources] -= counts
            self.ages_s[job_index] += uncommitted_s
            self.input_rates[sources] = 0

    def start_transfer(self, job_index: int, start_s: float, cost: TransferCost) -> None:
        """Take cost.cpu_s from the job's running workers, evenly over cost.duration_s."""
        if cost.duration_s:
            cpu_s = np.array([cost.cpu_s.get(slot, 0.0) for slot in self.layout.job_slots[job_index]])
            self._transfers[job_index] = _TransferLoad(start_s, start_s + cost.duration_s, cpu_s / cost.duration_s)

    def get_busy_fractions(self, job_index: int) -> dict[Slot, float]:
        """Return each worker's load, on a scale on which it saturates at MAX_BUSY_FRACTION."""
        layout, shares = self.layout, self.get_record_shares()
        loads = layout.sum_by_worker(self.topology.sum_by_group(self.loads), shares)[layout.get_worker_slice(job_index)]
        loads *= MAX_BUSY_FRACTION / self._max_busy_fraction
        return dict(zip(layout.job_slots[job_index], loads.tolist(), strict=True))

    def update_state_bytes(self) -> None:
        self.state_bytes = self.workload.get_state_bytes(self._retained)

    def count_keys(self) -> Floats:
        """Return the keys that each operator has in state, as of the last update_state_bytes."""
        return np.asarray(self.state_bytes / np.maximum(self.workload.key_bytes, 1))

    def get_record_shares(self) -> Floats:
        """Return each subtask's share of its forward group's records."""
        shares = self._get_owned_shares()
        return np.maximum(shares + self.layout.borrowed_shares, 0.0) if self._shifts else shares

    def _get_owned_shares(self) -> Floats:
        layout = self.layout
        layout.refresh_arrays()
        shares: Floats = layout.record_shares
        if self.workload.has_hot_keys:
            hot_shares = self.hot_key_shares[self.topology.group_jobs[layout.subtask_groups]]
            shares = shares + hot_shares * (layout.hot_key_shares - shares)
        return shares

    def advance_step(self, step: int) -> tuple[Floats, float, float]:
        """Return each job's largest freshness in step, the events that arrived, and the busy slot time."""
        topology, layout, workload, step_s = self.topology, self.layout, self.workload, self.step_s
        shares = self._get_owned_shares()
        if self.table.cluster.speed_spread or self._node_speeds:
            slowdowns = np.ones(layout.node_count)
            if self.table.cluster.speed_spread:
                slowdowns = draw_slowdowns(self.table, layout.node_count, step * step_s)
            if self._node_speeds:
                speeds = self._node_speeds.compute_mean_speeds(step * step_s, (step + 1) * step_s)
                slowdowns /= np.resize(speeds, layout.node_count)
            layout.update_slowdowns(slowdowns)
        if self._shifts:
            shares = self._shift_shares(self._shifts, shares)
        shares = shares * layout.subtask_slowdowns
        slowdowns = sum_by_index(layout.subtask_groups, shares, 0)[topology.operator_groups]
        for start_s, end_s, added_shares in self._fillings.values():
            if (progress := (step * step_s - start_s) / (end_s - start_s)) >= 0:
                lent_shares = added_shares * min(constants.BORROWED_AHEAD_SHARE + progress, 1.0)
                shares = shares * (1 - lent_shares[layout.subtask_groups])
        arrivals = workload.arrivals.get_values(step)
        self.queued += arrivals
        inputs, outputs = topology.propagate_records(self.queued, workload.selectivities.get_values(step))
        parallelism = layout.parallelism[topology.operator_groups]
        costs_us = workload.costs_us.get_values(step) * parallelism**workload.cost_exponents + self._engine_costs_us
        costs_s = costs_us * 1e-6
        paused_s = np.minimum(np.maximum(self.paused_until_s - step * step_s, 0), step_s)
        running_s = step_s - paused_s
        epoch_costs_s = (self.latency.epoch_rates * running_s)[topology.operator_jobs] * self._epoch_costs_s
        if self.has_wide_costs:
            peer_counts = np.minimum(layout.parallelism - 1, constants.MAX_EXCHANGE_SUBTASK_COUNT)
            epoch_counts = (self.latency.epoch_rates * running_s)[topology.group_jobs]
            epoch_costs_s[topology.first_operators] += epoch_counts * peer_counts * constants.EXCHANGE_EPOCH_COST_S
        worker_work_s = layout.sum_by_worker(topology.sum_by_group(inputs * costs_s), shares)
        overhead_s = layout.sum_by_worker(topology.sum_by_group(epoch_costs_s), 1.0)
        self._add_transfer_times(overhead_s, step * step_s)
        fractions = self._admit_input(worker_work_s, overhead_s, running_s)
        waiting_s = self._limit_sinks(step, inputs, inputs * costs_s, running_s, fractions)

        operator_fractions = fractions[topology.operator_jobs]
        inputs *= operator_fractions
        busy_s = inputs * costs_s * slowdowns + parallelism * epoch_costs_s + waiting_s
        backpressured_s = (operator_fractions < 1) * (self.queued > 0) * parallelism * step_s
        self.counters += (
            parallelism * step_s,
            busy_s,
            backpressured_s,
            inputs,
            outputs * operator_fractions,
            arrivals,
        )
        self.queued *= 1 - operator_fractions
        self._retained += inputs
        self.input_rates = inputs / step_s
        self.loads += (busy_s / step_s - self.loads) * min(1.0, step_s / constants.GAUGE_WINDOW_S)
        if workload.has_hot_keys:
            hot_counts = topology.sum_by_job(arrivals * workload.hot_key_shares.get_values(step))
            self.hot_key_shares = hot_counts / np.maximum(topology.sum_by_job(arrivals), _TINY)

        ages_after_pause_s = self.ages_s + paused_s
        self._update_ages(step, arrivals)
        ages_s = np.maximum(self.ages_s, ages_after_pause_s * (paused_s > 0))
        worker_busy_s = worker_work_s * fractions[layout.worker_jobs] + overhead_s
        self.latency.update_latencies(worker_busy_s / step_s, self.input_rates)
        if self._shifts:
            ages_s = ages_s + self._advance_queues(worker_busy_s - overhead_s, overhead_s, running_s)
            normal_loads = topology.sum_by_group(inputs * costs_s) / step_s
            self._normal_loads += (normal_loads - self._normal_loads) * min(1.0, step_s / constants.GAUGE_WINDOW_S)
        freshness_s = self.latency.get_freshness_s(ages_s) * (layout.get_job_maximums(worker_work_s) > 0)
        if len(topology.windows):
            freshness_s += self._close_windows(step, costs_s, shares)
        self.freshness_s = freshness_s
        return freshness_s, float(arrivals.sum()), float(busy_s.sum())

    def _shift_shares(self, shifts: ShiftModel, shares: Floats) -> Floats:
        """Return each subtask's share of its group's work at normal speed, with the step's loans and their cost."""
        layout, topology = self.layout, self.topology
        hot_shares = layout.hot_key_shares * self.hot_key_shares[topology.group_jobs[layout.subtask_groups]]
        min_shares = np.maximum(hot_shares, self._key_group_shares[layout.subtask_groups])
        loans = shifts.advance_loans(shares, min_shares, self._normal_loads, self.ages_s[topology.group_jobs])
        return np.maximum(shares + loans + (constants.BORROWED_COST_RATIO - 1) * np.maximum(loans, 0.0), 0.0)

    def _advance_queues(self, worker_work_s: Floats, overhead_s: Floats, running_s: Floats) -> Floats:
        """Return, by job, the time that an epoch spends in the queues of slow workers."""
        layout = self.layout
        # A worker does only the fixed costs that it has time for.
        capacities_s = running_s[layout.worker_jobs] * self._max_busy_fraction
        layout.queues_s += worker_work_s - np.maximum(capacities_s - overhead_s, 0.0)
        np.maximum(layout.queues_s, 0.0, out=layout.queues_s)
        return self.latency.sum_over_stages(self._get_group_queues_s())

    def _get_group_queues_s(self) -> Floats:
        return self.layout.get_group_maximums(self.layout.queues_s[self.layout.subtask_workers])

    def _add_transfer_times(self, worker_times_s: Floats, now_s: float) -> None:
        for job_index, (start_s, end_s, busy_fractions) in list(self._transfers.items()):
            overlap_s = max(0.0, min(end_s, now_s + self.step_s) - max(start_s, now_s))
            worker_times_s[self.layout.get_worker_slice(job_index)] += busy_fractions * overlap_s
            if end_s <= now_s + self.step_s:
                del self._transfers[job_index]

    def _admit_input(self, work_s: Floats, overhead_s: Floats, running_s: Floats) -> Floats:
        """Return the fraction of its queued records that each job can process. work_s and overhead_s are by worker."""
        layout = self.layout
        available_s = running_s[layout.worker_jobs] * self._max_busy_fraction - overhead_s
        if self._shifts:
            limits_s = np.zeros(len(work_s))
            limits_s[layout.subtask_workers] = self.latency.divide_window(self._get_group_queues_s())[
                layout.subtask_groups
            ]
            available_s += (limits_s - layout.queues_s) * (running_s[layout.worker_jobs] > 0)
        available_s = np.maximum(available_s, _TINY)
        fractions = 1 / np.maximum(1, layout.get_job_maximums(work_s / available_s))
        if self.table.cluster.host_pause_s:
            window_work_s = self.latency.compute_window_busy_fractions() * running_s * layout.worker_counts
            fractions = np.minimum(fractions, window_work_s / (sum_by_index(layout.worker_jobs, work_s, 0) + _TINY))
        node_work_s = sum_by_index(layout.worker_nodes, work_s * fractions[layout.worker_jobs], 0)
        node_capacity_s = self.table.cluster.slots_per_node * self.step_s
        # Epochs grow longer before their fixed cost takes most of a node.
        node_overhead_s = np.minimum(sum_by_index(layout.worker_nodes, overhead_s, 0), node_capacity_s / 2)
        overloads = node_work_s / (node_capacity_s - node_overhead_s)
        if self._shifts:  # workers that each have a slot are limited only by their queues
            overloads *= np.bincount(layout.worker_nodes) > self.table.cluster.slots_per_node
        if overloads.max() > 1:
            fractions /= np.maximum(1, layout.get_job_maximums(overloads[layout.worker_nodes]))
        return np.asarray(fractions)

    def _limit_sinks(
        self, step: int, inputs: Floats, work_s: Floats, running_s: Floats, fractions: Floats
    ) -> Floats | float:
        """Lower fractions to what the sinks' max_rate allows. Return the sinks' waiting, which counts as busy."""
        topology = self.topology
        required_s = inputs[topology.sinks] / np.maximum(
            self.workload.max_rates.get_values(step)[topology.sinks], _TINY
        )
        if not required_s.any():
            return 0.0
        jobs, groups = topology.operator_jobs[topology.sinks], topology.operator_groups[topology.sinks]
        limits = running_s[jobs] / np.maximum(required_s, _TINY)
        np.minimum.at(fractions, jobs, limits)
        capacities_s = self.layout.parallelism[groups] * running_s[jobs] * self._max_busy_fraction
        idle_s = np.maximum(0, capacities_s - topology.sum_by_group(work_s)[groups] * fractions[jobs])
        waiting_s = np.zeros(len(inputs))
        waiting_s[topology.sinks] = idle_s * (limits <= fractions[jobs])
        return waiting_s

    def _update_ages(self, step: int, arrivals: Floats) -> None:
        sources = self.topology.sources
        self._arrived[:, step + 1] = self._arrived[:, step] + arrivals[sources]
        self.ages_s = np.zeros(len(self.ages_s))
        for position in np.flatnonzero(self.queued[sources] >= 0.5).tolist():
            totals = self._arrived[position, : step + 2]
            read_count = max(0.0, totals[-1] - self.queued[sources[position]]) + 0.25
            index = int(totals.searchsorted(read_count))
            arrival_step = index - (totals[index] - read_count) / (totals[index] - totals[index - 1])
            job_index = self.topology.operator_jobs[sources[position]]
            self.ages_s[job_index] = max(self.ages_s[job_index], (step + 1 - arrival_step) * self.step_s)

    def _close_windows(self, step: int, costs_s: Floats, shares: Floats) -> Floats | float:
        """Queue the results of the windows that end in step. Return the delay that they cause within one step."""
        topology, windows = self.topology, self.topology.windows
        lengths_s = self.workload.window_lengths_s
        close_counts = np.zeros(len(self.queued))
        close_counts[windows] = (step + 1) * self.step_s // lengths_s - step * self.step_s // lengths_s
        if not close_counts.any():
            return 0.0
        results = self.workload.count_keys(self._retained / np.maximum(close_counts, 1)) * (close_counts > 0)
        self.queued += results * close_counts
        self._retained[close_counts > 0] = 0
        inputs, _ = topology.propagate_records(results, self.workload.selectivities.get_values(step))
        bursts_s = self.layout.sum_by_worker(topology.sum_by_group(inputs * costs_s), shares)
        return np.minimum(self.layout.get_job_maximums(bursts_s), self.step_s)
