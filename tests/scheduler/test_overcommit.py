from streamscale.graph.assignment import Slot
from streamscale.scheduler.demand import (
    WORKER_MEMORY_BYTES,
    GroupDemand,
    NodeCapacity,
    WeightedPlacement,
    get_footprints,
)
from streamscale.scheduler.ledger import Ledger
from streamscale.scheduler.placement import PlacementOptions
from streamscale.scheduler.weighted_placement import overcommit_job


def test_scale_down_whose_state_fits_on_no_node_has_no_placement():
    ledger, current = Ledger(), WeightedPlacement({"group": (Slot("first", 0), Slot("second", 0))})
    for slot in current.placement["group"]:
        ledger.add_node(slot.node_id, NodeCapacity(2, 8 * WORKER_MEMORY_BYTES, disk_bytes=1000))
    ledger.set_footprints("job", get_footprints(current, current, {"group": GroupDemand(2, 1.0, 1200)}))
    assert overcommit_job(ledger, "job", {"group": GroupDemand(1, 1.0, 1200)}, current, PlacementOptions()) is None


def test_small_job_gets_one_worker_on_the_least_loaded_node_of_a_full_cluster():
    ledger = Ledger()
    for node_id, reserved_slots in (("first", 2.0), ("second", 1.999)):
        ledger.add_node(node_id, NodeCapacity(2, 8 * WORKER_MEMORY_BYTES, disk_bytes=1000))
        placement = WeightedPlacement({"group": (Slot(node_id, 0), Slot(node_id, 1))})
        ledger.set_footprints(node_id, get_footprints(placement, placement, {"group": GroupDemand(2, reserved_slots)}))
    result = overcommit_job(
        ledger, "job", dict.fromkeys("ab", GroupDemand(1, 0.1)), WeightedPlacement({}), PlacementOptions()
    )
    assert result.weighted.placement == dict.fromkeys("ab", (Slot("second", 0),))
