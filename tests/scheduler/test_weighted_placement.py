import random

import pytest
from msgspec.structs import replace

from streamscale.graph.assignment import get_node_ids, get_parallelism, has_repeated_slot
from streamscale.graph.fitting import DISK_FILL_LIMIT
from streamscale.scheduler.demand import (
    GroupDemand,
    WeightedPlacement,
    compute_peak_worker_load,
    get_footprints,
    get_total_slots,
)
from streamscale.scheduler.placement import PlacementOptions
from streamscale.scheduler.weighted_placement import place_weighted_job
from tests.scheduler.deep_job import create_deep_job
from tests.scheduler.test_placement import CAPACITY, create_ledger

PACKING = PlacementOptions(keep_limit=1.05, packs_by_shares=True, degraded_limit=1.1)


@pytest.mark.parametrize("scale", [1, 2, 6])
def test_unequal_shares_save_nodes_and_leave_capacity_for_a_lost_one(scale):
    ledger, demand, current = create_deep_job(scale)
    result = place_weighted_job(ledger, "job", demand, current, PACKING)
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
    assert place_weighted_job(ledger, "job", demand, current, PACKING).shares == {}


def test_slow_node_of_a_wide_job_sheds_load_without_a_change_of_placement():
    ledger, demand, current = create_deep_job(200)
    ledger.set_speeds({"n7": 0.5})
    result = place_weighted_job(ledger, "job", demand, current, replace(PACKING, evacuates_nodes=False))
    assert result.placement == current.placement
    assert result.shares.keys() == {
        name for name, slots in current.placement.items() if "n7" in get_node_ids({name: slots})
    }
    assert compute_peak_worker_load(result, demand, ledger.speeds) <= 1.011


@pytest.mark.parametrize("seed", range(4))
def test_random_rescales_on_unequal_nodes_exceed_no_worker_disk_or_memory(seed):
    generator, ledger, placements, placed_count = random.Random(seed), create_ledger(14), {}, 0
    ledger.set_speeds({node_id: generator.uniform(0.6, 1.3) for node_id in ledger.nodes})
    state_bytes = {(job, name): generator.choice((0, 60, 400)) for job in "xyz" for name in "abc"}
    for _ in range(60):
        job, counts = generator.choice("xyz"), {name: generator.randint(1, 5) for name in "abc"}
        demand = {
            name: GroupDemand(count, count * generator.random(), state_bytes[job, name])
            for name, count in counts.items()
        }
        current = placements.get(job, WeightedPlacement({}))
        if result := place_weighted_job(ledger, job, demand, current, PACKING):
            assert get_parallelism(result.placement) == counts
            assert not has_repeated_slot(result.placement)
            assert compute_peak_worker_load(result, demand, ledger.speeds) <= 1.061
            ledger.set_footprints(job, get_footprints(current, result, demand, ledger.speeds))
            assert (
                max(node.total.state_bytes for node in ledger.nodes.values())
                <= CAPACITY.disk_bytes * DISK_FILL_LIMIT + 3
            )
            ledger.set_footprints(job, get_footprints(result, result, demand, ledger.speeds))
            assert max(node.total.worker_count for node in ledger.nodes.values()) <= 8
            placements[job], placed_count = result, placed_count + 1
    assert placed_count > 45
