"""What an assignment puts on each node's disk, by the sizes of the key groups that it assigns."""

from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from streamscale.cluster.coordinator.context import JobContext
from streamscale.graph.assignment import Assignment, Slot


@dataclass(slots=True)
class DiskUsage:
    """One job's state on one node."""

    current_bytes: int = 0
    transit_bytes: int = 0  # a subtask keeps its old state until the commit
    target_bytes: int = 0

    def exceeds_limit(self, limit_bytes: int) -> bool:
        """A node that is over limit_bytes already may keep or reduce its state."""
        if self.current_bytes > limit_bytes:
            return self.target_bytes > self.current_bytes
        return self.transit_bytes > limit_bytes


def compute_disk_usage(context: JobContext, target: Assignment) -> dict[str, DiskUsage]:
    """Return the usage by node ID for a change from the job's assignment to target."""
    before, after = (_sum_subtask_bytes(context, each) for each in (context.deployment.assignment, target))
    usages: dict[str, DiskUsage] = defaultdict(DiskUsage)
    for key in before | after:
        usage, current_bytes, target_bytes = usages[key[1].node_id], before.get(key, 0), after.get(key, 0)
        usage.current_bytes += current_bytes
        usage.transit_bytes += max(current_bytes, target_bytes)
        usage.target_bytes += target_bytes
    return usages


def list_overfull_nodes(context: JobContext, target: Assignment) -> list[str]:
    """Return the connected nodes whose disks cannot hold what target adds to them."""
    return [
        node_id
        for node_id, usage in compute_disk_usage(context, target).items()
        if node_id in context.nodes and usage.exceeds_limit(context.nodes.get_disk_limit_bytes(node_id, context.name))
    ]


def list_overfull_nodes_at_start(context: JobContext, target: Assignment) -> list[str]:
    """Like list_overfull_nodes, for a job that does not run. It keeps no old copies."""
    return [
        node_id
        for node_id, usage in compute_disk_usage(context, target).items()
        if node_id in context.nodes
        and usage.target_bytes > max(usage.current_bytes, context.nodes.get_disk_limit_bytes(node_id, context.name))
    ]


def is_restored_state_too_large(context: JobContext) -> bool:
    """Return whether a savepoint has replaced the job's state with one that its assignment's disks cannot hold."""
    committed = context.committed
    # A restore takes a savepoint of the state that it replaces.
    replaced = committed.savepoints[-1] if committed.savepoints else None
    if replaced is None or replaced.epoch != committed.epoch:
        return False
    if all(size in (0, replaced.state_bytes.get(operator)) for operator, size in committed.state_bytes.items()):
        return False
    return any(
        node_id in context.nodes
        and usage.target_bytes > max(0, context.nodes.get_disk_limit_bytes(node_id, context.name))
        for node_id, usage in compute_disk_usage(context, context.deployment.assignment).items()
    )


def _sum_subtask_bytes(context: JobContext, assignment: Assignment) -> dict[tuple[str, Slot], int]:
    """Return the state of each forward group on each slot."""
    totals: dict[tuple[str, Slot], int] = defaultdict(int)
    for group, slots in assignment.placement.items():
        owners = assignment.get_owners(group)
        sizes = np.bincount(owners, context.measurements.get_key_group_bytes(group, len(owners)), len(slots))
        for slot, size_bytes in zip(slots, sizes.tolist(), strict=True):
            totals[group, slot] += int(size_bytes)
    return totals
