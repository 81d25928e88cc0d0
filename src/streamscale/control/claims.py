"""The capacity that jobs claim beyond their placements. A claim outlasts the cycles in which a job has no move."""

import math
from collections.abc import Collection
from dataclasses import dataclass

from streamscale.autoscaler.decision import Decision
from streamscale.autoscaler.drain import MAX_DRAIN_RATIO
from streamscale.autoscaler.holds import compute_budget_s
from streamscale.control.cycle import Cycle
from streamscale.control.job import ManagedJob
from streamscale.control.node_requests import RequestLimiter
from streamscale.graph.transfer import MAX_BUSY_FRACTION

MIN_CLAIM_S = 2.0  # about two evaluations of a job
_MAX_RISE_RATIO = 1.5  # of the load that the policy sizes for during a rise, to the current one


@dataclass(slots=True)
class _Claim:
    renewed_at_s: float  # when the job became late, or last asked for more capacity
    awaited_at_s: float = -math.inf  # when it last had a pending move, or could not have one
    required_slots: float = 0.0  # the job's total, as of its last usable decision
    awaited_slots: float = 0.0  # of the empty and new nodes of its last pending move
    requested_slots: float = 0.0  # the job's highest total for which nodes were requested


class Claims:
    """A job has a claim while it is late or waits for nodes, and while it then recovers or is rescaled."""

    def __init__(self) -> None:
        # The sums over all claims, beyond the placements and pending moves of the last cycle.
        self.missing_slots = 0.0  # nodes are requested for these
        self.usable_slots = 0.0  # empty nodes are kept for these; at least missing_slots
        # By job whose nodes are starting: the slots for the backlog that those will leave. More would start too late.
        self.drain_limits: dict[str, float] = {}
        self.late_jobs: set[str] = set()
        self._waiting_late_jobs: set[str] = set()  # they get the slots of the jobs that catch up
        self._claims: dict[str, _Claim] = {}

    def record_evaluation(self, job: ManagedJob, now_s: float) -> None:
        name = job.view.name
        if not job.autoscaler.is_late():
            if name in self.late_jobs and self._waiting_late_jobs - {name}:
                job.autoscaler.release_held_slots()
            self.late_jobs.discard(name)
        elif name not in self.late_jobs:
            self.late_jobs.add(name)
            self._claims.setdefault(name, _Claim(now_s)).renewed_at_s = now_s

    def remove_job(self, name: str) -> None:
        self.late_jobs.discard(name)
        self._claims.pop(name, None)

    def update_claims(self, cycle: Cycle, limiter: RequestLimiter, remaining_fraction: float) -> None:
        """Call it once the accepted moves have begun, while the pending ones are in the ledger.

        remaining_fraction is the part of the ready slots that further losses of nodes are expected to leave.
        """
        now_s, self.missing_slots, self.usable_slots = cycle.now_s, 0.0, 0.0
        # A job that does not use its claim, as when it keeps failing, holds no node for longer than this.
        timeout_s = max(compute_budget_s(cycle.settings.node_startup_s), MIN_CLAIM_S)
        self._waiting_late_jobs = self.late_jobs & (cycle.pending.keys() | cycle.postponed_resizes)
        drain_slots = _forecast_drain_slots(cycle, self.late_jobs | cycle.pending.keys(), remaining_fraction)
        self.drain_limits = {name: slots for name, slots in drain_slots.items() if _has_starting_nodes(cycle, name)}
        nodes = cycle.ledger.nodes.values()
        starting_slots = sum([node.capacity.slot_count for node in nodes if not (node.is_ready or node.footprints)])
        for name in sorted(self._claims.keys() | cycle.pending.keys() | self.late_jobs):
            job, claim = cycle.jobs[name], self._claims.setdefault(name, _Claim(now_s))
            is_deciding = job.view.is_running and not job.view.pending_placement
            is_deciding &= not (job.lacks_metrics or job.awaits_measurement)
            self._update_claim(cycle, job, claim, is_deciding)
            is_late, is_expired = name in self.late_jobs, now_s - claim.renewed_at_s >= timeout_s
            if now_s - claim.awaited_at_s >= MIN_CLAIM_S:
                claim.awaited_slots = 0.0
            if not is_late and (is_expired or not claim.awaited_slots):
                del self._claims[name]
            if is_expired:
                continue
            held_slots = _sum_held_slots(cycle, name)
            missing_slots = usable_slots = 0.0
            if (is_late or drain_slots.get(name)) and job.decision and _can_use_slots(job):
                required_slots = max(claim.required_slots, drain_slots.get(name, 0.0))
                required_slots = min(required_slots, limiter.get_slot_limit(job, cycle.settings, now_s))
                claim.requested_slots = max(claim.requested_slots, required_slots)
                missing_slots = required_slots - held_slots
                usable_slots = _count_usable_slots(job, job.decision) - held_slots
            if job.decision and _can_use_slots(job):
                # The forecast is noisy, and falls as its nodes get closer. Only a fall of the load cancels them.
                kept_slots = min(claim.requested_slots, _MAX_RISE_RATIO * _count_usable_slots(job, job.decision))
                usable_slots = max(usable_slots, min(kept_slots - held_slots, starting_slots))
            self.missing_slots += max(0.0, missing_slots)
            self.usable_slots += max(
                0.0, missing_slots, usable_slots, 0.0 if name in cycle.pending else claim.awaited_slots
            )

    def _update_claim(self, cycle: Cycle, job: ManagedJob, claim: _Claim, is_deciding: bool) -> None:
        name, decision = job.view.name, job.decision
        if decision and decision.is_measured and (name in cycle.pending or (is_deciding and job.is_decision_current)):
            claim.required_slots = sum(
                [min(each.reserved_slots, each.parallelism) for each in decision.groups.values()]
            )
        if pending := cycle.pending.get(name):
            new_ids = set(pending.steps[-1].layout.node_ids).difference(job.current.layout.node_ids)
            nodes = map(cycle.ledger.nodes.__getitem__, new_ids)
            claim.awaited_slots = sum([node.capacity.slot_count for node in nodes if len(node.footprints) == 1])
            claim.renewed_at_s = cycle.now_s
        if name in cycle.pending or not is_deciding:
            claim.awaited_at_s = cycle.now_s
        if name in cycle.underprovisioned_jobs:
            claim.renewed_at_s = cycle.now_s


def _can_use_slots(job: ManagedJob) -> bool:
    return job.is_automatic and job.decision is not None and not job.decision.is_limited


def _has_starting_nodes(cycle: Cycle, name: str) -> bool:
    nodes = map(cycle.ledger.nodes.get, cycle.ledger.get_footprints(name))
    return any(node and not (node.is_ready or node.is_hypothetical) for node in nodes)


def _forecast_drain_slots(cycle: Cycle, names: Collection[str], remaining_fraction: float) -> dict[str, float]:
    """Return the slots that each job needs for the backlog that it will have when a node requested now is ready.

    The free slots of ready nodes, and the nodes that have been requested earlier, reduce the backlogs until then.
    A stalled job may not be able to use them.
    """
    jobs = [cycle.jobs[name] for name in sorted(names)]
    jobs = [job for job in jobs if _can_use_slots(job) and job.autoscaler.can_forecast_backlog()]
    backlogs_s = {job: _forecast_backlog_s(cycle, job, remaining_fraction) for job in jobs}
    if not (total_s := sum(backlogs_s.values())):
        return {job.view.name: 0.0 for job in jobs}
    startup_s, supply_s = cycle.settings.node_startup_s, 0.0
    for node in cycle.ledger.nodes.values():
        if not node.is_ready:
            supply_s += node.capacity.slot_count * min(cycle.now_s - node.requested_at_s, startup_s)
        elif node.accepts_subtasks:
            supply_s += max(0.0, node.available_slots) * node.speed * startup_s
    share = max(0.0, 1 - supply_s * MAX_BUSY_FRACTION / total_s)
    return {
        job.view.name: job.autoscaler.count_drain_slots(each_s if job.autoscaler.is_stalled() else share * each_s)
        for job, each_s in backlogs_s.items()
    }


def _forecast_backlog_s(cycle: Cycle, job: ManagedJob, remaining_fraction: float) -> float:
    """Only a job that cannot catch up on its ready slots allows for further losses."""
    forecast_s, slots = job.autoscaler.forecast_backlog_s, _sum_ready_slots(cycle, job.view.name)
    return forecast_s(slots) and forecast_s(remaining_fraction * slots)


def _sum_ready_slots(cycle: Cycle, name: str) -> float:
    """Return the part of the ready nodes that the job can use until its pending move."""
    ready_slots = 0.0
    for node_id, footprint in cycle.ledger.get_footprints(name).items():
        node, slots = cycle.ledger.nodes.get(node_id), footprint.final_slots + footprint.waiting_slots
        if node and node.is_ready and slots:
            ready_slots += slots * min(1.0, node.capacity.slot_count / node.occupied_slots) * node.speed
    return ready_slots


def _sum_held_slots(cycle: Cycle, name: str) -> float:
    """Return the job's reservations, without those that exceed the capacity of their nodes."""
    held_slots = 0.0
    for node_id, footprint in cycle.ledger.get_footprints(name).items():
        if (node := cycle.ledger.nodes.get(node_id)) and footprint.final_slots and not node.is_cordoned:
            fraction = min(1.0, node.capacity.slot_count / node.total.final_slots)
            held_slots += footprint.final_slots * fraction * node.speed
    return held_slots


def _count_usable_slots(job: ManagedJob, decision: Decision) -> float:
    """Return the slots that the policy would give to job for a large backlog."""
    load_slots = sum([group.load_slots for group in decision.groups.values()])
    return min(MAX_DRAIN_RATIO * load_slots / job.target_utilization, job.view.settings.slot_quota or math.inf)
