"""Takes a wide job off the few nodes that it waits for. See journal/straggler-nodes.md.

Each stage of a wide job waits for the pauses of its slowest node, whatever that node's share. So neither a shift nor
another subtask helps, and the node must leave the job.
"""

import math
import statistics
from collections.abc import Collection
from weakref import WeakKeyDictionary

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.holds import RunningMean
from streamscale.autoscaler.metrics import JobMetrics
from streamscale.control.cycle import Cycle, Move, PlacedMove
from streamscale.control.evictions import MAX_REPLACED_NODE_FRACTION
from streamscale.control.horizons import MAX_RETRY_INTERVAL_S
from streamscale.control.job import ManagedJob
from streamscale.control.partial_moves import SUFFICIENT_GAIN
from streamscale.control.straggler_placement import plan_eviction
from streamscale.scheduler.demand import resize_demand
from streamscale.scheduler.ledger import SLOW_NODE_SPEED

# A narrower job cannot spare a node, and its slow ones are replaced once their speeds have lasted.
MIN_NODE_COUNT = round(1 / MAX_REPLACED_NODE_FRACTION)
# Speeds and loads are means over this time, and count once they cover half of it.
WINDOW_S = 10.0
# An idle node cannot be measured, so one that a job has left counts as slow for this time.
QUARANTINE_S = 600.0
# A job that is less busy than this part of its saturation is held up by more than its nodes' pauses.
_MIN_SATURATION_SHARE = 0.25
# Other nodes become slow meanwhile, so an eviction is followed by this multiple of its duration without one.
_EVICTION_INTERVAL_RATIO = 2.0
# An eviction needs a node below this speed. The pauses of faster ones are about as long as those of the next slowest.
_MAX_SLOWEST_SPEED = SLOW_NODE_SPEED**2
# What a job reaches on noisy hosts. If no node can be replaced, further evictions must leave it enough for its load.
_MAX_UTILIZATION = 0.8
# Of the freshness target. An eviction takes 10 s or more, in which a job that is this far behind can become late.
_ENDANGERED_FRACTION = 0.7


class _JobState(msgspec.Struct):
    sampled_at_s: float
    late_load: RunningMean = RunningMean()  # the mean load of its busiest group, since the job has been nearly late
    evicted_at_s: float = -math.inf
    retry_at_s: float = -math.inf


class StragglerObserver:
    """A straggler is a node of a wide job whose host has lately run it below SLOW_NODE_SPEED of the job's median."""

    def __init__(self) -> None:
        self._speeds: dict[str, tuple[RunningMean, float]] = {}  # by node ID, with the time of the last sample
        self._quarantined: dict[str, tuple[float, float]] = {}  # by node ID: (speed, end time)
        self._jobs = WeakKeyDictionary[ManagedJob, _JobState]()

    def add_sample(self, job: ManagedJob, metrics: JobMetrics, now_s: float) -> bool:
        """Return whether the job runs on a straggler. Call it after job.work has taken the sample."""
        host_speeds = {work.slot.node_id: work.host_speed for work in metrics.work}
        if len(host_speeds) < MIN_NODE_COUNT:
            self._jobs.pop(job, None)
            return False
        median_speed = statistics.median(host_speeds.values())
        for node_id, speed in host_speeds.items():
            mean, sampled_at_s = self._speeds.get(node_id, (RunningMean(), now_s - 1))
            self._speeds[node_id] = _add_value(mean, speed / median_speed, now_s - sampled_at_s), now_s
        state = self._jobs.setdefault(job, _JobState(now_s))
        is_endangered = metrics.freshness_s > _ENDANGERED_FRACTION * job.view.settings.freshness_target_s
        if not (is_endangered or job.autoscaler.is_late()):
            state.late_load, state.sampled_at_s = RunningMean(), now_s
        elif (load := job.work.compute_max_group_load()) is not None:
            state.late_load = _add_value(state.late_load, load, now_s - state.sampled_at_s)
            state.sampled_at_s = now_s
        return any(self._speeds[key][0].value < SLOW_NODE_SPEED for key in host_speeds)

    def update_speeds(self, now_s: float) -> dict[str, float]:
        """Forget old samples, and return the speed of each straggler."""
        self._speeds = {key: each for key, each in self._speeds.items() if now_s - each[1] < 2 * WINDOW_S}
        self._quarantined = {key: each for key, each in self._quarantined.items() if now_s < each[1]}
        measured = {
            key: round(mean.value, 2)
            for key, (mean, _) in self._speeds.items()
            if mean.value < SLOW_NODE_SPEED and mean.duration_s >= WINDOW_S / 4
        }
        return measured | {key: speed for key, (speed, _) in self._quarantined.items()}

    def list_quarantined_nodes(self) -> Collection[str]:
        return self._quarantined.keys()

    def evict_nodes(self, cycle: Cycle) -> set[str]:
        """Plan the moves that are due. Return the jobs that await the evidence for one, which another would delay."""
        waiting_jobs = set()
        for job, state in list(self._jobs.items()):
            if job.view.pending_placement and job.moved_at_s == state.evicted_at_s:
                state.retry_at_s = cycle.now_s + _EVICTION_INTERVAL_RATIO * (cycle.now_s - state.evicted_at_s)
            if cycle.now_s < state.retry_at_s or cycle.jobs.get(job.view.name) is not job or not _may_move(cycle, job):
                continue
            if not _has_idle_capacity(job, state.late_load):
                continue
            if not (node_ids := _select_stragglers(cycle, job, cycle.now_s - state.evicted_at_s < QUARANTINE_S)):
                continue
            if state.late_load.duration_s < WINDOW_S / 2 or cycle.postpone_search():
                waiting_jobs.add(job.view.name)
            elif left_ids := _add_eviction(cycle, job, node_ids):
                state.evicted_at_s, speeds = cycle.now_s, cycle.ledger.straggler_speeds
                state.retry_at_s = cycle.now_s + WINDOW_S
                self._quarantined |= {key: (speeds[key], cycle.now_s + QUARANTINE_S) for key in left_ids}
            else:
                state.retry_at_s = cycle.now_s + MAX_RETRY_INTERVAL_S / 2
        return waiting_jobs


def _add_value(mean: RunningMean, value: float, duration_s: float) -> RunningMean:
    """One sample is no evidence for a long gap before it."""
    return mean.add_value(value, min(max(duration_s, 0.0), WINDOW_S / 4), WINDOW_S)


def _may_move(cycle: Cycle, job: ManagedJob) -> bool:
    is_free = job.can_rescale(cycle.now_s) and job.view.name not in cycle.accepted and not job.view.manual_parallelism
    return is_free and job.is_automatic and not (job.lacks_metrics or job.view.restarts_to_rescale)


def _has_idle_capacity(job: ManagedJob, late_load: RunningMean) -> bool:
    """Return whether the job is nearly late although every group could do more without its stragglers.

    Their own variation lowers the job's saturation, so that alone would never show idle capacity.
    """
    saturation = job.autoscaler.get_headroom().saturation
    max_load = max(_MAX_UTILIZATION, saturation / (1 + SUFFICIENT_GAIN))
    return _MIN_SATURATION_SHARE * saturation < late_load.value < max_load


def _select_stragglers(cycle: Cycle, job: ManagedJob, has_evicted: bool) -> list[str]:
    """Return the job's slowest nodes, the slowest first."""
    speeds, node_ids = cycle.ledger.straggler_speeds, job.current.layout.node_ids
    slowest_ids = sorted(speeds.keys() & node_ids, key=lambda key: (speeds[key], key))
    if not slowest_ids or speeds[slowest_ids[0]] >= _MAX_SLOWEST_SPEED:
        return []
    fraction = MAX_REPLACED_NODE_FRACTION
    if has_evicted and job.decision and not cycle.settings.can_replace_nodes:
        load_slots = sum([group.load_slots for group in job.decision.groups.values()])
        fraction = min(fraction, max(0.0, 1 - load_slots / _MAX_UTILIZATION / len(job.current.layout.worker_indexes)))
    return slowest_ids[: int(fraction * len(node_ids))]


def _add_eviction(cycle: Cycle, job: ManagedJob, node_ids: list[str]) -> list[str]:
    """Return those of node_ids that the job leaves. A scale-up that waits for nodes is planned again afterwards."""
    name, ledger = job.view.name, cycle.ledger
    if pending := cycle.pending.get(name):
        cycle.remove_last_move(name)
    target = plan_eviction(ledger, job, node_ids, SUFFICIENT_GAIN)
    if (left_ids := [key for key in node_ids if key not in target.layout.node_ids]) and cycle.is_ready(target):
        demand = {
            group: replace(each, reserved_slots=min(each.reserved_slots, each.parallelism))
            for group, each in resize_demand(job.demand, target.placement).items()
        }
        reason = f"The job waits for node {left_ids[0]}, at {ledger.straggler_speeds[left_ids[0]]:.0%} of normal speed"
        reason += f", and leaves it with {len(left_ids) - 1} more." if len(left_ids) > 1 else ", and leaves it."
        free_bytes = {key: min(0, ledger.nodes[key].free_bytes) for key in target.layout.node_ids}
        cycle.add_move(PlacedMove(Move(job, "overload", reason, demand), [target]))
        if all(ledger.nodes[key].free_bytes >= min_bytes for key, min_bytes in free_bytes.items()):
            return left_ids
        cycle.remove_last_move(name)
    if pending:
        cycle.add_move(pending, must_wait=True)
    return []
