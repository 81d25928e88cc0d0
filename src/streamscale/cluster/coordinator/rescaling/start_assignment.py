"""Fits the key groups of a job that does not run to the disks of a requested placement."""

from collections import Counter
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.rescaling.state_fit import list_overfull_nodes_at_start
from streamscale.graph.assignment import Assignment, get_node_ids
from streamscale.graph.fitting import DISK_FILL_LIMIT, assign_to_smallest_subtasks, select_large_key_groups


def get_large_key_group_bytes(context: JobContext) -> dict[str, list[int]]:
    """Return JobSummary.large_key_group_bytes."""
    return {
        group: sizes[key_groups].tolist()
        for group, sizes in _get_key_group_sizes(context).items()
        if len(key_groups := _select_large_key_groups(context, sizes))
    }


def fit_assignment_to_disks(context: JobContext, target: Assignment) -> Assignment:
    """Return target, with other owners if its own overfill a disk. The result can still overfill one.

    The nodes of target must be connected.
    """
    if not list_overfull_nodes_at_start(context, target):
        return target
    sizes, placement = _get_key_group_sizes(context), target.placement
    limits = {key: context.nodes.get_disk_limit_bytes(key, context.name) for key in get_node_ids(placement)}
    owners, used_bytes = {group: target.get_owners(group).copy() for group in sizes}, Counter[str]()
    for group, group_sizes in sizes.items():  # The controller has reserved disk space for these owners.
        key_groups = _select_large_key_groups(context, group_sizes)
        owners[group][key_groups] = assign_to_smallest_subtasks(group_sizes[key_groups], len(placement[group]))
    subtasks = {group: {slot.node_id: index for index, slot in enumerate(placement[group])} for group in sizes}
    entries = [(size, group, index) for group in sizes for index, size in enumerate(sizes[group].tolist()) if size]
    for size, group, key_group in sorted(entries, reverse=True):
        node_id = placement[group][owners[group][key_group]].node_id
        if used_bytes[node_id] + size > DISK_FILL_LIMIT * limits[node_id]:
            emptiest_id = max([node_id, *subtasks[group]], key=lambda key: limits[key] - used_bytes[key])
            if emptiest_id != node_id:
                node_id, owners[group][key_group] = emptiest_id, subtasks[group][emptiest_id]
        used_bytes[node_id] += size
    return replace(target, owners=target.owners | {group: each.tobytes() for group, each in owners.items()})


def _get_key_group_sizes(context: JobContext) -> dict[str, NDArray[Any]]:
    """Return them for each forward group that has state."""
    measurements, count = context.measurements, context.record.graph.key_group_count
    return {
        group: measurements.get_key_group_bytes(group, count)
        for group, size in measurements.state_bytes.items()
        if size
    }


def _select_large_key_groups(context: JobContext, sizes: NDArray[Any]) -> NDArray[np.int64]:
    return select_large_key_groups(sizes, context.nodes.get_min_disk_bytes() or np.inf)
