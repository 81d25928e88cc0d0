"""What a coordinator decides without a controller: where lost subtasks restart, and whether state fits."""

from collections import Counter
from collections.abc import Mapping, Set
from typing import NamedTuple

from msgspec.structs import replace

from streamscale.graph.assignment import Placement, Shares, Slot
from streamscale.graph.transfer import MAX_BUSY_FRACTION, estimate_transfer_s
from streamscale.scheduler.demand import (
    GroupDemand,
    JobDemand,
    NodeResources,
    WeightedPlacement,
    get_footprints,
    get_total_slots,
    get_transit_bytes,
)
from streamscale.scheduler.levelling import LevellingOptions, level_job
from streamscale.scheduler.receivers import MAX_SURVIVOR_GROWTH, count_receivers

# A worker at most this busy catches up quickly, so no load is moved off it.
MIN_LOAD_LIMIT = 0.7
# The lag after a recovery that restores nothing: the detection, and the work that is rolled back.
_ROLLBACK_LAG_S = 2.0
# Each receiver reads about 20 segments of a lost subtask, and S3 allows 5,500 reads per second and prefix.
_READ_TIME_PER_RECEIVER_S = 20 / 5500
# More receivers than this share their reads, which then take about as long as those of this many.
MAX_DIRECT_READER_COUNT = 64
# Workers that start together on one node compete for it.
_START_TIME_PER_WORKER_S = 0.06
# Until a controller has moved redistributed subtasks to idle slots or to a new node, without the transfer itself.
_MIGRATION_DELAY_S = 10.0
_NEW_NODE_DELAY_S = 70.0


class _Loss(NamedTuple):
    """A forward group's lost workers."""

    name: str
    demand: GroupDemand
    lost_count: int
    survivor_count: int

    @property
    def fraction(self) -> float:
        return self.lost_count / (self.lost_count + self.survivor_count)

    @property
    def state_bytes(self) -> float:
        return self.fraction * self.demand.state_bytes

    @property
    def receiver_count(self) -> int:
        return count_receivers(self.lost_count, self.state_bytes, self.survivor_count)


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
    current: WeightedPlacement, lost_slots: Set[Slot], demand: JobDemand, nodes: Mapping[str, NodeResources]
) -> WeightedPlacement | None:
    """Spread the subtasks of lost_slots over their groups' survivors, or restart them, whichever adds less lag.

    demand holds busy time, without headroom. nodes count the job's surviving subtasks as used. CPU may be
    overcommitted: the result is None only if disk or memory is insufficient.
    """
    slots = {slot for group_slots in current.placement.values() for slot in group_slots}
    load = get_total_slots(demand) / len(slots)
    losses = [
        _Loss(name, demand[name], lost_count, len(set(group_slots)) - lost_count)
        for name, group_slots in current.placement.items()
        if (lost_count := len(set(group_slots) & lost_slots))
    ]
    surviving_counts = Counter(slot.node_id for slot in slots - lost_slots)
    idle_slots = sum(min(node.free_slots, node.slot_count - surviving_counts[key]) for key, node in nodes.items())
    delay_s = _MIGRATION_DELAY_S if idle_slots >= load * len(lost_slots) else _NEW_NODE_DELAY_S
    redistributed_groups = _select_redistributed_groups(losses, load, delay_s)

    # The time to catch up is the lag divided by the busiest worker's idle time. So a worker keeps its shares while it
    # has 75% of the mean idle time, and its subtasks until a move gains more idle time than it adds lag.
    limit = max(MIN_LOAD_LIMIT, load + max(MAX_SURVIVOR_GROWTH, (MAX_BUSY_FRACTION - load) / 4))
    move_s = estimate_transfer_s(sum(group.state_bytes for group in demand.values()) / len(slots), load)
    move_limit = limit + max(0.0, 1 - limit) * move_s / (move_s + _ROLLBACK_LAG_S)
    own_slots = {node_id: each.reserved_slots for node_id, each in get_footprints(current, current, demand).items()}
    nodes = {key: replace(node, free_slots=node.free_slots + own_slots.get(key, 0.0)) for key, node in nodes.items()}
    options = LevellingOptions(limit, lost_slots, redistributed_groups, move_limit=move_limit)
    result = level_job(current, demand, nodes, options)
    return result.weighted if result else None


def _select_redistributed_groups(losses: list[_Loss], load: float, migration_delay_s: float) -> list[str]:
    """Return the groups whose survivors take over the lost key groups. See journal/wide-outage.md.

    They restore in parallel, but repeat each other's reads, and the job lacks their lost capacity until a migration.
    """

    def estimate_restart_s(restarted: list[_Loss]) -> float:
        slot_count = max(1, sum(loss.lost_count for loss in restarted if loss.state_bytes))
        start_s = _START_TIME_PER_WORKER_S * sum(loss.lost_count for loss in restarted)
        return start_s + estimate_transfer_s(sum(loss.state_bytes for loss in restarted), load, slot_count)

    def estimate_lag_s(redistributed: list[_Loss]) -> float:
        restarted = [loss for loss in losses if loss not in redistributed]
        restore_s = estimate_restart_s(restarted)
        for loss in redistributed:
            restore_s = max(restore_s, estimate_transfer_s(loss.state_bytes / loss.receiver_count, load))
        reader_count = sum(loss.receiver_count - loss.lost_count for loss in redistributed if loss.state_bytes)
        reads_s = _READ_TIME_PER_RECEIVER_S * min(reader_count, MAX_DIRECT_READER_COUNT)
        lost_fraction = max([loss.fraction for loss in redistributed], default=0.0)
        return restore_s + reads_s + lost_fraction * (migration_delay_s + estimate_restart_s(redistributed))

    candidates = [loss for loss in losses if loss.demand.is_divisible and loss.survivor_count]
    candidates.sort(key=lambda loss: loss.fraction)
    best = min((candidates[:count] for count in range(len(candidates) + 1)), key=estimate_lag_s)
    return [loss.name for loss in best]
