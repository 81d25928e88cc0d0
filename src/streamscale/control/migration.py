"""Moves subtasks off overloaded workers, overloaded nodes and draining nodes, at unchanged parallelism."""

from weakref import WeakKeyDictionary

from streamscale.control.cycle import Cycle, Move, isolate_errors
from streamscale.control.job import ManagedJob
from streamscale.graph.fitting import DISK_FILL_LIMIT, DISK_OVERLOAD_LIMIT
from streamscale.scheduler.demand import get_worker_slots
from streamscale.scheduler.ledger import LedgerNode

# An overloaded node is relieved to this reserved fraction, and its subtasks fill other nodes up to it.
MIGRATION_FILL_LIMIT = 0.97
OVERCOMMIT_BACK_OFF_S = (120.0, 5.0)  # see ClusterSettings.compress_duration
# After a step in traffic the policy scales up within this time. A migration in flight would delay that.
MIGRATION_DELAY_S = (10.0, 4.0)


def has_overloaded_worker(job: ManagedJob) -> bool:
    """Return whether subtasks that share a thread have outgrown it, or belong to one group."""
    placement = job.view.placement
    if not (placement and (job.is_measured or job.view.initial_demand)):
        return False
    return job.is_overcommitted or max(get_worker_slots(placement, job.demand).values()) > job.overload_limit


class OverloadMigrator:
    """Migrates the jobs that have an overloaded worker."""

    def __init__(self) -> None:
        self._overloaded_since_s: dict[str, float] = {}  # by job name
        self._retry_at_s = WeakKeyDictionary[ManagedJob, float]()

    def update_job(self, job: ManagedJob, now_s: float) -> None:
        """Call it when the job's footprints have changed."""
        if has_overloaded_worker(job):
            self._overloaded_since_s.setdefault(job.view.name, now_s)
        else:
            self.remove_job(job.view.name)

    def remove_job(self, name: str) -> None:
        self._overloaded_since_s.pop(name, None)

    def end_back_off(self, job: ManagedJob) -> None:
        self._retry_at_s.pop(job, None)

    def plan_migrations(self, cycle: Cycle) -> None:
        delay_s = cycle.settings.compress_duration(*MIGRATION_DELAY_S)
        for name, since_s in sorted(self._overloaded_since_s.items()):
            job = cycle.jobs[name]
            is_due = cycle.now_s >= max(since_s + delay_s, self._retry_at_s.get(job, since_s))
            if is_due and not job.lacks_metrics and name not in cycle.accepted and cycle.is_movable(job):
                with isolate_errors(name, cycle.errors):
                    self._plan_migration(cycle, job)

    def _plan_migration(self, cycle: Cycle, job: ManagedJob) -> None:
        move = Move("overload", "Subtasks that share a slot need more than one.", job.demand)
        if not _accept_or_reserve(cycle, job, move):
            cycle.overcommit_move(job, move)
            self._retry_at_s[job] = cycle.now_s + cycle.settings.compress_duration(*OVERCOMMIT_BACK_OFF_S)


def reserve_replacement(cycle: Cycle, job: ManagedJob) -> None:
    """Request nodes for subtasks on lost nodes. The coordinator moves them, and may find no room elsewhere."""
    if job.view.placement and not job.view.is_running:
        cycle.reserve_move(job, Move("overload", "A node was lost.", job.demand))


def plan_evictions(cycle: Cycle) -> None:
    for node in list(cycle.ledger.nodes.values()):
        if node.is_cordoned:
            for name in list(node.footprints):
                job = cycle.jobs[name]
                if cycle.is_movable(job):
                    reason = f"Node {node.node_id} is being drained."
                    _accept_or_reserve(cycle, job, cycle.build_eviction(job, "drain", reason, node.node_id, 0.0))
        elif node.total.final_slots > node.capacity.slot_count and len(node.footprints) > 1:
            _evict_excess_load(cycle, node)
        elif node.total.state_bytes > node.capacity.disk_bytes * DISK_OVERLOAD_LIMIT:
            _evict_excess_state(cycle, node)


def _accept_or_reserve(cycle: Cycle, job: ManagedJob, move: Move) -> bool:
    with isolate_errors(job.view.name, cycle.errors):
        if (
            cycle.try_move(job, move, MIGRATION_FILL_LIMIT)
            or cycle.try_move(job, move)
            or cycle.reserve_move(job, move)
        ):
            return True
        cycle.underprovisioned_jobs.add(job.view.name)
    return False


def _awaits_first_scale_up(cycle: Cycle, job: ManagedJob) -> bool:
    """A reservation follows the first sample, but the policy rescales only after a few more."""
    is_new = cycle.now_s - job.first_measured_at_s < cycle.settings.compress_duration(*MIGRATION_DELAY_S)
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
