"""The one path from a proposed move to a placement: compare the candidates, and apply the best if it pays."""

import math
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from streamscale.control.cycle import Cycle, Move, PlacedMove, isolate_errors
from streamscale.control.node_loss import count_held_slots, count_loss_tolerant_slots
from streamscale.graph.assignment import has_repeated_slot
from streamscale.graph.transfer import MIN_INTERIM_BYTES
from streamscale.scheduler.candidates import Candidate, SearchOptions, evaluate_placement, iterate_candidates
from streamscale.scheduler.demand import WeightedPlacement, compute_peak_worker_load, get_total_slots
from streamscale.scheduler.objective import Objective
from streamscale.scheduler.placement import NodeFilter
from streamscale.scheduler.steps import MAX_STEP_S, divide_long_steps, plan_steps

# A placement is expected to last as long as the previous one, or its cause, has lasted, within these bounds.
LIFETIME_RANGE_S = (30.0, 1800.0)
# A scale-up by this factor is applied even if it exceeds Move.max_duration_s: the job needs the nodes that are ready.
MIN_LARGE_GROWTH = 1.1
_MAX_UNDIVIDED_SCALE_UP_S = 180.0


def reconcile_moves(
    cycle: Cycle, moves: Iterable[Move], horizon_s: float = math.inf, fixed_cost: float = 0.0, may_wait: bool = True
) -> bool:
    """Add the best placement of each of moves to cycle, or none of them, and return whether they were added.

    They are added if all have a placement, and what they save within horizon_s exceeds their price plus fixed_cost.
    An infinite horizon_s makes them required. may_wait allows nodes that are not ready.
    """
    names, gain = [], -fixed_cost
    for move in moves:
        name, move_gain = move.job.view.name, None
        with isolate_errors(name, cycle.errors):
            cycle.ledger.set_footprints(name, {})
            move_gain = _add_best_placement(cycle, move, horizon_s, may_wait)
        if move_gain is None:
            cycle.update_footprints(name)
            break
        names.append(name)
        gain += move_gain
    else:
        if names and gain > 0:
            return True
    for name in names:
        cycle.remove_last_move(name)
    return False


def has_placement(cycle: Cycle, move: Move, may_wait: bool) -> bool:
    footprints = cycle.ledger.get_footprints(name := move.job.view.name)
    cycle.ledger.set_footprints(name, {})
    try:
        return next(_iterate_move_candidates(cycle, move, may_wait), None) is not None
    finally:
        cycle.ledger.set_footprints(name, footprints)


def _iterate_move_candidates(cycle: Cycle, move: Move, may_wait: bool) -> Iterator[Candidate]:
    """Two subtasks of one group share a worker only to relieve an overload, or if move may overcommit and must."""
    cycle.yield_during_search(move.job.view.name)
    options, has_candidate, sharing = _build_options(cycle, move, may_wait), False, []
    for candidate in iterate_candidates(cycle.ledger, move.demand, move.job.current, options):
        cycle.yield_during_search(move.job.view.name)
        if move.cause == "overload" or not has_repeated_slot(candidate.weighted.placement):
            has_candidate = True
            yield candidate
        elif move.max_load > move.job.overload_limit:
            sharing.append(candidate)
    if has_candidate:
        return
    yield from sharing
    if not sharing and move.cause in ("policy", "drain") and any(each.hot_shares for each in move.demand.values()):
        # A rescale or a drain is not refused only because no worker is free for a hot subtask.
        demand = {name: replace(group, hot_shares=()) for name, group in move.demand.items()}
        yield from _iterate_move_candidates(cycle, replace(move, demand=demand), may_wait)


def _add_best_placement(cycle: Cycle, move: Move, horizon_s: float, may_wait: bool) -> float | None:
    """Return the slot seconds that the move gains within horizon_s, or None if it has no placement."""
    job, ledger, is_required = move.job, cycle.ledger, horizon_s == math.inf
    if not (candidates := list(_iterate_move_candidates(cycle, move, may_wait))):
        return None
    current, objective = job.current, job.build_objective(move.demand, ledger.speeds)

    def price_second(candidate: Candidate) -> float:
        return candidate.held_slots + objective.price_overload(candidate.peak_load)

    unchanged = evaluate_placement(ledger, current, move.demand, job.saturation_limit)
    current_price = price_second(unchanged)
    # A node that a scale-down releases stays released through the following ones.
    since_s = job.grown_at_s if move.cause == "policy" and job.is_scaling_down else job.moved_at_s
    lifetime_s = min(max(min(horizon_s, cycle.now_s - since_s), LIFETIME_RANGE_S[0]), LIFETIME_RANGE_S[1])

    # The load goes on rising during a scale-up, and leaves the running workers no time to load state.
    peak_objective = objective._replace(is_late=objective.is_late or _is_large_state_growth(move))

    def price_candidate(candidate: Candidate) -> float:
        """The current placement stays until the move has ended."""
        duration_s = peak_objective.estimate_move_s(current, candidate.weighted)
        price = price_second(candidate._replace(peak_load=candidate.peak_load + 2 * _get_noise_margin(move)))
        request_count = sum(ledger.nodes[key].is_hypothetical for key in candidate.weighted.layout.node_ids)
        move_price = objective.price_move(duration_s) + request_count * cycle.node_request_cost
        return lifetime_s * price + move_price + duration_s * max(0.0, current_price - best_price)

    best_price = min(map(price_second, candidates))
    changes = candidates if is_required else [each for each in candidates if price_second(each) < current_price]
    best = min(changes or candidates, key=price_candidate) if len(candidates) > 1 else candidates[0]
    if move.cause == "overload" and objective.estimate_move_s(current, best.weighted) > move.max_duration_s:
        return None  # a first step that is short enough would bring almost no relief
    is_drain = move.cause == "drain" and (cycle.is_draining(job) or bool(move.evicted_slots))
    is_blocked = not job.can_rescale(cycle.now_s, is_drain) or (job.lacks_metrics and not is_required)
    steps, must_wait = [best.weighted], (is_blocked and move.cause != "start") or not cycle.is_ready(best.weighted)
    is_urgent = job.is_urgent if move.cause == "policy" else unchanged.peak_load > job.saturation_limit
    may_divide = current.placement and not (must_wait or job.view.restarts_to_rescale)
    if may_divide and not _is_filled_by_loans(cycle, move, objective, best.weighted):
        # Each step of a scale-up delays the policy's next decision.
        is_long = move.cause != "policy" or objective.estimate_move_s(current, best.weighted) > MAX_STEP_S
        if is_urgent and is_long:
            steps = plan_steps(objective, current, best.weighted, job.view.graph.key_group_count, move.max_duration_s)
        # The load can rise further during a long scale-up, so the policy must be able to enlarge it.
        is_scale_up = move.cause == "policy" and job.needs_growth and not is_urgent
        if is_scale_up or compute_peak_worker_load(current, job.demand, ledger.speeds) > job.overload_limit:
            # The job may have caught up by the later steps, so they are not sized for saturated workers.
            steps = divide_long_steps(objective._replace(is_late=False), current, steps, job.view.graph.key_group_count)
    duration_s, growth = (
        objective.estimate_move_s(current, steps[0]),
        get_total_slots(move.demand) / max(get_total_slots(job.demand), 1.0),
    )
    if duration_s > move.max_duration_s and growth < MIN_LARGE_GROWTH:
        return None
    cycle.add_move(PlacedMove(move, steps), must_wait)
    if is_required:
        return math.inf
    # A smaller relief of an overload is within the noise of the loads.
    peak_load = max(best.peak_load, objective.min_peak_load)
    price = price_second(best._replace(peak_load=peak_load + _get_noise_margin(move) * (peak_load > 1)))
    return horizon_s * (current_price - price) - objective.price_move(duration_s)


def _is_filled_by_loans(cycle: Cycle, move: Move, objective: Objective, target: WeightedPlacement) -> bool:
    """Return whether added subtasks carry load while their state loads, and the policy can wait for the end.

    It can if a small move uses nearly every node that the cluster may have, since no large one could follow.
    """
    subtask_count = sum([group.parallelism for group in move.demand.values()])
    is_large = subtask_count >= MIN_LARGE_GROWTH * sum(move.job.parallelism.values())
    return (
        (is_large or move.max_duration_s == math.inf)
        and _is_large_state_growth(move)
        and (
            (not is_large and len(target.layout.node_ids) * MIN_LARGE_GROWTH > cycle.settings.max_nodes)
            or objective._replace(is_late=False).estimate_move_s(move.job.current, target) < _MAX_UNDIVIDED_SCALE_UP_S
        )
    )


def _get_noise_margin(move: Move) -> float:
    """Workers that a migration leaves exactly full would soon be overloaded again."""
    return (move.job.overload_limit - 1) / 2 if move.cause == "overload" else 0.0


def _is_large_state_growth(move: Move) -> bool:
    """Return whether move is a scale-up whose added subtasks would borrow their state while it loads."""
    added_counts = {name: move.demand[name].parallelism - count for name, count in move.job.parallelism.items()}
    return min(added_counts.values()) >= 0 and any(
        count and move.demand[name].subtask_bytes >= MIN_INTERIM_BYTES for name, count in added_counts.items()
    )


def _get_shifted_load(cycle: Cycle, move: Move) -> float:
    """Planning speeds of fluctuating nodes are too imprecise to relocate subtasks for half the saturation margin."""
    job = move.job
    is_shifted = not (job.fits_one_slot or cycle.ledger.fluctuating_node_ids.isdisjoint(job.current.layout.node_ids))
    return (job.saturation_limit - 1) / 2 if move.cause == "policy" and is_shifted else 0.0


def _build_options(cycle: Cycle, move: Move, may_wait: bool) -> SearchOptions:
    # A job that does not run is not made to wait for a node that cannot be requested yet.
    may_wait &= not (move.cause == "start" and cycle.settings.is_growth_blocked)
    job = move.job
    min_slots = count_loss_tolerant_slots(cycle, job, move.demand)
    if move.cause == "drain":
        min_slots = min(min_slots, count_held_slots(cycle, job.current.placement))
    elif move.cause == "overload" and not job.fits_one_slot:
        min_slots = max(min_slots, get_total_slots(move.demand) * (1 + _get_noise_margin(move)))
    return SearchOptions(
        NodeFilter(move.excluded_node_ids, move.cause != "consolidation", cycle.add_node if may_wait else None),
        move.evicted_slots,
        move.max_load,
        move.cause == "policy"
        and sum(each.parallelism for each in move.demand.values()) > sum(job.parallelism.values()),
        job.saturation_limit if move.cause == "overload" else math.inf,
        move.cause == "overload" or job.is_urgent or job.autoscaler.is_late(),
        min_slots,
        keeps_nodes=move.cause == "overload",
        large_key_group_bytes=job.view.large_key_group_bytes if move.cause == "start" else {},
        shifted_load=_get_shifted_load(cycle, move),
        prefers_idle_workers=_is_large_state_growth(move),
    )
