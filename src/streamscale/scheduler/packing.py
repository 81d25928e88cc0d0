"""Packs sized jobs onto an empty cluster, for the static and ideal node counts."""

from collections.abc import Iterable

from streamscale.errors import InvalidInputError
from streamscale.graph.fitting import DISK_FILL_LIMIT
from streamscale.scheduler.demand import JobDemand, NodeCapacity, WeightedPlacement, get_footprints, get_total_slots
from streamscale.scheduler.ledger import Ledger
from streamscale.scheduler.placement import NodeFilter, place_job


def count_required_nodes(demands: Iterable[JobDemand], capacity: NodeCapacity) -> int:
    """Return the nodes that the scheduler uses for demands when it places the largest job first."""
    ledger = Ledger()
    nodes = NodeFilter(add_node=lambda: ledger.add_node(str(len(ledger.nodes)), capacity))
    for index, demand in enumerate(sorted(demands, key=get_total_slots, reverse=True)):
        placement = place_job(ledger, demand, nodes)
        if placement is None:
            name = max(demand, key=lambda name: demand[name].subtask_bytes)
            raise InvalidInputError(
                f"a subtask of {name!r} has {demand[name].subtask_bytes} bytes of state; expected at most "
                f"{DISK_FILL_LIMIT:.0%} of a node's disk of {capacity.disk_bytes} bytes"
            )
        weighted = WeightedPlacement(placement)
        ledger.set_footprints(str(index), get_footprints(weighted, weighted, demand))
    return sum(node.is_in_use for node in ledger.nodes.values())
