import random

import pytest
from msgspec.structs import replace

from streamscale.graph.assignment import Slot, get_node_ids, get_parallelism, has_repeated_slot
from streamscale.graph.fitting import DISK_FILL_LIMIT
from streamscale.scheduler.candidates import SearchOptions, iterate_candidates
from streamscale.scheduler.demand import (
    GroupDemand,
    WeightedPlacement,
    compute_peak_worker_load,
    get_footprints,
    get_total_slots,
)
from tests.scheduler.deep_job import create_deep_job
from tests.scheduler.test_placement import CAPACITY, apply_placement, create_ledger, find_placement


@pytest.mark.parametrize("scale", [1, 2, 6])
def test_unequal_shares_save_nodes_and_leave_capacity_for_a_lost_one(scale):
    ledger, demand, current = create_deep_job(scale)
    result = find_placement(ledger, "job", demand, current, min_slots=get_total_slots(demand) / 1.1 + 2)
    node_count = len(get_node_ids(result.placement))
    assert get_total_slots(demand) / 1.1 / 2 + 1 <= node_count < len(get_node_ids(current.placement))
    assert compute_peak_worker_load(result, demand) <= 1.011


def test_groups_with_large_key_groups_keep_equal_shares():
    ledger, demand, current = create_deep_job(6)
    ledger.set_speeds({"n0": 0.9})
    demand = {
        name: replace(group, is_divisible=False, reserved_slots=0.85 * group.reserved_slots)
        for name, group in demand.items()
    }
    assert find_placement(ledger, "job", demand, current).shares == {}


def test_slow_node_of_a_wide_job_sheds_load_without_a_change_of_placement():
    ledger, demand, current = create_deep_job(200)
    ledger.set_speeds({"n7": 0.5})
    ledger.set_footprints("job", {})
    candidates = list(iterate_candidates(ledger, demand, current, SearchOptions(keeps_nodes=True)))
    [result] = [each.weighted for each in candidates if "n7" in get_node_ids(each.weighted.placement)]
    assert result.placement == current.placement
    assert result.shares.keys() == {
        name for name, slots in current.placement.items() if "n7" in get_node_ids({name: slots})
    }
    assert compute_peak_worker_load(result, demand, ledger.speeds) <= 1.011


@pytest.mark.parametrize("speed_range", [(1, 1), (0.6, 1.3)])
@pytest.mark.parametrize("seed", range(8))
def test_random_rescales_exceed_no_worker_node_disk_or_memory(seed, speed_range):
    generator, ledger, placements, placed_count = random.Random(seed), create_ledger(14), {}, 0
    ledger.set_speeds({node_id: generator.uniform(*speed_range) for node_id in ledger.nodes})
    state_bytes = {(job, name): generator.choice((0, 60, 400)) for job in "xyz" for name in "abc"}
    for _ in range(60):
        job, counts = generator.choice("xyz"), {name: generator.randint(1, 5) for name in "abc"}
        demand = {
            name: GroupDemand(count, count * generator.random(), state_bytes[job, name])
            for name, count in counts.items()
        }
        current = placements.get(job, WeightedPlacement({}))
        if result := find_placement(ledger, job, demand, current):
            assert get_parallelism(result.placement) == counts
            assert not has_repeated_slot(result.placement)
            assert compute_peak_worker_load(result, demand, ledger.speeds) <= 1.011
            ledger.set_footprints(job, get_footprints(current, result, demand, ledger.speeds))
            assert (
                max(node.total.state_bytes for node in ledger.nodes.values())
                <= CAPACITY.disk_bytes * DISK_FILL_LIMIT + 3
            )
            ledger.set_footprints(job, get_footprints(result, result, demand, ledger.speeds))
            assert min(node.free_slots for node in ledger.nodes.values()) >= -0.021
            assert max(node.total.worker_count for node in ledger.nodes.values()) <= 8
            placements[job], placed_count = result, placed_count + 1
    assert placed_count > 45


def test_scale_down_whose_state_fits_on_no_node_has_no_placement():
    current = WeightedPlacement({"group": (Slot("n0", 0), Slot("n1", 0))})
    assert (
        list(iterate_candidates(create_ledger(2), {"group": GroupDemand(1, 1.0, 1200)}, current, SearchOptions())) == []
    )


def test_scale_down_moves_a_subtask_whose_disk_cannot_hold_its_larger_share():
    ledger, slots = create_ledger(3), (Slot("n0", 0), Slot("n0", 1), Slot("n1", 0))
    result = find_placement(ledger, "job", {"a": GroupDemand(2, 1.8, 1200)}, WeightedPlacement({"a": slots}))
    assert len(get_node_ids(result.placement)) == 2


def test_small_job_gets_one_worker_on_the_least_loaded_node_of_a_full_cluster():
    ledger = create_ledger(2)
    for job, reserved_slots in (("first", 2.0), ("second", 1.999)):
        apply_placement(ledger, job, {"group": GroupDemand(2, reserved_slots)})
    demand = dict.fromkeys("ab", GroupDemand(1, 0.1))
    candidates = list(iterate_candidates(ledger, demand, WeightedPlacement({}), SearchOptions()))
    assert min(candidates, key=lambda each: each.peak_load).weighted.placement == dict.fromkeys("ab", (Slot("n1", 0),))
