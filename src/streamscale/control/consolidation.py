"""Empties underused nodes by moving their jobs into the free capacity of other nodes."""

from weakref import WeakKeyDictionary

from streamscale.control.cycle import Cycle, isolate_errors
from streamscale.control.job import ManagedJob
from streamscale.control.views import ClusterSettings
from streamscale.scheduler.ledger import LedgerNode

MAX_FAILURES_PER_CYCLE = 8


class Consolidator:
    """Decides when consolidation is safe from being undone, and which nodes it empties."""

    def __init__(self, settings: ClusterSettings) -> None:
        self._settings = settings
        self._next_run_s: float | None = None
        self._retry_at_s = WeakKeyDictionary[ManagedJob, float]()

    def record_growth(self, now_s: float) -> None:
        """Postpone consolidation: capacity that is free while nodes are being requested will soon be needed."""
        self._next_run_s = now_s + self._settings.timing.growth_cooldown_s

    def consolidate_nodes(self, cycle: Cycle, releasable_node_ids: set[str]) -> None:
        now_s = cycle.now_s
        if self._next_run_s is None:  # a new controller has not measured the jobs yet
            self.record_growth(now_s)
            return
        if now_s < self._next_run_s:
            return
        self._next_run_s = now_s + self._settings.timing.consolidation_interval_s
        nodes = [node for node in cycle.ledger.nodes.values() if node.is_in_use and node.is_ready]
        free_slots = sum(max(0.0, node.free_slots) for node in nodes)
        surplus_count, failure_count = len(nodes) - self._settings.min_nodes, 0
        for node in sorted(nodes, key=lambda node: node.total.final_slots):
            if free_slots < node.capacity.slot_count or surplus_count <= 0 or failure_count == MAX_FAILURES_PER_CYCLE:
                return
            jobs = [cycle.jobs[name] for name, footprint in node.footprints.items() if footprint.final_worker_count]
            if not (node.node_id in releasable_node_ids and all(self._can_move(cycle, job) for job in jobs)):
                continue
            if self._empty_node(cycle, node, jobs):
                free_slots -= node.capacity.slot_count
                surplus_count -= 1
            else:
                failure_count += 1

    def _can_move(self, cycle: Cycle, job: ManagedJob) -> bool:
        if cycle.now_s < self._retry_at_s.get(job, cycle.now_s) or job.view.settings.policy == "static":
            return False
        accepted = cycle.accepted.get(job.view.name)
        if accepted and accepted[1] != job.current:  # it moves anyway
            return bool(job.view.placement)
        timing = self._settings.timing
        cooldown_s = timing.small_job_cooldown_s if job.fits_one_slot else timing.large_job_cooldown_s
        return (
            cycle.is_movable(job)
            and job.is_measured
            and job.decision is not None
            and job.decision.deferral is None
            and not job.decision.is_catching_up
            and not job.view.restarts_to_rescale
            and cycle.now_s - job.moved_at_s >= cooldown_s
        )

    def _empty_node(self, cycle: Cycle, node: LedgerNode, jobs: list[ManagedJob]) -> bool:
        """Accept a move off node for all of jobs, or for none."""
        reason = f"Node {node.node_id} can be released."
        moved = []
        for job in sorted(jobs, key=lambda job: -node.footprints[job.view.name].final_slots):
            previous = cycle.accepted.get(job.view.name)
            with isolate_errors(job.view.name, cycle.errors):
                move = cycle.build_eviction(job, "consolidation", reason, node.node_id, 0.0)
                if cycle.try_move(job, move, use_empty_nodes=False):
                    moved.append((job, previous))
                    continue
            self._retry_at_s[job] = cycle.now_s + cycle.settings.timing.consolidation_retry_s
            for moved_job, previous in moved:
                cycle.restore_move(moved_job, previous)
            return False
        return True
