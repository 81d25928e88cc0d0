"""Derives the assignment of a job's next attempt when some of its slots are lost."""

from collections import Counter

import numpy as np
from numpy.typing import NDArray

from streamscale.checkpoint.manifest import SubtaskLoad
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.planning import get_balancing_stats
from streamscale.graph.assignment import Assignment, Placement, Slot, get_node_ids
from streamscale.graph.balancing import KeyGroupStats, build_assignment, find_moved_key_groups
from streamscale.scheduler.demand import GroupDemand
from streamscale.scheduler.recovery import NodeHeadroom, place_lost_subtasks

# A survivor reads every segment of a lost subtask, however few of its key groups it takes. Beyond this many pairs of
# them the store's request rate delays the recovery, so fewer survivors take more each. See journal/wide-rescale.md.
MAX_RESTORE_PAIR_COUNT = 200
MIN_SURVIVORS_PER_LOST_SLOT = 5
_NO_SLOT = Slot("", 0)


def plan_recovery(
    context: JobContext, refusal_counts: Counter[str], avoided_nodes: set[str], now_s: float
) -> Assignment | None:
    """Return an assignment on connected nodes at unchanged parallelism, or None if there is no room for one.

    A node that refused once keeps only the workers that took part in the latest checkpoint; after that, none.
    Nor do avoided_nodes keep any.
    """
    current, nodes = context.deployment.assignment, context.nodes
    cold_slots = context.committed.cold_slots
    excluded_nodes = avoided_nodes | refusal_counts.keys()  # they take no further subtask
    lost_slots = {
        slot
        for slot in current.get_slots()
        if slot.node_id not in nodes
        or slot.node_id in avoided_nodes
        or refusal_counts[slot.node_id] >= (1 if slot in cold_slots else 2)
    }
    if not lost_slots:
        return current
    survivors = {
        group: tuple(_NO_SLOT if slot in lost_slots else slot for slot in slots)
        for group, slots in current.placement.items()
    }
    node_ids = get_node_ids(survivors) | nodes.select_candidates(8 + 2 * len(lost_slots), excluded_nodes, now_s)
    headrooms = {
        node_id: NodeHeadroom(0, 0, 0, 0) if node_id in excluded_nodes else nodes.get_headroom(node_id)
        for node_id in sorted(node_ids - {_NO_SLOT.node_id})
    }
    state_bytes = context.measurements.state_bytes
    demand = {
        group: GroupDemand(count, count * context.loads.get(group, SubtaskLoad()).cpu, state_bytes.get(group, 0))
        for group, count in current.get_parallelism().items()
    }
    placement = place_lost_subtasks(survivors, demand, headrooms)
    if placement is None:
        return None
    assignment = Assignment(context.allocate_generation(), placement, _spread_key_groups(context, placement, True))
    if _fits_on_disks(context, assignment):
        return assignment
    # place_lost_subtasks has checked the disks for equal shares.
    return Assignment(assignment.generation, placement, _spread_key_groups(context, placement, False))


def _fits_on_disks(context: JobContext, assignment: Assignment) -> bool:
    stats, added_bytes = get_balancing_stats(context, {}), Counter[str]()
    for group, slots in assignment.placement.items():
        is_moved = find_moved_key_groups(context.deployment.assignment, assignment, group)
        subtask_bytes = np.bincount(assignment.get_owners(group)[is_moved], stats[group].state_bytes[is_moved])
        for index in np.flatnonzero(subtask_bytes):
            added_bytes[slots[index].node_id] += int(subtask_bytes[index])
    return all(size <= context.nodes.get_headroom(node_id).free_disk_bytes for node_id, size in added_bytes.items())


def _spread_key_groups(context: JobContext, placement: Placement, limits_receivers: bool) -> dict[str, bytes]:
    """Balance each changed forward group over its distinct slots: subtasks on one slot share one thread."""
    current, graph = context.deployment.assignment, context.record.graph
    # If every subtask had and has a slot of its own, each keeps its key groups, so no survivor has to load any.
    changed = [
        group
        for group, slots in placement.items()
        if slots != current.placement[group] and not len(slots) == len(set(slots)) == len(set(current.placement[group]))
    ]
    old_distinct = {group: tuple(dict.fromkeys(current.placement[group])) for group in changed}
    new_distinct = {group: tuple(dict.fromkeys(placement[group])) for group in changed}
    previous = Assignment(0, old_distinct, _reindex_owners(current, old_distinct))
    stats = get_balancing_stats(context, new_distinct)
    absorbed = {group: _list_absorbed_subtasks(current.placement[group], placement[group]) for group in changed}
    receiver_count = max(
        MIN_SURVIVORS_PER_LOST_SLOT, MAX_RESTORE_PAIR_COUNT // max(1, sum(map(len, absorbed.values())))
    )
    stateful_groups = {graph.group_names[operator.name] for operator in graph.operators if operator.is_stateful}
    owners = dict(current.owners)
    for group in changed:
        is_wide = 0 < receiver_count * len(absorbed[group]) < len(new_distinct[group])
        if limits_receivers and is_wide and group in stateful_groups:
            owners[group] = _assign_to_few_slots(
                current.get_owners(group), stats[group], absorbed[group], placement[group], receiver_count
            )
        else:
            balanced = build_assignment(0, {group: new_distinct[group]}, graph.key_group_count, previous, stats)
            owners |= _reindex_owners(balanced, {group: placement[group]})
    return owners


def _list_absorbed_subtasks(old_slots: tuple[Slot, ...], new_slots: tuple[Slot, ...]) -> list[int]:
    """Return the subtasks of a forward group that moved to the slot of a survivor, or of an earlier subtask."""
    surviving_slots = {old for old, new in zip(old_slots, new_slots, strict=True) if old == new}
    return [
        index
        for index, slot in enumerate(new_slots)
        if slot != old_slots[index] and (slot in surviving_slots or new_slots.index(slot) < index)
    ]


def _assign_to_few_slots(
    old_owners: NDArray[np.uint16],
    stats: KeyGroupStats,
    absorbed: list[int],
    slots: tuple[Slot, ...],
    receiver_count: int,
) -> bytes:
    """Divide each absorbed subtask's key groups among receiver_count of the least loaded slots."""
    owners, subtask_loads = old_owners.copy(), np.bincount(old_owners, stats.loads, len(slots))
    slot_subtasks: dict[Slot, list[int]] = {}
    for index in sorted(set(range(len(slots))) - set(absorbed)):
        slot_subtasks.setdefault(slots[index], []).append(index)
    candidates = [each[0] for each in sorted(slot_subtasks.values(), key=lambda each: subtask_loads[each].sum())]
    senders = np.intersect1d(absorbed, old_owners)  # an earlier recovery can have left a subtask without key groups
    for offset, subtask in enumerate(senders):
        key_groups = np.flatnonzero(old_owners == subtask)
        receivers = candidates[offset :: len(senders)][:receiver_count]
        owners[key_groups[np.argsort(-stats.loads[key_groups], kind="stable")]] = np.resize(receivers, len(key_groups))
    return owners.tobytes()


def _reindex_owners(assignment: Assignment, placement: Placement) -> dict[str, bytes]:
    """Give each key group to the first subtask of placement that runs on its slot in assignment."""
    owners = {}
    for group, slots in placement.items():
        indexes = np.array([slots.index(slot) for slot in assignment.placement[group]], "<u2")
        owners[group] = indexes[assignment.get_owners(group)].tobytes()
    return owners
