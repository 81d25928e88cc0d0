"""Divides a long move of an overloaded job into rescales, of which the first brings relief soon."""

import itertools

from streamscale.graph.assignment import get_slot_shares
from streamscale.scheduler.demand import WeightedPlacement, compute_peak_worker_load, divide_among_subtasks
from streamscale.scheduler.objective import RESCALE_OVERHEAD_S, Objective


def plan_steps(
    objective: Objective, current: WeightedPlacement, target: WeightedPlacement, key_group_count: int
) -> list[WeightedPlacement]:
    """Return the rescales that lead from current to target at the lowest price. The last one is target.

    All have the subtasks of target. New ones start with a fraction of their share, which each step doubles. The rest
    of their group carries the remainder, so the state of a node that is being left goes to many nodes at first.
    """

    def price_step(before: WeightedPlacement, after: WeightedPlacement) -> float:
        duration_s = objective.estimate_move_s(before, after)
        peak_load = compute_peak_worker_load(before, objective.demand, objective.speeds)
        return objective.price_move(duration_s) + objective.price_overload(peak_load) * duration_s

    best = steps = [target]
    if not _is_worth_halving(objective, current, target):
        return best
    best_price, later_price = price_step(current, target), 0.0
    for exponent in itertools.count(1):
        first = _reduce_new_shares(objective, current, target, 0.5**exponent, key_group_count)
        if first == steps[0] or not _is_worth_halving(objective, current, steps[0]):
            break
        later_price += price_step(first, steps[0])
        steps = [first, *steps]
        if (price := price_step(current, first) + later_price) < best_price:
            best, best_price = steps, price
    return best


def _is_worth_halving(objective: Objective, current: WeightedPlacement, target: WeightedPlacement) -> bool:
    """Return whether half of the transfer takes longer than the overhead of another rescale."""
    return objective.estimate_move_s(current, target) > 3 * RESCALE_OVERHEAD_S


def _reduce_new_shares(
    objective: Objective, current: WeightedPlacement, target: WeightedPlacement, fraction: float, key_group_count: int
) -> WeightedPlacement:
    """Return target with fraction of the share of each new subtask that has state, but at least two key groups."""
    shares = dict(target.shares)
    for name, slots in target.placement.items():
        group, slot_shares = objective.demand[name], get_slot_shares(slots, target.shares.get(name))
        running_slots = set(current.placement[name])
        reduced = {
            slot: min(share, max(share * fraction, 2 / key_group_count))
            for slot, share in slot_shares.items()
            if slot not in running_slots
        }
        if group.state_bytes and group.is_divisible and 0 < len(reduced) < len(slot_shares):
            growth = (1 - sum(reduced.values())) / (1 - sum(slot_shares[slot] for slot in reduced))
            shares[name] = divide_among_subtasks(
                slots, {key: each * growth for key, each in slot_shares.items()} | reduced
            )
    return WeightedPlacement(target.placement, shares)
