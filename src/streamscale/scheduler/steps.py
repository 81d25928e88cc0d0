"""Divides a long move into rescales, of which the first brings relief soon."""

import itertools
import math

import numpy as np

from streamscale.graph.assignment import get_slot_shares
from streamscale.scheduler.demand import (
    WeightedPlacement,
    compute_peak_worker_load,
    compute_worker_loads,
    divide_among_subtasks,
)
from streamscale.scheduler.job_model import SMALL_STATE_BYTES
from streamscale.scheduler.objective import RESCALE_OVERHEAD_S, Objective, Transfer
from streamscale.scheduler.shares import LOAD_TOLERANCE

# No other rescale can start during a step, and its workers add no capacity until it ends.
MAX_STEP_S = 15.0
# Each step adds a switch, and small shares distort the policy's estimates, so shorter moves stay whole.
_MIN_DIVIDED_STEP_S = 90.0


def plan_steps(
    objective: Objective,
    current: WeightedPlacement,
    target: WeightedPlacement,
    key_group_count: int,
    max_first_s: float = math.inf,
) -> list[WeightedPlacement]:
    """Return the rescales that lead from current to target at the lowest price. The last one is target.

    All have the subtasks of target. New workers start with a fraction of their share, which each step doubles. Running
    workers are busy and load state slowly, so they gain only in the last step, or what a node that is being left sheds.
    The first step takes at most max_first_s if it can.
    """

    def price_step(before: WeightedPlacement, after: WeightedPlacement) -> float:
        duration_s = objective.estimate_move_s(before, after)
        peak_load = compute_peak_worker_load(before, objective.demand, objective.speeds)
        return objective.price_move(duration_s) + objective.price_overload(peak_load) * duration_s

    best = steps = [target]
    if not _is_worth_halving(objective, current, target):
        return best

    def rank_steps(first: WeightedPlacement, later_price: float) -> tuple[float, float]:
        excess_s = max(0.0, objective.estimate_move_s(current, first) - max_first_s)
        return round(excess_s), price_step(current, first) + later_price

    best_rank, later_price = rank_steps(target, 0.0), 0.0
    for exponent in itertools.count():
        first = _reduce_new_shares(objective, current, target, 0.5**exponent, key_group_count)
        if not exponent and objective.estimate_move_s(current, first) > objective.estimate_move_s(current, target) / 2:
            continue
        if first == steps[0] or not _is_worth_halving(objective, current, steps[0]):
            break
        later_price += price_step(first, steps[0])
        steps = [first, *steps]
        if (rank := rank_steps(first, later_price)) < best_rank:
            best, best_rank = steps, rank
        elif len(steps) > len(best) + 1:
            break
    return best


def divide_long_steps(
    objective: Objective, current: WeightedPlacement, steps: list[WeightedPlacement], key_group_count: int
) -> list[WeightedPlacement]:
    """Divide each long step that keeps all workers into equal ones of about MAX_STEP_S."""
    pairs = itertools.pairwise([current, *steps])
    return [step for before, after in pairs for step in _divide_step(objective, before, after, key_group_count)]


def _divide_step(
    objective: Objective, before: WeightedPlacement, after: WeightedPlacement, key_group_count: int
) -> list[WeightedPlacement]:
    if (duration_s := objective.estimate_move_s(before, after)) < _MIN_DIVIDED_STEP_S:
        return [after]
    step_count, changes = int(duration_s / MAX_STEP_S), {}
    for name, group in objective.demand.items():
        old, new = (get_slot_shares(each.placement[name], each.shares.get(name)) for each in (before, after))
        if group.state_bytes and old != new:
            if not group.is_divisible or old.keys() - new.keys():
                return [after]
            changes[name] = old, new
            # Each new subtask starts with at least two key groups.
            step_count = min([step_count, *(int(new[slot] * key_group_count / 2) for slot in new.keys() - old.keys())])
    steps = []
    for index in range(1, step_count):
        shares, fraction = dict(after.shares), index / step_count
        for name, (old, new) in changes.items():
            slot_shares = {slot: fraction * share + (1 - fraction) * old.get(slot, 0.0) for slot, share in new.items()}
            shares[name] = divide_among_subtasks(after.placement[name], slot_shares)
        steps.append(WeightedPlacement(after.placement, shares))
    return [*steps, after]


def _is_worth_halving(objective: Objective, current: WeightedPlacement, target: WeightedPlacement) -> bool:
    """Return whether half of the transfer takes longer than the overhead of another rescale.

    The rescales of a wide job with small state are slow for other reasons, which transfer_slowdown also counts.
    """
    is_large = Transfer(current, target, objective.demand).received_bytes.max() > SMALL_STATE_BYTES
    return is_large and objective.estimate_move_s(current, target) > 3 * RESCALE_OVERHEAD_S


def _reduce_new_shares(
    objective: Objective, current: WeightedPlacement, target: WeightedPlacement, fraction: float, key_group_count: int
) -> WeightedPlacement:
    """Return target with fraction of the share of each new worker that gets state, but at least two key groups."""
    shares, loads = dict(target.shares), compute_worker_loads(current, objective.demand, objective.speeds)
    # A worker that an earlier step has given a part of its share is still mostly idle.
    running_slots = {slot for slot, index in current.layout.worker_indexes.items() if loads[index] >= loads.max() / 2}
    for name, slots in target.placement.items():
        if not (objective.demand[name].state_bytes and objective.demand[name].is_divisible):
            continue
        old, new = (get_slot_shares(each.placement[name], each.shares.get(name)) for each in (current, target))
        final, held = np.array(list(new.values())), np.array([old.get(slot, 0.0) for slot in new])
        is_idle, is_kept = np.array([slot not in running_slots for slot in new]), held > 0
        if not is_kept.any():
            continue
        step = held + np.maximum(final - held, 0.0) * fraction * is_idle
        step = np.where(is_kept, step, np.minimum(final, np.maximum(step, 2 / key_group_count)))
        surplus, excess = np.maximum(held - final, 0.0), step.sum() - 1
        if excess > 0 and surplus.any():
            step -= surplus * excess / surplus.sum()
        else:
            step -= final * is_kept * excess / (final @ is_kept)
        if not np.allclose(step, final, rtol=LOAD_TOLERANCE, atol=0):
            shares[name] = divide_among_subtasks(slots, dict(zip(new, step.tolist(), strict=True)))
    return WeightedPlacement(target.placement, shares)
