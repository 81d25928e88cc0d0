"""The reservations of a job with 20 forward groups, most of which need less than one slot at scale 1."""

import math

from streamscale.scheduler.demand import GroupDemand, NodeCapacity, WeightedPlacement, get_footprints
from streamscale.scheduler.ledger import Ledger
from streamscale.scheduler.placement import NodeFilter, place_job

CAPACITY = NodeCapacity(slot_count=2, memory_bytes=2**32, disk_bytes=2**32)
RESERVED_SLOTS = (1.3, 1.35, 2.3, 1.7, *(0.82 - 0.03 * index for index in range(16)))


def create_deep_job(scale):
    """Return a ledger that holds only the job, its demand, and its placement at equal shares."""
    ledger = Ledger()
    demand = {
        str(index): GroupDemand(math.ceil(scale * slots), scale * slots) for index, slots in enumerate(RESERVED_SLOTS)
    }
    nodes = NodeFilter(add_node=lambda: ledger.add_node(f"n{len(ledger.nodes)}", CAPACITY))
    current = WeightedPlacement(place_job(ledger, demand, nodes))
    ledger.set_footprints("job", get_footprints(current, current, demand))
    return ledger, demand, current
