"""Turns submissions, manual rescales and policy decisions into placements, or into moves that wait for nodes."""

import bisect
import math
from collections import Counter
from collections.abc import Callable
from weakref import WeakKeyDictionary

import msgspec

from streamscale.autoscaler.decision import Decision, RefusalReason
from streamscale.autoscaler.settings import get_group_bounds
from streamscale.control.cycle import Cycle, Move
from streamscale.control.job import ManagedJob
from streamscale.graph.fitting import iterate_bottleneck_first
from streamscale.scheduler.demand import GroupDemand, WeightedPlacement, get_total_slots

# A change that does not fit is reduced in steps of one part in this many.
PARTIAL_STEP_COUNT = 64
# Nodes that are due within this time are awaited: an additional rescale would still be in flight when they arrive.
NODE_ARRIVAL_WINDOW_S = 3.0
# GroupDecision.steady_parallelism is not damped, so a job this close to it is left alone.
RECLAIM_TOLERANCE = 0.1


def needs_resizing(job: ManagedJob) -> bool:
    """Return whether plan_resize has anything to do for job."""
    if not job.view.placement or job.view.manual_parallelism:
        return True
    decision = _get_current_decision(job)
    return decision is not None and decision.action == "rescale"


def has_catch_up_subtasks(job: ManagedJob) -> bool:
    """Return whether job has, or asks for, subtasks that only drain a backlog."""
    decision = _get_current_decision(job)
    return decision is not None and any(
        group.drain_slots > 0 and group.steady_parallelism < group.parallelism for group in decision.groups.values()
    )


class Resizer:
    def __init__(self) -> None:
        self._waiting_since_s = WeakKeyDictionary[ManagedJob, float]()  # for nodes
        self._refusals = WeakKeyDictionary[ManagedJob, tuple[RefusalReason, float]]()  # with the end of the back-off

    def end_wait(self, job: ManagedJob) -> None:
        self._waiting_since_s.pop(job, None)

    def end_back_off(self, job: ManagedJob) -> None:
        self._refusals.pop(job, None)

    def get_queue_position(self, job: ManagedJob) -> tuple[bool, float, float, str]:
        """Running jobs come before new ones; then the longest wait; then the largest, which packs best."""
        waiting_since_s = self._waiting_since_s.get(job, math.inf)
        return not job.view.placement, waiting_since_s, -get_total_slots(job.demand), job.view.name

    def plan_resize(self, cycle: Cycle, job: ManagedJob, allow_catch_up: bool) -> RefusalReason | None:
        """Accept or reserve the change that job needs. Return the reason if some of it cannot be applied."""
        if not job.view.placement:
            _plan_start(cycle, job)
            return None
        move = _get_requested_move(job, allow_catch_up) if job.can_rescale(cycle.now_s) else None
        if move is None:
            self.end_wait(job)
            return None
        refusal, retry_at_s = self._refusals.get(job, (None, cycle.now_s))
        is_backing_off = move.cause == "policy" and cycle.now_s < retry_at_s
        if is_backing_off and all(node.footprints for node in cycle.ledger.nodes.values()):
            return refusal
        if cycle.try_move(job, move):
            return None
        waited_s = cycle.now_s - self._waiting_since_s.setdefault(job, cycle.now_s)
        is_urgent = move.cause == "policy" and job.decision is not None and job.decision.is_urgent
        if (is_urgent and _apply_ready_part(cycle, job, move, waited_s)) or cycle.reserve_move(job, move):
            return None
        if _may_overcommit(job, move) and cycle.overcommit_move(job, move):
            return None
        return self._plan_partial_move(cycle, job, move)

    def _plan_partial_move(self, cycle: Cycle, job: ManagedJob, move: Move) -> RefusalReason:
        """Accept or reserve as much of a policy's move as fits, and return why move itself does not."""
        stateless = {name: msgspec.structs.replace(group, state_bytes=0) for name, group in move.demand.items()}
        is_disk_bound = cycle.find_future_placement(job, msgspec.structs.replace(move, demand=stateless)) is not None
        refusal: RefusalReason = "state_fit" if is_disk_bound else "cluster_capacity"
        if move.cause != "policy" or job.decision is None:
            return refusal
        partial = _find_partial_move(job, move, cycle.find_future_placement)
        if partial is None or cycle.try_move(job, partial):
            self._refusals[job] = refusal, cycle.now_s + cycle.settings.timing.refusal_back_off_s
        else:
            cycle.reserve_move(job, partial)
        demand, groups = partial.demand if partial else job.demand, job.decision.groups
        if any(demand[name].parallelism < groups[name].steady_parallelism for name in groups):
            cycle.underprovisioned_jobs.add(job.view.name)
        return refusal


def _plan_start(cycle: Cycle, job: ManagedJob) -> None:
    start = Move("start", "The job was submitted.", job.demand)
    if cycle.remaining_start_count <= 0:
        cycle.deferred_starts.append(job)
    elif cycle.try_move(job, start) or cycle.reserve_move(job, start) or cycle.overcommit_move(job, start):
        cycle.remaining_start_count -= 1


def _find_partial_move(
    job: ManagedJob, move: Move, find_placement: Callable[[ManagedJob, Move], WeightedPlacement | None]
) -> Move | None:
    moves = _get_partial_moves(job, move)
    index = bisect.bisect_left(moves, True, key=lambda partial: find_placement(job, partial) is not None)
    return moves[index] if index < len(moves) else None


def _may_overcommit(job: ManagedJob, move: Move) -> bool:
    """Return whether a user requires move, or whether it only shrinks a job that is overcommitted already."""
    bounds, current = get_group_bounds(job.view.graph, job.view.settings), job.parallelism
    return (
        move.cause == "manual"
        or not all(bounds[name][0] <= count <= bounds[name][1] for name, count in current.items())
        or (job.is_overcommitted and all(move.demand[name].parallelism <= count for name, count in current.items()))
    )


def _get_current_decision(job: ManagedJob) -> Decision | None:
    return job.decision if job.is_decision_current else None


def _apply_ready_part(cycle: Cycle, job: ManagedJob, move: Move, waited_s: float) -> bool:
    """Accept the part of move that fits the ready nodes, if it helps the bottleneck, and request the other nodes."""
    if abs(cycle.settings.node_startup_s - waited_s) <= NODE_ARRIVAL_WINDOW_S:
        return False
    partial, current = _find_partial_move(job, move, cycle.find_placement), job.parallelism
    bottleneck = min(current, key=lambda name: current[name] / move.demand[name].parallelism)
    if partial is None or partial.demand[bottleneck].parallelism <= current[bottleneck]:
        return False
    cycle.request_nodes(job, move)
    return cycle.try_move(job, partial)


def _get_requested_move(job: ManagedJob, allow_catch_up: bool) -> Move | None:
    view, decision = job.view, _get_current_decision(job)
    if view.manual_parallelism:
        demand = {}
        for name, (minimum, maximum) in get_group_bounds(view.graph, view.settings).items():
            current = job.demand[name]
            count = min(max(view.manual_parallelism.get(name, current.parallelism), minimum), maximum)
            demand[name] = msgspec.structs.replace(current, parallelism=count)
        return Move("manual", "A user set the parallelism.", demand)
    is_reclaimed = not allow_catch_up and has_catch_up_subtasks(job)
    if decision is None or not (decision.action == "rescale" or is_reclaimed):
        return None
    demand = {}
    for name, group in decision.groups.items():
        current = job.demand[name]
        if not decision.is_measured:
            demand[name] = msgspec.structs.replace(current, parallelism=group.parallelism)
        elif is_reclaimed:
            steady_slots = group.reserved_slots - group.drain_slots
            demand[name] = GroupDemand(group.steady_parallelism, steady_slots, group.state_bytes, current.is_divisible)
        else:
            demand[name] = GroupDemand(group.parallelism, group.reserved_slots, group.state_bytes, current.is_divisible)
    if is_reclaimed and all(
        math.isclose(demand[name].parallelism, count, rel_tol=RECLAIM_TOLERANCE)
        for name, count in job.parallelism.items()
    ):
        return None
    reason = decision.reason
    if is_reclaimed:
        is_scale_up = any(demand[name].parallelism > count for name, count in job.parallelism.items())
        reason = (f"{reason} " if is_scale_up else "") + "The cluster is full, so the backlog gets no extra subtasks."
    return Move("policy", reason, demand, rebalance_groups=decision.rebalance_groups)


def _get_partial_moves(job: ManagedJob, move: Move) -> list[Move]:
    """Return smaller versions of move, largest first. The group furthest below its requested size grows first."""
    current, requested = job.parallelism, {name: group.parallelism for name, group in move.demand.items()}
    bounds = get_group_bounds(job.view.graph, job.view.settings)
    start = {name: min(count, requested[name]) for name, count in current.items()}
    is_scale_down = start == requested  # its copies in transit do not fit
    additions = list(iterate_bottleneck_first(start, current if is_scale_down else requested, requested))
    moves, tried = [], [current, requested]
    for step in range(PARTIAL_STEP_COUNT + 1):
        added_counts = Counter(additions[: len(additions) * step // PARTIAL_STEP_COUNT])
        counts = {name: min(max(start[name] + added_counts[name], low), high) for name, (low, high) in bounds.items()}
        if counts not in tried:
            tried.append(counts)
            demand = {name: msgspec.structs.replace(move.demand[name], parallelism=counts[name]) for name in counts}
            moves.append(msgspec.structs.replace(move, demand=demand))
    return moves if is_scale_down else moves[::-1]
