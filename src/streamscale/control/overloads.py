"""Proposes moves for overloaded workers and nodes."""

import math
from collections.abc import Iterator

from streamscale.control.cycle import Cycle, Move
from streamscale.control.evictions import MAX_REPLACED_NODE_FRACTION
from streamscale.control.horizons import Horizons
from streamscale.control.job import ManagedJob
from streamscale.control.reconciler import LIFETIME_RANGE_S, reconcile_moves
from streamscale.control.shortages import get_steady_fraction
from streamscale.scheduler.demand import compute_peak_worker_load
from streamscale.scheduler.ledger import Ledger, LedgerNode
from streamscale.scheduler.objective import RESCALE_OVERHEAD_S
from streamscale.scheduler.shares import MIN_RELATIVE_SHARE
from streamscale.scheduler.shifted_loads import compute_unrelieved_peak_load


class OverloadObserver:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._peak_loads: dict[str, float] = {}  # of each overloaded job's busiest worker
        self._overload_limits: dict[str, float] = {}  # by job
        self._job_horizons, self._node_horizons = Horizons(), Horizons()

    def update_load(self, job: ManagedJob) -> None:
        """Call it when the job's footprints have changed."""
        self.remove_job(job.view.name)
        self._overload_limits[job.view.name] = job.overload_limit
        may_be_overloaded = self._ledger.speeds or not job.fits_one_slot
        if may_be_overloaded and job.view.placement and (job.is_measured or job.view.initial_demand):
            peak_load = compute_unrelieved_peak_load(self._ledger, job.current, job.demand, job.saturation_limit)
            # A move ends the loans that relieve uneven workers, and loads them, so it needs a saturated one.
            is_shifted = self._ledger.fluctuating_node_ids and not (job.fits_one_slot or job.has_lost_node)
            if peak_load > (job.saturation_limit if is_shifted else job.overload_limit):
                self._peak_loads[job.view.name] = peak_load

    def remove_job(self, name: str) -> None:
        self._peak_loads.pop(name, None)
        self._overload_limits.pop(name, None)

    def end_back_offs(self) -> None:
        self._job_horizons.end_back_offs()
        self._node_horizons.end_back_offs()

    def has_overloaded_worker(self, job: ManagedJob) -> bool:
        return job.view.name in self._peak_loads

    def must_shed_load(self, job: ManagedJob) -> bool:
        """Return whether a slow node saturates one of the job's workers."""
        return self._peak_loads.get(job.view.name, 0.0) > job.saturation_limit and bool(self._list_slow_nodes(job))

    def must_withdraw_move(self, job: ManagedJob, now_s: float) -> bool:
        """Return whether the transfer in flight delays a scale-up, or a migration off a slow node."""
        if now_s - job.moved_at_s <= RESCALE_OVERHEAD_S:
            return False
        footprints = self._ledger.get_footprints(job.view.name)
        slow_footprints = (footprints[node_id] for node_id in self._list_slow_nodes(job))
        if not job.is_move_optional and any(each.final_slots < each.reserved_slots for each in slow_footprints):
            return False  # It relieves a slow node, so it would only be planned again.
        return job.is_scale_up_delayed or (job.is_move_optional and self.must_shed_load(job))

    def relieve_workers(self, cycle: Cycle) -> None:
        for name, peak_load in sorted(self._peak_loads.items()):
            job = cycle.jobs[name]
            may_rescale_soon = job.awaits_measurement and not self._list_slow_nodes(job)
            is_held = (job.view.settings.paused or may_rescale_soon) and not job.has_lost_node
            if name in cycle.accepted or job.view.pending_placement or not job.view.placement or is_held:
                continue
            severity = job.build_objective(job.demand).price_overload(peak_load)
            horizon_s = self._job_horizons.observe_condition(name, severity, cycle.now_s)
            is_resumed = name in cycle.pending and cycle.pending[name].move.cause == "overload"
            if horizon_s and not is_resumed and not cycle.postpone_search():
                self._relieve_job(cycle, job, horizon_s)
        self._job_horizons.remove_ended_conditions(cycle.now_s)

    def relieve_nodes(self, cycle: Cycle) -> None:
        limit = min(self._overload_limits.values(), default=1.0)
        nodes = [
            each for each in self._ledger.nodes.values() if each.total.final_slots > limit * each.capacity.slot_count
        ]
        for node in nodes:
            jobs = [job for name in node.footprints if (job := cycle.jobs[name]).is_measured]
            if len(node.footprints) < 2 or not jobs or node.is_cordoned:
                continue
            slots = sum([node.footprints[job.view.name].final_slots for job in jobs], node.withheld_slots)
            load = slots / node.capacity.slot_count
            strictest = min(jobs, key=lambda job: job.overload_limit)
            if load > strictest.overload_limit:
                severity = strictest.build_objective({}).price_overload(load)
                horizon_s = self._node_horizons.observe_condition(node.node_id, severity, cycle.now_s)
                if horizon_s and node.withheld_slots:  # Its jobs have already been seen to fall behind.
                    horizon_s = max(horizon_s, LIFETIME_RANGE_S[0])
                if horizon_s and not cycle.postpone_search() and not _relieve_node(cycle, node, jobs, horizon_s):
                    self._node_horizons.back_off(node.node_id)
                    steady_slots = [
                        node.footprints[job.view.name].final_slots * get_steady_fraction(job) for job in jobs
                    ]
                    if sum(steady_slots) / node.capacity.slot_count > strictest.saturation_limit and cycle.is_full:
                        cycle.underprovisioned_jobs.add(strictest.view.name)
        self._node_horizons.remove_ended_conditions(cycle.now_s)

    def _relieve_job(self, cycle: Cycle, job: ManagedJob, horizon_s: float) -> None:
        name = job.view.name
        reason = "A lost node is replaced." if job.has_lost_node else "A worker's subtasks need more than its slot."
        if slow_ids := self._list_slow_nodes(job):
            reason = f"Node {slow_ids[0]} runs at {self._ledger.speeds[slow_ids[0]]:.0%} of normal speed."
            if _leave_slow_nodes(cycle, job, reason, slow_ids, horizon_s):
                return
        is_planned = name not in cycle.pending and reconcile_moves(
            cycle, [Move(job, "overload", reason, job.get_planned_demand())], horizon_s
        )
        if name in cycle.pending and job.can_rescale(cycle.now_s) and not job.lacks_metrics:
            horizon_s = min(horizon_s, cycle.get_interim_horizon_s(job))
            if horizon_s:
                move = Move(job, "overload", reason, job.demand, max_duration_s=cycle.get_max_interim_duration_s(job))
                reconcile_moves(cycle, [move], horizon_s, may_wait=False)
        if not is_planned:
            self._job_horizons.back_off(name)
        placed = cycle.pending.get(name) or cycle.accepted.get(name)
        remaining_load = compute_peak_worker_load(
            placed.steps[-1] if placed else job.current, job.demand, self._ledger.speeds
        )
        if remaining_load * get_steady_fraction(job) > job.saturation_limit and cycle.is_full:
            cycle.underprovisioned_jobs.add(name)

    def _list_slow_nodes(self, job: ManagedJob) -> list[str]:
        node_ids = self._ledger.speeds.keys() & self._ledger.get_footprints(job.view.name)
        return sorted(node_id for node_id in node_ids if self._ledger.nodes[node_id].is_slow)


def _leave_slow_nodes(cycle: Cycle, job: ManagedJob, reason: str, slow_ids: list[str], horizon_s: float) -> bool:
    """A job that hardly needs them leaves them in one move, since the first estimate of a speed is often too high."""
    max_count = MAX_REPLACED_NODE_FRACTION * len(cycle.ledger.get_footprints(job.view.name))
    if job.autoscaler.is_late():
        slow_ids = [node_id for node_id in slow_ids if not cycle.ledger.nodes[node_id].is_usable]
        if not slow_ids:
            return False
    if max(cycle.ledger.speeds[node_id] for node_id in slow_ids) < MIN_RELATIVE_SHARE:
        max_count = len(slow_ids)  # even the smallest share would saturate their workers
    move = Move(job, "overload", reason, job.demand, slow_ids, max_load=job.saturation_limit)
    may_leave = len(slow_ids) <= max_count and cycle.settings.can_replace_nodes and job.can_rescale(cycle.now_s)
    return may_leave and not job.lacks_metrics and reconcile_moves(cycle, [move], horizon_s, may_wait=False)


def _relieve_node(cycle: Cycle, node: LedgerNode, jobs: list[ManagedJob], horizon_s: float) -> bool:
    """On a full cluster, the free capacity may hold only one small job."""
    jobs = [
        job
        for job in jobs
        if cycle.may_optimize(job)
        and not (job.lacks_metrics or job.awaits_measurement)
        and node.footprints[job.view.name].final_slots
    ]
    smallest = sorted(jobs, key=lambda job: node.footprints[job.view.name].final_slots)[:1]
    return reconcile_moves(cycle, _iterate_evictions(cycle, node, jobs), horizon_s) or (
        cycle.is_full and reconcile_moves(cycle, _iterate_evictions(cycle, node, smallest), horizon_s)
    )


def _iterate_evictions(cycle: Cycle, node: LedgerNode, jobs: list[ManagedJob]) -> Iterator[Move]:
    """Yield moves of jobs for as long as the earlier ones leave node overloaded."""
    reason = f"Node {node.node_id} has {node.total.final_slots:.2f} of {node.capacity.slot_count} slots reserved."
    if node.withheld_slots:
        reason = f"{reason[:-1]}, {node.withheld_slots:.2f} of them because its cores were saturated."
    ranks = {
        job: (job.view.restarts_to_rescale or job.awaits_scale_up, len(cycle.ledger.get_footprints(job.view.name)) > 1)
        for job in jobs
    }
    sizes = {job: math.log(node.footprints[job.view.name].final_slots) for job in jobs}
    while ranks and node.final_free_slots < 0:
        # Prefer a job that runs only on this node, and that leaves it as far below its slots as it is above.
        size = math.log(-2 * node.final_free_slots)
        job = min(ranks, key=lambda job: (ranks[job], abs(sizes[job] - size)))
        del ranks[job]
        if job.fits_one_slot:
            yield Move(
                job, "overload", reason, job.get_planned_demand(), {node.node_id}, max_load=1.0, is_resumable=False
            )
        else:
            yield Move(job, "overload", reason, job.get_planned_demand(), is_resumable=False)
