"""The checks of a rescale request against P3 and P5, and its removal from the job record."""

import msgspec

from streamscale.checkpoint.manifest import RescaleRecord
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.rescaling.state_fit import list_overfull_nodes, list_overfull_nodes_at_start
from streamscale.cluster.records import JobRecord, RescaleRequest, apply_bounds, get_bounds
from streamscale.errors import InvalidInputError
from streamscale.graph.assignment import Assignment, Placement, get_node_ids
from streamscale.graph.spec import JobGraph
from streamscale.scheduler.recovery import find_state_overflow

WITHDRAWAL_REASON = "the controller withdrew the request for a more urgent one"
DISK_ERROR_PREFIX = "the state would not fit on the disk of node"


def find_bounds_violation(placement: Placement, graph: JobGraph) -> str | None:
    if placement.keys() != graph.groups.keys():
        return f"the placement has forward groups {sorted(placement)}; expected {sorted(graph.groups)}"
    for name, group in graph.groups.items():
        if not group.min_parallelism <= len(placement[name]) <= group.max_parallelism:
            bounds = f"{group.min_parallelism} to {group.max_parallelism}"
            return f"parallelism {len(placement[name])} of {name!r} is outside its bounds of {bounds}"
    return None


def find_request_error(request: RescaleRequest, record: JobRecord, generation: int) -> str | None:
    """Return why request must be refused for a job whose assignment has generation, if it must."""
    if record.desired_state != "running":
        return "the job is cancelled"
    if request.is_withdrawn:
        return WITHDRAWAL_REASON
    if request.expected_generation != generation:
        return f"the request expects generation {request.expected_generation}, but the job is at {generation}"
    if request.bounds != get_bounds(record.graph):
        return "the parallelism bounds changed after the decision"
    try:
        return find_bounds_violation(request.placement, apply_bounds(record.graph, request.new_bounds))
    except InvalidInputError as error:
        return str(error)


def find_capacity_error(context: JobContext, target: Assignment) -> str | None:
    """Return why the nodes of target, which must be connected, cannot run its workers, if they cannot."""
    placement = target.placement
    faults = context.nodes.store_faults.faults
    if node_ids := faults.keys() & get_node_ids(placement):
        return faults[min(node_ids)]
    resources = {node_id: context.nodes.get_free_resources(node_id) for node_id in get_node_ids(placement)}
    for slots in placement.values():
        for slot in slots:
            if not 0 <= slot.index < resources[slot.node_id].slot_count:
                return f"node {slot.node_id} has no slot {slot.index}"
    return None


def find_disk_error(context: JobContext, target: Assignment, is_running: bool) -> str | None:
    """Return why the state does not fit on the nodes of target, if it does not."""
    node_id = min((list_overfull_nodes if is_running else list_overfull_nodes_at_start)(context, target), default=None)
    if node_id is None and not is_running:  # Its agents reserve by shares.
        current, placement = context.deployment.assignment, target.placement
        free_bytes = {key: context.nodes.get_free_resources(key).free_disk_bytes for key in get_node_ids(placement)}
        state_bytes = {group: context.measurements.state_bytes.get(group, 0) for group in placement}
        node_id = find_state_overflow(
            current.placement, placement, state_bytes, free_bytes, current.shares, target.shares
        )
    return None if node_id is None else f"{DISK_ERROR_PREFIX} {node_id}"


def clear_request(record: JobRecord, rescale: RescaleRecord) -> JobRecord | None:
    """Return record without the request that rescale ended, or None if record no longer holds that request."""
    request, graph = record.rescale, record.graph
    if request is None or request.rescale_id != rescale.rescale_id:
        return None
    if rescale.outcome == "completed" and request.new_bounds and request.bounds == get_bounds(graph):
        graph = apply_bounds(graph, request.new_bounds)
    return msgspec.structs.replace(record, graph=graph, rescale=None)
