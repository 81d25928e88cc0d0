"""What a coordinator decides without a controller: where lost subtasks restart, and whether state fits."""

from collections.abc import Mapping, Set

from msgspec.structs import replace

from streamscale.graph.assignment import Placement, Shares, Slot
from streamscale.scheduler.demand import (
    JobDemand,
    NodeHeadroom,
    WeightedPlacement,
    get_footprints,
    get_total_slots,
    get_transit_bytes,
)
from streamscale.scheduler.levelling import MAX_ABSORBED_GROWTH, LevellingOptions, level_job

# A worker at most this busy catches up quickly, so no load is moved off it.
MIN_LOAD_LIMIT = 0.7
# A larger subtask is restored by its group's survivors in parallel, if that raises their load by at most this factor.
QUICK_RESTORE_BYTES = 128 * 2**20
MAX_PARALLEL_RESTORE_GROWTH = 1.12


def find_state_overflow(
    current: Placement,
    target: Placement,
    state_bytes: Mapping[str, int],
    free_disk_bytes: Mapping[str, int],
    current_shares: Shares | None = None,
    target_shares: Shares | None = None,
) -> str | None:
    """Return the ID of a node that cannot hold what target adds to it, or None if the state fits.

    state_bytes is the total of each forward group, and free_disk_bytes is by node ID.
    """
    before, after = WeightedPlacement(current, current_shares or {}), WeightedPlacement(target, target_shares or {})
    resident_bytes = get_transit_bytes(before, before, state_bytes)
    for node_id, node_bytes in get_transit_bytes(before, after, state_bytes).items():
        if node_bytes - resident_bytes.get(node_id, 0) > max(0, free_disk_bytes.get(node_id, 0)):
            return node_id
    return None


def place_lost_subtasks(
    current: WeightedPlacement, lost_slots: Set[Slot], demand: JobDemand, nodes: Mapping[str, NodeHeadroom]
) -> WeightedPlacement | None:
    """Restart the subtasks of lost_slots on idle slots, and level what does not fit there over the survivors.

    demand holds busy time, without headroom. nodes count the job's surviving subtasks as used. CPU may be
    overcommitted: the result is None only if disk or memory is insufficient.
    """
    worker_count = len({slot for slots in current.placement.values() for slot in slots})
    limit = max(MIN_LOAD_LIMIT, get_total_slots(demand) / worker_count * (1 + 2 * MAX_ABSORBED_GROWTH))
    absorbing_groups = [
        name
        for name, group in demand.items()
        if group.is_divisible
        and group.subtask_bytes >= QUICK_RESTORE_BYTES
        and group.reserved_slots
        <= len(set(current.placement[name]) - lost_slots)
        * max(limit, min(group.subtask_slots * MAX_PARALLEL_RESTORE_GROWTH, (1 + group.subtask_slots) / 2))
    ]
    own_slots = {node_id: each.reserved_slots for node_id, each in get_footprints(current, current, demand).items()}
    nodes = {key: replace(node, free_slots=node.free_slots + own_slots.get(key, 0.0)) for key, node in nodes.items()}
    # Moving a surviving subtask prolongs the restore, so a worker may lose a third of its idle time first.
    options = LevellingOptions(limit, lost_slots, absorbing_groups, move_limit=limit + (1 - limit) / 3)
    result = level_job(current, demand, nodes, options)
    return result.weighted if result else None
