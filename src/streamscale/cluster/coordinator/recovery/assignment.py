"""Derives the assignment of a job's next attempt when some of its slots are lost."""

from collections import Counter

from msgspec.structs import replace

from streamscale.checkpoint.manifest import SubtaskLoad
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.recovery.slow_nodes import find_slow_nodes, spare_slow_nodes
from streamscale.cluster.coordinator.recovery.start_spreading import MAX_SPREAD_JOB_SLOTS
from streamscale.cluster.coordinator.rescaling.planning import get_balancing_stats
from streamscale.cluster.coordinator.rescaling.state_fit import list_overfull_nodes
from streamscale.graph.assignment import Assignment
from streamscale.graph.balancing import KeyGroupStats, build_recovery_assignment
from streamscale.scheduler.demand import (
    WORKER_MEMORY_BYTES,
    GroupDemand,
    WeightedPlacement,
    get_footprints,
    get_total_slots,
    get_worker_memory_bytes,
)
from streamscale.scheduler.job_model import SMALL_STATE_BYTES
from streamscale.scheduler.recovery import place_lost_subtasks


def plan_recovery(
    context: JobContext, refusal_counts: Counter[str], avoided_nodes: set[str], now_s: float
) -> Assignment | None:
    """Return an assignment on connected nodes at unchanged parallelism, or None if their disks or memory are full.

    A node that refused once keeps only the workers that took part in the latest checkpoint; after that, none.
    Nor do avoided_nodes keep any. Slow nodes get more load only if the job fits in no other way.
    """
    slow_ids = find_slow_nodes(context)
    assignment = _plan_assignment(context, refusal_counts, avoided_nodes, slow_ids, now_s) if slow_ids else None
    return assignment or _plan_assignment(context, refusal_counts, avoided_nodes, set(), now_s)


def _plan_assignment(
    context: JobContext, refusal_counts: Counter[str], avoided_nodes: set[str], slow_ids: set[str], now_s: float
) -> Assignment | None:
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
    node_ids = {slot.node_id for slot in current.get_slots() - lost_slots}
    stats = get_balancing_stats(context, {})
    demand = {name: _build_demand(context, name, len(slots), stats[name]) for name, slots in current.placement.items()}
    is_small = not node_ids and len(lost_slots) == 1 and get_total_slots(demand) <= MAX_SPREAD_JOB_SLOTS
    state_bytes = sum(group.state_bytes for group in demand.values())
    if is_small and state_bytes <= SMALL_STATE_BYTES:
        available, memory_bytes = nodes.get_available_resources(excluded_nodes, now_s), get_worker_memory_bytes(demand)
        node_ids = set(
            filter(None, [nodes.start_spreader.choose_node(available, memory_bytes, 2 * state_bytes, now_s)])
        )
    if not (is_small and node_ids):
        node_ids |= nodes.select_candidates(8 + 2 * len(lost_slots), excluded_nodes, now_s)
    resources = {
        key: replace(nodes.get_free_resources(key), speed=current.node_speeds.get(key, 1.0)) for key in sorted(node_ids)
    }
    for node_id in node_ids & excluded_nodes:
        resources[node_id] = replace(resources[node_id], free_disk_bytes=0, is_accepting=False)
    for node_id in node_ids & slow_ids:
        resources[node_id].is_accepting = False
    weighted = WeightedPlacement(current.placement, current.shares)
    # Reservations follow the measured load only roughly, and the difference is not another job's load.
    for node_id, footprint in get_footprints(weighted, weighted, demand).items():
        if node_id in resources:
            resources[node_id].free_slots += nodes.get_reserved_slots(node_id, context.name) - footprint.reserved_slots
    while target := place_lost_subtasks(weighted, lost_slots, demand, resources):
        target = spare_slow_nodes(weighted, target, slow_ids)
        stats = get_balancing_stats(context, target.placement)
        assignment = build_recovery_assignment(0, target.placement, target.shares, current, stats)
        if not (overfull_ids := list_overfull_nodes(context, assignment)):
            speeds = {key: speed for key, speed in current.node_speeds.items() if key in nodes}
            return replace(assignment, generation=context.allocate_generation(), node_speeds=speeds)
        # The search assumes that a subtask's state is in proportion to its share.
        if not any(resources[node_id].free_disk_bytes for node_id in overfull_ids):
            break
        for node_id in overfull_ids:
            resources[node_id].free_disk_bytes = 0
    return None


def _build_demand(context: JobContext, group: str, parallelism: int, stats: KeyGroupStats) -> GroupDemand:
    load = context.loads.get(group, SubtaskLoad())
    busy_slots = context.measurements.busy_slots.get(group, parallelism * load.cpu)
    is_divisible = stats.is_divisible(busy_slots, parallelism)
    state_bytes, memory_bytes = context.measurements.state_bytes.get(group, 0), load.worker_memory_bytes
    return GroupDemand(parallelism, busy_slots, state_bytes, is_divisible, (), memory_bytes or WORKER_MEMORY_BYTES)
