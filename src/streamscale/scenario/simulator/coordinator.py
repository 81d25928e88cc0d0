"""The simulated coordinator: starts jobs, and executes rescales and recoveries with the real balancing code."""

import math
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import partial

import msgspec
import numpy as np

from streamscale.control.actions import PlacementAction
from streamscale.graph.assignment import Assignment, Placement, Shares, Slot, get_slot_shares
from streamscale.graph.balancing import KeyGroupStats, build_assignment, build_recovery_assignment
from streamscale.graph.fitting import DISK_FILL_LIMIT
from streamscale.graph.transfer import MAX_PEER_COPY_BYTES, MIN_INTERIM_BYTES
from streamscale.scenario.curve import Floats
from streamscale.scenario.demand import KEY_OVERHEAD_BYTES
from streamscale.scenario.format import ScenarioTable
from streamscale.scenario.measurements import RescaleMeasurement
from streamscale.scenario.model import ScenarioJob
from streamscale.scenario.seeds import derive_seed
from streamscale.scenario.simulator import constants
from streamscale.scenario.simulator.clock import VirtualClock
from streamscale.scenario.simulator.dataflow import Dataflow
from streamscale.scenario.simulator.nodes import NodePool
from streamscale.scenario.simulator.skew import get_key_group_weights
from streamscale.scenario.simulator.topology import sum_by_index
from streamscale.scenario.simulator.transfers import StateTransfer, TransferCost, estimate_cost, sum_by_node
from streamscale.scheduler.demand import (
    WORKER_MEMORY_BYTES,
    GroupDemand,
    NodeCapacity,
    NodeResources,
    WeightedPlacement,
)
from streamscale.scheduler.ledger import SLOW_NODE_SPEED
from streamscale.scheduler.recovery import find_state_overflow, place_lost_subtasks

RECOVERY_RETRY_S = 1.0


@dataclass(eq=False)
class Rescale:
    assignment: Assignment
    loaded_bytes: dict[str, float]  # by node ID
    measurement: RescaleMeasurement
    interim_s: float = math.inf  # from then on, its added subtasks carry load


@dataclass(eq=False)
class RunningJob:
    index: int
    spec: ScenarioJob
    assignment: Assignment  # the committed one
    attempt: int = 1
    last_generation: int = 1
    rescale: Rescale | None = None
    is_running: bool = True
    last_rescale_cost: tuple[float, float] | None = None  # (duration_s, pause_s), until the controller has read it

    def get_node_ids(self) -> set[str]:
        assignments = [self.assignment, *([self.rescale.assignment] if self.rescale else [])]
        return {slot.node_id for assignment in assignments for slot in assignment.get_slots()}

    def get_operator_parallelism(self) -> dict[str, int]:
        return {name: len(self.assignment.placement[group]) for name, group in self.spec.graph.group_names.items()}


def _estimate_deploy_s(previous: Assignment, target: Assignment) -> float:
    slots = set(target.get_slots())
    start_counts = Counter(slot.node_id for slot in slots.difference(previous.get_slots()))
    return len(slots) * constants.DEPLOY_S_PER_WORKER + max(start_counts.values(), default=0) * constants.WORKER_START_S


def _sum_added_share(previous: Assignment, target: Assignment, group: str) -> float:
    """Return the share of the subtasks that target adds on workers of their own."""
    shares, running_slots = (
        get_slot_shares(target.placement[group], target.shares.get(group)),
        set(previous.get_slots()),
    )
    added_fraction = 1 - len(set(previous.placement[group])) / len(shares)
    return min(sum([share for slot, share in shares.items() if slot not in running_slots]), max(added_fraction, 0.0))


class Coordinator:
    def __init__(
        self,
        table: ScenarioTable,
        capacity: NodeCapacity,
        restarts_to_rescale: bool,
        dataflow: Dataflow,
        nodes: NodePool,
        clock: VirtualClock,
    ) -> None:
        self._capacity, self._restarts_to_rescale = capacity, restarts_to_rescale
        self._dataflow, self._nodes, self._clock = dataflow, nodes, clock
        self._interval_s = table.checkpoint_interval_s
        self._cluster = table.cluster
        self._random = np.random.default_rng(derive_seed(table.seed, "key groups"))
        self.jobs: dict[str, RunningJob] = {}
        self.changed_jobs: set[str] = set()  # those whose record the controller has not read yet
        self.rescales: list[RescaleMeasurement] = []
        self.rescales_in_flight: dict[str, Rescale] = {}

    def start_job(self, name: str, placement: Placement, shares: Shares) -> None:
        index = self._dataflow.topology.job_indexes[name]
        spec = self._dataflow.topology.jobs[index]
        self.jobs[name] = job = RunningJob(
            index, spec, build_assignment(1, placement, spec.table.key_groups, shares=shares)
        )
        self._deploy_assignment(job, job.assignment)

    def begin_rescale(self, action: PlacementAction) -> None:
        """Start a rescale, unless an admission check refuses it."""
        name, job, now_s = action.job, self.jobs[action.job], self._clock.now_s
        parallelism = {operator: len(action.placement[group]) for operator, group in job.spec.graph.group_names.items()}
        if self._is_refused(job, action):
            self.rescales.append(
                RescaleMeasurement(name, now_s, now_s, False, parallelism, 0, 0.0, reason=action.reason)
            )
            self.changed_jobs.add(name)
            return
        job.last_generation += 1
        key_group_count, stats = job.spec.table.key_groups, self._get_key_group_stats(job)
        assignment = build_assignment(
            job.last_generation, action.placement, key_group_count, job.assignment, stats, action.shares
        )
        assignment = msgspec.structs.replace(assignment, node_speeds=action.node_speeds)
        transfer = self._build_transfer(job, None if self._restarts_to_rescale else job.assignment, assignment)
        loaded_bytes = sum_by_node(transfer.sum_by_worker(self._sum_state_bytes(job)))
        added_shares = [_sum_added_share(job.assignment, assignment, group) for group in job.spec.graph.groups]
        is_growing = all(len(action.placement[key]) >= len(slots) for key, slots in job.assignment.placement.items())
        has_interim = is_growing and any(added_shares) and not self._restarts_to_rescale
        has_interim &= max(loaded_bytes.values(), default=0) >= MIN_INTERIM_BYTES
        if self._restarts_to_rescale:
            prefetch_s, pause_s = 0.0, constants.RESTART_S + self._estimate_cost(job, transfer, {}).duration_s
        else:
            is_slow = min(action.node_speeds.values(), default=1.0) < SLOW_NODE_SPEED
            prefetch_s, pause_s = self._start_prefetch(job, transfer, not is_slow, has_interim)
        deployed_s = now_s + constants.RESERVE_S + _estimate_deploy_s(job.assignment, assignment)
        # The first checkpoint of the new generation follows the epochs in flight.
        transit_s = self._dataflow.latency.get_transit_s(job.index, float(self._dataflow.ages_s[job.index]))
        ready_s = deployed_s + prefetch_s
        if self._dataflow.has_wide_costs:  # so do the report of the state's size, and each shift
            ready_s = deployed_s + transit_s + max(prefetch_s, has_interim * constants.FILL_TRANSIT_COUNT * transit_s)
        switch_s = math.ceil(ready_s / self._interval_s) * self._interval_s
        switch_s += max(transit_s - constants.MIN_RESCALE_COMMIT_S, 0.0)
        finished_s = switch_s + pause_s + constants.MIN_RESCALE_COMMIT_S
        measurement = RescaleMeasurement(
            name, now_s, finished_s, False, parallelism, int(sum(loaded_bytes.values())), pause_s, reason=action.reason
        )
        # A restart deletes the old copies before it loads the new ones.
        job.rescale = rescale = Rescale(assignment, {} if self._restarts_to_rescale else loaded_bytes, measurement)
        self.rescales_in_flight[name] = rescale
        if has_interim:
            rescale.interim_s = deployed_s + constants.INTERIM_SWITCH_S
            self._dataflow.start_filling(job.index, rescale.interim_s, rescale.interim_s + prefetch_s, added_shares)

        def switch_owners() -> None:
            if job.rescale is rescale:
                self._dataflow.pause_job(job.index, self._clock.now_s + pause_s)
                self._dataflow.set_assignment(job.index, assignment, self._nodes.indexes)
                if not self._restarts_to_rescale:
                    self._dataflow.continue_loans(job.index)
                rescale.loaded_bytes = {}
                job.is_running = False

        def commit_rescale() -> None:
            if job.rescale is rescale:
                job.assignment, job.is_running, measurement.is_completed = assignment, True, True
                job.last_rescale_cost = (finished_s - now_s, pause_s)
                self._end_rescale(job, rescale)

        self._clock.call_at(switch_s, switch_owners)
        self._clock.call_at(finished_s, commit_rescale)

    def withdraw_rescale(self, name: str) -> None:
        """Abort the job's rescale, unless its subtasks have begun to change."""
        job, now_s = self.jobs[name], self._clock.now_s
        if job.rescale and job.is_running and now_s < job.rescale.interim_s:
            job.rescale.measurement.finished_s = now_s
            self._dataflow.end_transfer(job.index)
            self._end_rescale(job, job.rescale)

    def recover_job(self, job: RunningJob, delay_s: float) -> None:
        """Roll job back, abort its rescale, and after delay_s restart its lost subtasks on the remaining nodes."""
        now_s = self._clock.now_s
        if job.rescale:
            job.rescale.measurement.finished_s = now_s
            self._end_rescale(job, job.rescale)
        job.attempt, job.is_running = job.attempt + 1, False
        self._dataflow.roll_back(job.index)
        assignment = job.assignment
        if not job.get_node_ids() <= self._nodes.views.keys():
            target = self._place_lost_subtasks(job)
            if target is None:
                self._dataflow.pause_job(job.index, now_s + delay_s + RECOVERY_RETRY_S + self._dataflow.step_s)
                self._clock.call_at(now_s + delay_s + RECOVERY_RETRY_S, partial(self._retry_recovery, job, job.attempt))
                self.changed_jobs.add(job.spec.name)
                return
            job.last_generation += 1
            assignment = build_recovery_assignment(
                job.last_generation, target.placement, target.shares, job.assignment, self._get_key_group_stats(job)
            )
        # New owners load the rows before they start, and download the values while they run.
        transfer = self._build_transfer(job, job.assignment, assignment)
        key_counts = transfer.sum_by_worker(self._count_keys(job))
        row_bytes = {slot: count * KEY_OVERHEAD_BYTES for slot, count in key_counts.items()}
        restore_s = estimate_cost(row_bytes, key_counts, {}, self._cluster).duration_s
        worker_bytes = transfer.sum_by_worker(self._sum_state_bytes(job))
        download = estimate_cost(
            {slot: max(0.0, size_bytes - row_bytes[slot]) for slot, size_bytes in worker_bytes.items()},
            dict.fromkeys(worker_bytes, 0.0),
            self._dataflow.get_busy_fractions(job.index),
            self._cluster,
        )
        resume_s = now_s + delay_s + constants.RECOVERY_S + _estimate_deploy_s(job.assignment, assignment) + restore_s
        self._deploy_assignment(job, assignment)
        self._dataflow.pause_job(job.index, resume_s)
        self._dataflow.start_transfer(job.index, resume_s, download)
        self._clock.call_at(self._dataflow.paused_until_s[job.index], partial(self._finish_recovery, job, job.attempt))

    def measure_nodes(self) -> tuple[Floats, Floats, Floats]:
        """Return the (busy slots, memory bytes, disk bytes) in use on each node, with the copies in transit."""
        dataflow, layout, topology = self._dataflow, self._dataflow.layout, self._dataflow.topology
        record_shares = dataflow.get_record_shares()
        slots, memory_bytes, disk_bytes = (
            sum_by_index(layout.worker_nodes, worker_values, len(self._nodes.intervals))
            for worker_values in (
                layout.sum_by_worker(topology.sum_by_group(dataflow.loads), record_shares),
                np.full(len(layout.worker_nodes), float(WORKER_MEMORY_BYTES)),
                layout.sum_by_worker(topology.sum_by_group(dataflow.state_bytes), layout.state_shares),
            )
        )
        for rescale in self.rescales_in_flight.values():
            for node_id, loaded_bytes in rescale.loaded_bytes.items():
                disk_bytes[self._nodes.indexes[node_id]] += loaded_bytes
        return slots, memory_bytes, disk_bytes

    def _retry_recovery(self, job: RunningJob, attempt: int) -> None:
        if job.attempt == attempt:
            self.recover_job(job, 0.0)

    def _finish_recovery(self, job: RunningJob, attempt: int) -> None:
        if job.attempt == attempt:
            job.is_running = True
            self.changed_jobs.add(job.spec.name)

    def _end_rescale(self, job: RunningJob, rescale: Rescale) -> None:
        job.rescale = None
        del self.rescales_in_flight[job.spec.name]
        self.rescales.append(rescale.measurement)
        self.changed_jobs.add(job.spec.name)

    def _deploy_assignment(self, job: RunningJob, assignment: Assignment) -> None:
        job.assignment = assignment
        self._dataflow.set_assignment(job.index, assignment, self._nodes.indexes)
        self.changed_jobs.add(job.spec.name)

    def _sum_by_group(self, job: RunningJob, operator_values: Floats) -> dict[str, float]:
        totals: dict[str, float] = defaultdict(float)
        values = operator_values[self._dataflow.topology.operator_slices[job.index]].tolist()
        for operator, value in zip(job.spec.graph.operators, values, strict=True):
            totals[job.spec.graph.group_names[operator.name]] += value
        return totals

    def _get_key_group_stats(self, job: RunningJob) -> dict[str, KeyGroupStats]:
        key_group_count = job.spec.table.key_groups
        state_bytes = self._sum_by_group(job, self._dataflow.state_bytes)
        rates, indexes = self._dataflow.input_rates, self._dataflow.topology.operator_indexes
        return {
            name: KeyGroupStats(
                weights.estimate_shares(
                    self._dataflow.hot_key_shares[job.index],
                    rates[indexes[job.spec.name, name]] * constants.KEY_GROUP_SAMPLE_S,
                    self._random,
                ),
                np.full(key_group_count, state_bytes[name] / key_group_count),
                self._capacity.disk_bytes * DISK_FILL_LIMIT,
            )
            for name, weights in get_key_group_weights(job.spec.table).items()
        }

    def _sum_state_bytes(self, job: RunningJob) -> dict[str, int]:
        return {name: int(size) for name, size in self._sum_by_group(job, self._dataflow.state_bytes).items()}

    def _count_keys(self, job: RunningJob) -> dict[str, float]:
        return self._sum_by_group(job, self._dataflow.count_keys())

    def _build_transfer(self, job: RunningJob, previous: Assignment | None, target: Assignment) -> StateTransfer:
        return StateTransfer(previous, target, [name for name, size in self._sum_state_bytes(job).items() if size])

    def _estimate_cost(
        self, job: RunningJob, transfer: StateTransfer, busy_fractions: dict[Slot, float], from_peers: bool = False
    ) -> TransferCost:
        worker_bytes = transfer.sum_by_worker(self._sum_state_bytes(job), from_peers)
        key_counts = transfer.sum_by_worker(self._count_keys(job), from_peers)
        return estimate_cost(worker_bytes, key_counts, busy_fractions, self._cluster)

    def _start_prefetch(
        self, job: RunningJob, transfer: StateTransfer, may_copy_from_peers: bool, has_interim: bool
    ) -> tuple[float, float]:
        """Return (prefetch_s, pause_s). Each prefetch round loads what changed during the previous one."""
        dataflow = self._dataflow
        copied_bytes = max(transfer.sum_by_worker(self._sum_state_bytes(job), True).values(), default=0.0)
        from_peers = may_copy_from_peers and copied_bytes <= MAX_PEER_COPY_BYTES
        busy_fractions = dataflow.get_busy_fractions(job.index)
        if has_interim and dataflow.has_wide_costs:
            added_fraction = constants.FILL_BUSY_RATIO * statistics.median(busy_fractions.values())
            receivers = transfer.sum_by_worker(self._sum_state_bytes(job))
            busy_fractions = dict.fromkeys(receivers, added_fraction) | busy_fractions
        load_s, cpu_s = self._estimate_cost(job, transfer, busy_fractions, from_peers)
        change_rates = self._sum_by_group(job, dataflow.input_rates * dataflow.workload.update_bytes)
        node_rates = sum_by_node(transfer.sum_by_worker(change_rates))
        change_ratio = max(node_rates.values(), default=0.0) / (self._cluster.network_mb_per_s * 2**20)
        round_ratio = min(1.0, change_ratio)
        round_count = 1 / max(1 - round_ratio, 1 / constants.MAX_PREFETCH_ROUNDS)
        remaining_s = load_s * max(0.0, 1 - round_count * (1 - round_ratio))
        handover_s = min(load_s, remaining_s + change_ratio * self._interval_s)
        cost = TransferCost(round_count * load_s, {slot: round_count * each_s for slot, each_s in cpu_s.items()})
        dataflow.start_transfer(job.index, self._clock.now_s + constants.RESERVE_S, cost)
        return cost.duration_s, dataflow.latency.get_switch_pause_s(job.index) + handover_s

    def _is_refused(self, job: RunningJob, action: PlacementAction) -> bool:
        """Apply the coordinator's check of the disks."""
        current, resources = (
            WeightedPlacement(job.assignment.placement, job.assignment.shares),
            self._measure_resources(),
        )
        free_bytes = {node_id: node.free_disk_bytes for node_id, node in resources.items()}
        state_bytes = self._sum_state_bytes(job)
        return bool(
            find_state_overflow(
                current.placement, action.placement, state_bytes, free_bytes, current.shares, action.shares
            )
        )

    def _measure_resources(self) -> dict[str, NodeResources]:
        capacity = self._capacity
        slots, memory_bytes, disk_bytes = self.measure_nodes()
        ready_indexes = {
            node_id: self._nodes.indexes[node_id] for node_id, view in self._nodes.views.items() if view.is_ready
        }
        return {
            node_id: NodeResources(
                capacity.slot_count,
                capacity.slot_count - float(slots[index]),
                capacity.memory_bytes - int(memory_bytes[index]),
                capacity.disk_bytes - int(disk_bytes[index]),
            )
            for node_id, index in ready_indexes.items()
        }

    def _place_lost_subtasks(self, job: RunningJob) -> WeightedPlacement | None:
        current, resources, state_bytes = job.assignment, self._measure_resources(), self._sum_state_bytes(job)
        for node_id in resources.keys() & current.node_speeds:
            resources[node_id].speed = current.node_speeds[node_id]
        loads, stats = self._sum_by_group(job, self._dataflow.loads), self._get_key_group_stats(job)
        demand = {}
        for name, parallelism in current.get_parallelism().items():
            is_divisible = stats[name].is_divisible(loads[name], parallelism)
            demand[name] = GroupDemand(parallelism, loads[name], state_bytes[name], is_divisible)
        lost_slots = {slot for slot in current.get_slots() if slot.node_id not in resources}
        return place_lost_subtasks(WeightedPlacement(current.placement, current.shares), lost_slots, demand, resources)
