import numpy as np
import pytest

from streamscale.graph.assignment import Slot, get_node_ids
from streamscale.scheduler import recovery
from streamscale.scheduler.demand import (
    GroupDemand,
    NodeResources,
    WeightedPlacement,
    compute_peak_worker_load,
    get_footprints,
    get_total_slots,
)
from streamscale.scheduler.recovery import find_state_overflow
from tests.scheduler.deep_job import create_deep_job

MEMORY_BYTES = 2**30


def place_lost_subtasks(placement, demand, nodes):
    result = recover_placement(WeightedPlacement(placement), demand, nodes)
    return result and result.placement


def recover_placement(current, demand, nodes):
    lost_slots = {slot for slots in current.placement.values() for slot in slots if slot.node_id not in nodes}
    return recovery.place_lost_subtasks(current, lost_slots, demand, nodes)


@pytest.mark.parametrize(("scale", "max_imbalance"), [(1, 1.1), (6, 1.08), (200, 1.04)])
def test_busiest_survivor_stays_near_the_mean(scale, max_imbalance):
    _, reserved, current = create_deep_job(scale)
    demand = {name: GroupDemand(group.parallelism, 0.75 * group.reserved_slots) for name, group in reserved.items()}
    footprints = get_footprints(current, current, demand)
    for lost_id in list(footprints)[:: len(footprints) // 10 + 1]:
        nodes = {key: NodeResources(2, 2 - each.reserved_slots, MEMORY_BYTES, 1000) for key, each in footprints.items()}
        del nodes[lost_id]
        result = recover_placement(current, demand, nodes)
        assert get_node_ids(result.placement) <= nodes.keys()
        mean_load = get_total_slots(demand) / (2 * len(nodes))
        assert all(np.isclose(sum(shares), 1, atol=1e-3) for shares in result.shares.values())
        assert compute_peak_worker_load(result, demand) <= max_imbalance * max(mean_load, recovery.MIN_LOAD_LIMIT)


def test_small_job_restarts_on_one_worker():
    placement, demand = dict.fromkeys("abc", (Slot("lost", 0),)), dict.fromkeys("abc", GroupDemand(1, 0.1))
    nodes = {"full": NodeResources(2, 0.1, MEMORY_BYTES, 1000), "free": NodeResources(2, 1.0, MEMORY_BYTES, 1000)}
    assert place_lost_subtasks(placement, demand, nodes) == dict.fromkeys("abc", (Slot("free", 0),))


def test_lost_subtask_takes_an_idle_slot_and_survivors_stay():
    placement = {"a": (Slot("n0", 0), Slot("lost", 0), Slot("n0", 1))}
    nodes = {"n0": NodeResources(2, 0.6, MEMORY_BYTES, 1000), "n1": NodeResources(2, 2.0, MEMORY_BYTES, 1000)}
    result = place_lost_subtasks(placement, {"a": GroupDemand(3, 2.1, 300)}, nodes)
    assert result == {"a": (Slot("n0", 0), Slot("n1", 0), Slot("n0", 1))}


def test_without_an_idle_slot_every_survivor_takes_a_part_of_the_lost_subtask():
    survivors = tuple(Slot(f"n{index}", 0) for index in range(9))
    placement = {"wide": (*survivors, Slot("lost", 0)), "other": (Slot("n9", 0),)}
    nodes = {f"n{index}": NodeResources(1, 0.3, MEMORY_BYTES, 1000) for index in range(10)}
    demand = {"wide": GroupDemand(10, 7.0), "other": GroupDemand(1, 0.6)}
    result = recover_placement(WeightedPlacement(placement), demand, nodes)
    assert len(result.placement["wide"]) == 10
    # Another job uses 0.1 of n9.
    assert compute_peak_worker_load(result, demand) == pytest.approx((7.0 + 0.6 + 0.1) / 10, abs=0.005)


def test_large_state_is_restored_by_many_nodes_instead_of_one_idle_slot():
    survivors = tuple(Slot(f"n{index}", 0) for index in range(9))
    nodes = {f"n{index}": NodeResources(1, 0.3 if index < 9 else 1.0, MEMORY_BYTES, 2**40) for index in range(10)}
    result = place_lost_subtasks({"a": (*survivors, Slot("lost", 0))}, {"a": GroupDemand(10, 7.0, 2**34)}, nodes)
    assert set(result["a"]) == set(survivors)


def recover_beside_spare_node(current, demand):
    """Each node has one slot, except for a spare with 50."""
    footprints = get_footprints(current, current, demand)
    nodes = {key: NodeResources(1, 1 - each.reserved_slots, MEMORY_BYTES, 2**40) for key, each in footprints.items()}
    del nodes["lost"]
    return recover_placement(current, demand, nodes | {"spare": NodeResources(50, 50, 2**40, 2**40)})


def create_slots(group, parallelism, lost_index=0):
    return (Slot("lost", lost_index), *(Slot(f"{group}{index}", 0) for index in range(1, parallelism)))


@pytest.mark.parametrize(
    ("parallelism", "subtask_bytes", "uses_spare"),
    [(12, 6 << 30, False), (16, 700 << 20, False), (300, 800 << 20, False), (300, 1 << 20, True), (2, 6 << 30, True)],
)
def test_survivors_absorb_a_busy_subtask_only_if_that_saves_time(parallelism, subtask_bytes, uses_spare):
    demand = {"a": GroupDemand(parallelism, 0.88 * parallelism, subtask_bytes * parallelism)}
    result = recover_beside_spare_node(WeightedPlacement({"a": create_slots("a", parallelism)}), demand)
    assert ("spare" in get_node_ids(result.placement)) == uses_spare


def test_narrow_group_gets_the_spare_while_a_wide_one_is_absorbed():
    current = WeightedPlacement({"narrow": create_slots("narrow", 2), "wide": create_slots("wide", 60, 1)})
    demand = {"narrow": GroupDemand(2, 1.7, 2**28), "wide": GroupDemand(60, 51, 2**36)}
    placement = recover_beside_spare_node(current, demand).placement
    assert [name for name, slots in placement.items() if "spare" in get_node_ids({name: slots})] == ["narrow"]


def test_restart_on_a_spare_keeps_unequal_shares():
    current = WeightedPlacement({"a": create_slots("a", 4)}, {"a": (0.27, 0.22, 0.25, 0.26)})
    assert recover_beside_spare_node(current, {"a": GroupDemand(4, 2.4, 1000)}).shares == current.shares


def test_recovery_overcommits_slots_but_not_disks():
    placement, demand = {"a": (Slot("lost", 0),)}, {"a": GroupDemand(1, 0.9, 500)}
    assert place_lost_subtasks(placement, demand, {"n0": NodeResources(1, 0.0, MEMORY_BYTES, 500)})
    assert place_lost_subtasks(placement, demand, {"n0": NodeResources(1, 1.0, MEMORY_BYTES, 499)}) is None
    assert place_lost_subtasks(placement, demand, {}) is None


def test_subtask_that_joins_a_slot_of_its_group_needs_disk_space_beside_all_of_them():
    placement = {"a": (Slot("n0", 0), Slot("n0", 1), Slot("lost", 0), Slot("lost", 1))}
    demand, nodes = {"a": GroupDemand(4, 0.06, 1000)}, {"n0": NodeResources(2, 1.9, MEMORY_BYTES, 460)}
    assert place_lost_subtasks(placement, demand, nodes) is None
    result = place_lost_subtasks(placement, demand, nodes | {"n1": NodeResources(2, 1.0, MEMORY_BYTES, 960)})
    assert Slot("n1", 0) in result["a"]


def test_state_overflow_names_the_node_that_cannot_hold_its_added_state():
    current, target = {"a": (Slot("n0", 0), Slot("n1", 0))}, {"a": (Slot("n1", 0),)}
    assert find_state_overflow(current, target, {"a": 1000}, {"n0": 0, "n1": 499}) == "n1"
    assert find_state_overflow(current, target, {"a": 1000}, {"n0": 0, "n1": 500}) is None
