"""Moves subtasks off draining, slow and overloaded nodes, at unchanged parallelism."""

from collections.abc import Collection, Mapping

from streamscale.control.cycle import Cycle, Move, isolate_errors
from streamscale.control.job import ManagedJob
from streamscale.control.migration import MAX_REPLACED_NODE_FRACTION, MIGRATION_FILL_LIMIT, try_migration
from streamscale.graph.fitting import DISK_FILL_LIMIT, DISK_OVERLOAD_LIMIT
from streamscale.scheduler.ledger import SLOW_NODE_SPEED, LedgerNode

RELAPSE_WINDOW_S = 300.0  # a node that is slow again within this time counts as slow throughout


class SlowNodeReplacer:
    def __init__(self) -> None:
        self._slow_periods: dict[str, tuple[float, float]] = {}  # by node ID: the first and the last time

    def plan_replacements(self, cycle: Cycle, measured_speeds: Mapping[str, float]) -> None:
        ledger, settings, now_s = cycle.ledger, cycle.settings, cycle.now_s
        slow_ids = [node_id for node_id, speed in measured_speeds.items() if speed < SLOW_NODE_SPEED]
        periods = {key: period for key, period in self._slow_periods.items() if now_s - period[1] < RELAPSE_WINDOW_S}
        self._slow_periods = periods | {key: (periods.get(key, (now_s, now_s))[0], now_s) for key in slow_ids}
        timeout_s = max(settings.node_startup_s, settings.timing.slow_node_timeout_s)
        due_ids = [node_id for node_id in slow_ids if now_s - self._slow_periods[node_id][0] > timeout_s]
        max_count = max(1, int(MAX_REPLACED_NODE_FRACTION * len(ledger.nodes))) if settings.can_replace_nodes else 0
        for node_id in sorted(due_ids, key=ledger.speeds.__getitem__)[:max_count]:
            reason = f"Node {node_id} stays at {ledger.speeds[node_id]:.0%} of normal speed and is replaced."
            for job in _list_movable_jobs(cycle, ledger.nodes[node_id]):
                with isolate_errors(job.view.name, cycle.errors):
                    move = cycle.build_eviction(job, "drain", reason, node_id, 0.0)
                    if not (try_migration(cycle, job, move) or cycle.reserve_move(job, move)):
                        self._slow_periods.pop(node_id, None)  # the cluster is full; a slow node is better than none


def plan_evictions(cycle: Cycle, terminating_node_ids: Collection[str]) -> None:
    for node in list(cycle.ledger.nodes.values()):
        if node.is_cordoned:
            _drain_node(cycle, node, node.node_id in terminating_node_ids)
        elif node.total.final_slots > node.capacity.slot_count and len(node.footprints) > 1:
            _evict_excess_load(cycle, node)
        elif node.total.state_bytes > node.capacity.disk_bytes * DISK_OVERLOAD_LIMIT:
            _evict_excess_state(cycle, node)


def _list_movable_jobs(cycle: Cycle, node: LedgerNode) -> list[ManagedJob]:
    return [cycle.jobs[name] for name in node.footprints if cycle.is_movable(cycle.jobs[name])]


def _drain_node(cycle: Cycle, node: LedgerNode, is_terminating: bool) -> None:
    """A terminating node may stop before its replacement is ready, so its load moves at once if others can carry it."""
    for job in [cycle.jobs[name] for name in node.footprints]:
        move = cycle.build_eviction(job, "drain", f"Node {node.node_id} is being drained.", node.node_id, 0.0)
        if cycle.is_movable(job):
            _accept_or_reserve(cycle, job, move)
        if is_terminating and job.can_rescale(cycle.now_s) and job.view.name not in cycle.accepted:
            with isolate_errors(job.view.name, cycle.errors):
                cycle.level_on_ready_nodes(job, move, 1 / job.target_utilization)


def _accept_or_reserve(cycle: Cycle, job: ManagedJob, move: Move) -> bool:
    with isolate_errors(job.view.name, cycle.errors):
        if try_migration(cycle, job, move) or cycle.reserve_move(job, move):
            return True
        cycle.underprovisioned_jobs.add(job.view.name)
    return False


def _awaits_first_scale_up(cycle: Cycle, job: ManagedJob) -> bool:
    """A reservation follows the first sample, but the policy rescales only after a few more."""
    is_new = cycle.now_s - job.first_measured_at_s < cycle.settings.timing.migration_delay_s
    return is_new and job.decision is not None and any(group.utilization > 1 for group in job.decision.groups.values())


def _evict_excess_load(cycle: Cycle, node: LedgerNode) -> None:
    slot_count = node.capacity.slot_count
    jobs = [cycle.jobs[name] for name in node.footprints if cycle.jobs[name].is_measured]
    job_slots = {job.view.name: node.footprints[job.view.name].final_slots for job in jobs}
    if not jobs or sum(job_slots.values()) <= slot_count * min(job.overload_limit for job in jobs):
        return
    target_slots = slot_count * MIGRATION_FILL_LIMIT
    reason = f"Node {node.node_id} has {node.total.final_slots:.2f} of {slot_count} slots reserved."
    candidates = [
        job
        for job in jobs
        if cycle.is_movable(job)
        and job_slots[job.view.name] > 0
        and not (job.lacks_metrics or _awaits_first_scale_up(cycle, job))
    ]

    def get_cost(job: ManagedJob) -> tuple[bool, bool, float]:
        """Prefer a job that runs only on this node, and whose reservation is closest to the excess."""
        mismatch = job_slots[job.view.name] / (node.total.final_slots - target_slots)
        is_distributed = len(cycle.ledger.get_footprints(job.view.name)) > 1
        return job.view.restarts_to_rescale, is_distributed, max(mismatch, 1 / mismatch)

    while candidates and node.total.final_slots > slot_count:
        job = min(candidates, key=get_cost)
        candidates.remove(job)
        limit_slots = 0.0 if node.footprints[job.view.name].final_worker_count == 1 else target_slots
        _accept_or_reserve(cycle, job, cycle.build_eviction(job, "overload", reason, node.node_id, limit_slots))


def _evict_excess_state(cycle: Cycle, node: LedgerNode) -> None:
    """Move one worker off a node whose state has grown. A single subtask that outgrows a disk is the policy's."""
    jobs = [cycle.jobs[name] for name in node.footprints]
    is_changing = any(job.view.pending_placement or job.view.name in cycle.accepted for job in jobs)
    candidates = [job for job in jobs if cycle.is_movable(job) and node.footprints[job.view.name].state_bytes]
    if is_changing or node.total.worker_count < 2:
        return
    reason = f"State fills more than {DISK_OVERLOAD_LIMIT:.0%} of the disk of node {node.node_id}."
    excess_bytes = node.total.state_bytes - node.capacity.disk_bytes * DISK_FILL_LIMIT
    for job in sorted(candidates, key=lambda job: abs(node.footprints[job.view.name].state_bytes - excess_bytes)):
        limit_slots = node.total.final_slots / 2 if len(jobs) == 1 else 0.0
        if _accept_or_reserve(cycle, job, cycle.build_eviction(job, "overload", reason, node.node_id, limit_slots)):
            return
