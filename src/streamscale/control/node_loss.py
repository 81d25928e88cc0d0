"""The capacity that lets a job catch up after losing a node, before a replacement has started."""

from collections import deque
from collections.abc import Collection, Mapping
from operator import itemgetter

from streamscale.control.cycle import Cycle
from streamscale.control.job import ManagedJob
from streamscale.graph.assignment import Placement, get_node_ids
from streamscale.graph.transfer import MAX_BUSY_FRACTION
from streamscale.scheduler.demand import JobDemand, get_total_slots

# The survivors of a lost node may be this busy on average. Levelling leaves the busiest well above that.
DEGRADED_BUSY_FRACTION = 0.8
# Losses come in waves. After each, this many more nodes are expected to be lost before a new one is ready.
FOLLOWING_LOSS_COUNT = 2
# A loss leaves the survivors' subtasks uneven, so it costs a job this multiple of the node's capacity.
LOST_CAPACITY_RATIO = 2.0
MAX_LOST_CAPACITY_FRACTION = 1 / 3
_SIMULTANEOUS_S = 5.0  # nodes that are lost within this time, as with their zone, count as one loss


class RecentLosses:
    """The losses of nodes within the last start-up. A node that must be drained counts as lost."""

    def __init__(self) -> None:
        self.working_node_ids: set[str] = set()  # without those that the last cycle released
        self._times_s = deque[float]()

    def observe_nodes(self, cycle: Cycle) -> bool:
        """Call it in every cycle. Return whether a node was lost since the last one."""
        now_s, times_s = cycle.now_s, self._times_s
        node_ids = {key for key, node in cycle.ledger.nodes.items() if node.is_ready and not node.is_cordoned}
        has_loss, self.working_node_ids = not self.working_node_ids <= node_ids, node_ids
        while times_s and not 0 <= now_s - times_s[0] < cycle.settings.node_startup_s:
            times_s.popleft()
        if has_loss and not (times_s and now_s - times_s[-1] < _SIMULTANEOUS_S):
            times_s.append(now_s)
        return has_loss

    def record_releases(self, node_ids: Collection[str]) -> None:
        self.working_node_ids.difference_update(node_ids)

    def forecast_lost_count(self) -> int:
        """Return how many nodes are expected to be lost before a node that is requested now is ready."""
        return FOLLOWING_LOSS_COUNT * len(self._times_s)

    def forecast_remaining_fraction(self) -> float:
        """Return the part of the ready capacity that those losses leave."""
        lost_fraction = LOST_CAPACITY_RATIO * self.forecast_lost_count() / max(len(self.working_node_ids), 1)
        return 1 - min(lost_fraction, MAX_LOST_CAPACITY_FRACTION)


def count_held_slots(cycle: Cycle, placement: Placement) -> int:
    return cycle.settings.node_capacity.slot_count * len(get_node_ids(placement))


def count_loss_tolerant_slots(cycle: Cycle, job: ManagedJob, demand: JobDemand) -> float:
    """Return the slots on which demand tolerates a lost node, but no more than it needs without packing."""
    settings, utilization = cycle.settings, job.target_utilization
    if settings.node_startup_s <= job.view.settings.freshness_target_s or (slots := get_total_slots(demand)) <= 1:
        return 0.0
    other_slots = max(0, cycle.used_slot_count - count_held_slots(cycle, job.current.placement))
    idle_slots = other_slots * max(0.0, MAX_BUSY_FRACTION - utilization)
    tolerant_slots = slots * utilization / DEGRADED_BUSY_FRACTION + settings.node_capacity.slot_count - idle_slots
    return min(tolerant_slots, _count_unpacked_slots(demand))


def needs_spare_node(cycle: Cycle, demand_slots: Mapping[str, float]) -> bool:
    """Return whether the largest job is packed onto fewer nodes than would tolerate a loss."""
    job = cycle.jobs.get(max(demand_slots.items(), key=itemgetter(1), default=("", 0.0))[0])
    if job is None or not job.is_measured or job.view.settings.policy == "static":
        return False
    pending = cycle.pending.get(job.view.name)
    placement = pending.steps[-1].placement if pending else job.view.pending_placement or job.current.placement
    held_slots = count_held_slots(cycle, placement)
    is_packed = _count_unpacked_slots(job.demand) - held_slots >= cycle.settings.node_capacity.slot_count / 2
    return is_packed and count_loss_tolerant_slots(cycle, job, job.demand) > held_slots


def _count_unpacked_slots(demand: JobDemand) -> float:
    return sum(group.parallelism if group.subtask_slots > 0.5 else group.reserved_slots for group in demand.values())
