"""Turns submissions, manual rescales and policy decisions into placements, or into moves that wait for nodes."""

import bisect
import itertools
import math
from collections import Counter
from weakref import WeakKeyDictionary

import msgspec

from streamscale.autoscaler.damp import MIN_GROWTH_RATIO
from streamscale.autoscaler.decision import Decision, RefusalReason
from streamscale.autoscaler.settings import get_group_bounds
from streamscale.autoscaler.timing import MIN_MEASURED_S
from streamscale.control.cycle import Cycle, Move, PlacedMove, is_waiting_better
from streamscale.control.horizons import MAX_RETRY_INTERVAL_S
from streamscale.control.job import ManagedJob
from streamscale.control.partial_moves import has_costly_moves, is_worth_moving
from streamscale.control.reconciler import MIN_LARGE_GROWTH, has_placement, reconcile_moves
from streamscale.graph.fitting import iterate_bottleneck_first
from streamscale.scheduler.demand import GroupDemand, WeightedPlacement, get_total_slots
from streamscale.scheduler.objective import RESCALE_OVERHEAD_S
from streamscale.scheduler.steps import MAX_STEP_S

_PARTIAL_MOVE_PRECISION = 0.01  # of the job's subtasks


def needs_resizing(job: ManagedJob) -> bool:
    """Return whether plan_resize has anything to do for job."""
    if not job.view.placement or job.view.manual_parallelism or job.later_steps:
        return True
    decision = _get_current_decision(job)
    return decision is not None and decision.action == "rescale"


def has_catch_up_subtasks(job: ManagedJob) -> bool:
    """Return whether job has, or asks for, subtasks that only drain a backlog."""
    decision = _get_current_decision(job)
    return decision is not None and any(
        group.drain_slots > 0 and group.steady_parallelism < group.parallelism for group in decision.groups.values()
    )


def is_only_catching_up(job: ManagedJob, has_overloaded_worker: bool) -> bool:
    """Return whether job's move can follow those that keep jobs fresh.

    One that also relieves an overloaded worker cannot: a migration would come first, and delay it.
    """
    return has_catch_up_subtasks(job) and not (job.needs_growth or job.later_steps or has_overloaded_worker)


def get_queue_position(job: ManagedJob) -> tuple[bool, float, float, float, str]:
    """Running jobs come before new ones; then the slowest catch-up; the longest wait; the largest, which packs best."""
    groups = job.decision.groups.values() if job.decision and has_catch_up_subtasks(job) else ()
    utilization = max([group.utilization for group in groups], default=math.inf)
    return not job.view.placement, -utilization, job.pending_since_s, -get_total_slots(job.demand), job.view.name


class Resizer:
    def __init__(self) -> None:
        # The reason, the time of the first of the job's consecutive refusals, and the end of its back-off.
        self._refusals = WeakKeyDictionary[ManagedJob, tuple[RefusalReason, float, float]]()
        self._rebalanced = WeakKeyDictionary[ManagedJob, WeightedPlacement]()  # while a scale-up waited for nodes

    def end_back_off(self, job: ManagedJob) -> None:
        self._refusals.pop(job, None)

    def end_back_offs(self) -> None:
        self._refusals.clear()

    def plan_resize(self, cycle: Cycle, job: ManagedJob, allow_catch_up: bool) -> RefusalReason | None:
        """Add the change that job needs to cycle. Return the reason if some of it cannot be applied."""
        refusal = self._plan_requested_move(cycle, job, allow_catch_up)
        if job.later_steps and job.view.name not in cycle.accepted and _may_continue_steps(cycle, job):
            _plan_next_step(cycle, job)
        return refusal

    def _plan_requested_move(self, cycle: Cycle, job: ManagedJob, allow_catch_up: bool) -> RefusalReason | None:
        if job.view.name in cycle.pending:  # since an earlier cycle
            return self._refusals[job][0] if job in self._refusals else None
        if not job.view.placement:
            _plan_start(cycle, job)
            return None
        if not job.can_rescale(cycle.now_s) or (move := _get_requested_move(job, allow_catch_up)) is None:
            return None
        if job.later_steps and move.cause == "policy" and job.needs_growth and not _is_large_growth(move):
            return None
        if move.cause == "policy" and _must_keep_size(cycle, job):
            return None
        refusal, since_s, retry_at_s = self._refusals.get(job, (None, cycle.now_s, cycle.now_s))
        is_backing_off = move.cause == "policy" and cycle.now_s < retry_at_s
        if is_backing_off and not cycle.has_empty_node:
            return refusal
        if _is_cut(cycle, move) and not move.rebalance_groups and not is_worth_moving(job, move.demand, cycle.now_s):
            return "cluster_capacity"
        if cycle.postpone_resize(job):
            cycle.postponed_resizes.add(job.view.name)
            return refusal
        move = msgspec.structs.replace(move, max_load=math.inf if _may_overcommit(job, move) else job.overload_limit)
        if reconcile_moves(cycle, [move]):
            self.end_back_off(job)
            self._plan_interim_move(cycle, move)
            return None
        refusal = _plan_partial_move(cycle, move)
        delay_s = 0.0 if job.view.name in cycle.pending else min((cycle.now_s - since_s) / 2, MAX_RETRY_INTERVAL_S)
        self._refusals[job] = refusal, since_s, cycle.now_s + delay_s
        return refusal

    def _plan_interim_move(self, cycle: Cycle, move: Move) -> None:
        """While a scale-up waits for nodes, apply its rebalance or, if it is urgent, the part that fits."""
        job, name = move.job, move.job.view.name
        if move.cause != "policy" or name not in cycle.pending or not cycle.get_interim_horizon_s(job):
            return
        if job.is_urgent:
            _plan_ready_part(cycle, move)
        # Skew that a rebalance cannot remove would count as permanent, and inflate the scale-up.
        may_help = not (job.later_steps or job.is_overcommitted or self._rebalanced.get(job) == job.current)
        if move.rebalance_groups and may_help and name not in cycle.accepted and cycle.is_ready(job.current):
            reason = f"One subtask of {move.rebalance_groups[0]} is overloaded while others are not."
            rebalance = Move(job, "policy", reason, job.demand, rebalance_groups=move.rebalance_groups)
            cycle.add_move(PlacedMove(rebalance, [job.current]))
            self._rebalanced[job] = job.current


def _is_cut(cycle: Cycle, move: Move) -> bool:
    """Return whether move is the part of a scale-up that max_nodes allows, or a long one that cannot add much."""
    job, decision = move.job, move.job.decision
    if move.cause != "policy" or decision is None:
        return False
    max_slots = cycle.settings.max_nodes * cycle.settings.node_capacity.slot_count
    is_nearly_full = sum(job.parallelism.values()) * MIN_GROWTH_RATIO > max_slots and has_costly_moves(job)
    return decision.refusal == "cluster_capacity" or (is_nearly_full and not job.is_scaling_down)


def _must_keep_size(cycle: Cycle, job: ManagedJob) -> bool:
    """A job does not scale down during a wave of losses, unless a limit or a full cluster needs its slots."""
    is_optional = job.decision is not None and not job.decision.refusal and not cycle.is_full
    return job.is_losing_nodes(cycle.now_s, cycle.settings.node_startup_s) and is_optional and job.is_scaling_down


def defer_start(cycle: Cycle, job: ManagedJob) -> bool:
    """Return whether job has no placement, and must wait for a later cycle because this one starts no further job."""
    if (
        is_deferred := cycle.remaining_start_count <= 0
        and not job.view.placement
        and job.view.name not in cycle.pending
    ):
        cycle.deferred_starts.append(job)
    return is_deferred


def _plan_start(cycle: Cycle, job: ManagedJob) -> None:
    if reconcile_moves(cycle, [Move(job, "start", "The job was submitted.", job.demand)]):
        cycle.remaining_start_count -= 1


def _may_continue_steps(cycle: Cycle, job: ManagedJob) -> bool:
    """The policy decides between two steps, on recent rates, since it can decide nothing during one."""
    awaits_rates = MAX_STEP_S < cycle.now_s - job.autoscaler.measured_at_s < 3 * MAX_STEP_S and not job.lacks_metrics
    awaits_decision = not job.is_decision_current and job.decision is not None and job.decision.time_s > job.moved_at_s
    return not (awaits_rates or awaits_decision) and job.can_rescale(cycle.now_s)


def _plan_next_step(cycle: Cycle, job: ManagedJob) -> None:
    """Continue a move in steps, unless one of its nodes has failed since."""
    if cycle.is_ready(job.current):
        reason = "New subtasks take over more of their share of the state."
        cycle.add_move(PlacedMove(Move(job, "step", reason, job.get_planned_demand()), job.later_steps))


def _plan_ready_part(cycle: Cycle, move: Move) -> None:
    """Accept the part of move that fits the ready nodes, if it helps the bottleneck."""
    job, current = move.job, move.job.parallelism
    bottleneck = min(current, key=lambda group: current[group] / move.demand[group].parallelism)
    partial = _find_partial_move(cycle, msgspec.structs.replace(move, max_load=1.0), may_wait=False)
    if partial and partial.demand[bottleneck].parallelism > current[bottleneck]:
        partial = msgspec.structs.replace(partial, max_duration_s=cycle.get_max_interim_duration_s(job))
        if reconcile_moves(cycle, [partial], may_wait=False) and _delays_larger_move(cycle, job):
            cycle.remove_last_move(job.view.name)


def _is_large_growth(move: Move) -> bool:
    subtask_count = sum([group.parallelism for group in move.demand.values()])
    return subtask_count >= MIN_LARGE_GROWTH * sum(move.job.parallelism.values())


def _delays_larger_move(cycle: Cycle, job: ManagedJob) -> bool:
    """Return whether the job's accepted move is small, and delays an earlier move's steps or nodes that add more."""
    move, steps = cycle.accepted[job.view.name]
    held_slots, slots = get_total_slots(job.demand), get_total_slots(move.demand)
    if _is_large_growth(move):
        return False
    # Its gain rests on small differences between the groups' costs. Those of deep stages start far too high.
    is_cold = cycle.now_s - job.autoscaler.first_measured_at_s < 2 * MIN_MEASURED_S
    if is_cold or (has_costly_moves(job) and slots < held_slots + 1):
        return True
    if len(steps) > 1 and not job.autoscaler.is_late():
        return True  # Until its last step, a busy worker runs an added subtask beside its own, and would saturate.
    objective = job.build_objective(move.demand, cycle.ledger.speeds)
    duration_s = sum(itertools.starmap(objective.estimate_move_s, itertools.pairwise([job.current, *steps])))
    return bool(job.later_steps) or is_waiting_better(cycle.list_awaited_slots(job), slots - held_slots, duration_s)


def _plan_partial_move(cycle: Cycle, move: Move) -> RefusalReason:
    """Add as much of a policy's move as fits, and return why move itself does not."""
    job = move.job
    stateless = {name: msgspec.structs.replace(group, state_bytes=0) for name, group in move.demand.items()}
    is_disk_bound = stateless != move.demand and has_placement(
        cycle, msgspec.structs.replace(move, demand=stateless), may_wait=True
    )
    if move.cause == "policy" and job.decision:
        partial = _find_partial_move(cycle, move, may_wait=True)
        if partial and is_worth_moving(job, partial.demand, cycle.now_s):
            reconcile_moves(cycle, [partial])
        demand, groups = partial.demand if partial else job.demand, job.decision.groups
        if any(demand[name].parallelism < groups[name].steady_parallelism for name in groups):
            cycle.underprovisioned_jobs.add(job.view.name)
    return "state_fit" if is_disk_bound else "cluster_capacity"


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


def _get_requested_move(job: ManagedJob, allow_catch_up: bool) -> Move | None:
    view, decision = job.view, _get_current_decision(job)
    if view.manual_parallelism:
        demand = {}  # a user who sets the parallelism expects equal shares
        for name, (minimum, maximum) in get_group_bounds(view.graph, view.settings).items():
            current = job.demand[name]
            count = min(max(view.manual_parallelism.get(name, current.parallelism), minimum), maximum)
            demand[name] = msgspec.structs.replace(current, parallelism=count, is_divisible=False)
        return Move(job, "manual", "A user set the parallelism.", demand)
    is_reclaimed = job.is_automatic and not allow_catch_up and has_catch_up_subtasks(job)
    if decision is None or not (decision.action == "rescale" or is_reclaimed):
        return None
    end_s = decision.time_s + RESCALE_OVERHEAD_S
    is_scale_down_blocked = any(each.overlaps(decision.time_s, end_s) for each in view.settings.no_scale_down_periods)
    demand = {}
    for name, group in decision.groups.items():
        current = job.demand[name]
        if not decision.is_measured:
            demand[name] = msgspec.structs.replace(current, parallelism=group.parallelism)
        elif is_reclaimed:
            steady_slots = group.reserved_slots - group.drain_slots
            count = max(group.steady_parallelism, current.parallelism if is_scale_down_blocked else 0)
            demand[name] = GroupDemand(count, steady_slots, group.state_bytes, current.is_divisible)
        else:
            demand[name] = GroupDemand(group.parallelism, group.reserved_slots, group.state_bytes, current.is_divisible)
        demand[name] = msgspec.structs.replace(
            demand[name],
            hot_shares=current.hot_shares,
            worker_memory_bytes=current.worker_memory_bytes,
            can_shift=current.can_shift,
        )
    # steady_parallelism is not damped, so a difference that would be no overload is left alone.
    if is_reclaimed and all(
        math.isclose(demand[name].parallelism, count, rel_tol=job.overload_limit - 1)
        for name, count in job.parallelism.items()
    ):
        return None
    reason = decision.reason
    if is_reclaimed:
        is_scale_up = any(demand[name].parallelism > count for name, count in job.parallelism.items())
        reason = (f"{reason} " if is_scale_up else "") + "The cluster is full, so the backlog gets no extra subtasks."
    return Move(job, "policy", reason, demand, rebalance_groups=decision.rebalance_groups)


def _find_partial_move(cycle: Cycle, move: Move, may_wait: bool) -> Move | None:
    """Return the largest part of move that has a placement. The group furthest below its requested size grows first."""
    job = move.job
    current, requested = job.parallelism, {name: group.parallelism for name, group in move.demand.items()}
    bounds = get_group_bounds(job.view.graph, job.view.settings)
    start = {name: min(count, requested[name]) for name, count in current.items()}
    is_scale_down = start == requested  # its copies in transit do not fit
    additions = list(iterate_bottleneck_first(start, current if is_scale_down else requested, requested))

    def build_move(added_count: int) -> Move:
        added_counts, demand = Counter(additions[:added_count]), {}
        for name, (minimum, maximum) in bounds.items():
            count = min(max(start[name] + added_counts[name], minimum), maximum)
            demand[name] = msgspec.structs.replace(move.demand[name], parallelism=count)
        return msgspec.structs.replace(move, demand=demand)

    counts = range(1, len(additions)) if is_scale_down else range(int(start == current), len(additions) + 1)[::-1]
    # The search starts at the largest part that the free slots hold, and needs no more precision than loads have.
    counts = counts[:: max(1, int(_PARTIAL_MOVE_PRECISION * sum(current.values())))]
    slot_limit = math.inf if is_scale_down else cycle.sum_available_slots(job, may_wait) * (1 + move.max_load) / 2 + 1
    low = high = bisect.bisect_left(
        counts, True, key=lambda count: get_total_slots(build_move(count).demand) < slot_limit
    )

    def is_placeable(added_count: int) -> bool:
        return has_placement(cycle, build_move(added_count), may_wait)

    while high < len(counts) and not is_placeable(counts[high]):
        low, high = high + 1, high + 2 * (high - low + 1)
    index = high = min(high, len(counts))
    if not cycle.postpone_search():
        index = bisect.bisect_left(counts, True, low, high, key=is_placeable)
    return build_move(counts[index]) if index < len(counts) else None
