"""Keeps lost key groups off the nodes that the shifts have measured as slow. No I/O. See journal/rollback-loans.md.

The first epochs wait for the last receiver, and a slow node would have to lend out what it has just downloaded.
"""

from collections.abc import Container

from streamscale.cluster.coordinator.context import JobContext
from streamscale.graph.assignment import get_node_ids, get_slot_shares
from streamscale.scheduler.demand import WeightedPlacement, divide_among_subtasks
from streamscale.scheduler.job_model import SMALL_STATE_BYTES

# Of the median worker of each forward group. Shifts relieve such a worker at the default utilization.
_MAX_SLOW_SPEED = 0.8


def find_slow_nodes(context: JobContext) -> set[str]:
    """Include the idle nodes that the job has left for their speed. With small state, only those count."""
    assignment, history = context.deployment.assignment, context.shift_history
    used_ids = get_node_ids(assignment.placement)
    speeds = {node_id: speed for node_id, speed in assignment.node_speeds.items() if node_id not in used_ids}
    if history and sum(context.measurements.state_bytes.values()) > SMALL_STATE_BYTES:
        speeds |= history.costs.estimate_node_speeds()
    return {node_id for node_id, speed in speeds.items() if speed < _MAX_SLOW_SPEED}


def spare_slow_nodes(
    current: WeightedPlacement, target: WeightedPlacement, slow_ids: Container[str]
) -> WeightedPlacement:
    """Return target with the shares that slow survivors gain divided among the other receivers of each group."""
    all_shares = dict(target.shares)
    for group, slots in target.placement.items():
        held = get_slot_shares(current.placement[group], current.shares.get(group))
        shares = get_slot_shares(slots, target.shares.get(group))
        gains = {slot: gain for slot, share in shares.items() if (gain := share - held.get(slot, 0.0)) > 1e-5}
        spared = {slot: held[slot] for slot in gains if slot in held and slot.node_id in slow_ids}
        if spared and (receivers := [slot for slot in gains if slot not in spared]):
            added_share = sum(gains[slot] for slot in spared) / len(receivers)
            shares |= spared | {slot: shares[slot] + added_share for slot in receivers}
            all_shares[group] = divide_among_subtasks(slots, shares)
    return WeightedPlacement(target.placement, all_shares)
