import random
from collections import Counter

import pytest

from streamscale.errors import InvalidInputError
from streamscale.graph.fitting import DISK_FILL_LIMIT
from streamscale.scheduler.demand import (
    WORKER_MEMORY_BYTES,
    GroupDemand,
    NodeCapacity,
    WeightedPlacement,
    get_footprints,
    get_worker_slots,
)
from streamscale.scheduler.ledger import Ledger
from streamscale.scheduler.packing import count_required_nodes
from streamscale.scheduler.placement import PlacementOptions, place_job

CAPACITY = NodeCapacity(slot_count=2, memory_bytes=8 * WORKER_MEMORY_BYTES, disk_bytes=1000)


def create_ledger(node_count):
    ledger = Ledger()
    for index in range(node_count):
        ledger.add_node(f"n{index}", CAPACITY)
    return ledger


def apply_placement(ledger, job, demand, current=None, **options):
    placement = place_job(ledger, job, demand, current, PlacementOptions(**options))
    if placement:
        ledger.set_footprints(job, get_footprints(WeightedPlacement(placement), WeightedPlacement(placement), demand))
    return placement


def get_node_ids(placement):
    return {slot.node_id for slots in placement.values() for slot in slots}


def test_small_job_gets_one_worker():
    placement = apply_placement(create_ledger(2), "job", dict.fromkeys("abc", GroupDemand(1, 0.2)))
    assert len(set(placement.values())) == 1


def test_subtasks_of_one_group_use_separate_slots():
    placement = apply_placement(create_ledger(2), "job", {"a": GroupDemand(4, 0.2)})
    assert len(set(placement["a"])) == 4


def test_scale_up_keeps_every_subtask_at_its_index():
    ledger = create_ledger(4)
    before = apply_placement(ledger, "job", {"a": GroupDemand(3, 2.7)})
    after = apply_placement(ledger, "job", {"a": GroupDemand(6, 5.4)}, before)
    assert after["a"][:3] == before["a"]
    assert len(get_node_ids(after)) == 3


@pytest.mark.parametrize(("first_count", "second_count"), [(4, 4), (8, 2), (3, 7), (1, 1)])
def test_scale_down_empties_whole_nodes(first_count, second_count):
    ledger = create_ledger(8)
    before = apply_placement(ledger, "job", {"a": GroupDemand(8, 7.2), "b": GroupDemand(8, 7.2)})
    demand = {"a": GroupDemand(first_count, 0.9 * first_count), "b": GroupDemand(second_count, 0.9 * second_count)}
    after = apply_placement(ledger, "job", demand, before)
    assert len(get_node_ids(after)) == (first_count + second_count) // 2
    assert apply_placement(ledger, "job", demand, after) == after


def test_proportional_scale_down_moves_no_remaining_subtask():
    ledger = create_ledger(9)
    before = apply_placement(ledger, "job", {"a": GroupDemand(12, 11), "b": GroupDemand(6, 5.5)})
    after = apply_placement(ledger, "job", {"a": GroupDemand(8, 7), "b": GroupDemand(4, 3.5)}, before)
    assert all(set(after[name]) <= set(before[name]) for name in before)


def test_copies_in_transit_count_against_the_disk():
    ledger = create_ledger(1)
    before = apply_placement(ledger, "job", {"a": GroupDemand(1, 0.9, 700)})
    split = {"a": GroupDemand(2, 1.8, 700)}
    assert apply_placement(ledger, "job", split, before) is None
    ledger.add_node("spare", CAPACITY)
    assert "spare" in get_node_ids(apply_placement(ledger, "job", split, before))


def test_starting_and_cordoned_nodes_get_no_subtask():
    ledger = create_ledger(2)
    ledger.nodes["n0"].is_cordoned, ledger.nodes["n1"].is_ready = True, False
    demand = {"a": GroupDemand(1, 0.5)}
    assert apply_placement(ledger, "job", demand) is None
    assert get_node_ids(apply_placement(ledger, "job", demand, use_starting_nodes=True)) == {"n1"}


@pytest.mark.parametrize(
    ("group", "job_count", "expected_node_count"),
    [
        pytest.param(GroupDemand(1, 0.66), 30, 10, id="slots are pooled among jobs"),
        pytest.param(GroupDemand(30, 19.8), 1, 15, id="one job has one thread per slot"),
        pytest.param(GroupDemand(1, 0.01), 24, 3, id="memory"),
        pytest.param(GroupDemand(1, 0.01, 400), 10, 5, id="disk"),
    ],
)
def test_required_node_count(group, job_count, expected_node_count):
    assert count_required_nodes([{"a": group}] * job_count, CAPACITY) == expected_node_count


def test_packing_of_mixed_jobs_is_within_two_percent_of_the_lower_bound():
    generator = random.Random(1)
    loads = [generator.lognormvariate(-1.5, 1.2) for _ in range(1000)]
    demands = [{"a": GroupDemand(int(load) + 1, load)} for load in loads]
    assert count_required_nodes(demands, NodeCapacity(4, 2**34, 2**36)) <= 1.02 * sum(loads) / 4


def test_subtask_larger_than_a_disk_is_invalid_input():
    with pytest.raises(InvalidInputError, match="'a' has 900 bytes of state"):
        count_required_nodes([{"a": GroupDemand(1, 0.1, 900)}], CAPACITY)


@pytest.mark.parametrize("seed", range(10))
def test_random_rescales_never_exceed_a_worker_or_a_node(seed):
    generator, ledger, placements, outcomes = random.Random(seed), create_ledger(16), {}, Counter()
    state_bytes = {(job, name): generator.choice((0, 60, 400)) for job in "uvwxyz" for name in "abc"}
    for _ in range(150):
        job = generator.choice("uvwxyz")
        counts = {name: generator.randint(1, 5) for name in "abc"}
        demand = {
            name: GroupDemand(count, count * generator.random(), state_bytes[job, name])
            for name, count in counts.items()
        }
        placement = place_job(ledger, job, demand, placements.get(job), PlacementOptions())
        outcomes[placement is not None] += 1
        if placement is None:
            continue
        assert {name: len(slots) for name, slots in placement.items()} == counts
        assert max(get_worker_slots(WeightedPlacement(placement), demand).values()) <= 1 + 1e-6
        ledger.set_footprints(
            job, get_footprints(WeightedPlacement(placements.get(job, placement)), WeightedPlacement(placement), demand)
        )
        assert max(node.total.state_bytes for node in ledger.nodes.values()) <= CAPACITY.disk_bytes * DISK_FILL_LIMIT
        placements[job] = placement
        ledger.set_footprints(job, get_footprints(WeightedPlacement(placement), WeightedPlacement(placement), demand))
        assert min(node.free_slots for node in ledger.nodes.values()) >= -1e-6
        assert max(node.total.worker_count for node in ledger.nodes.values()) <= 8
    assert outcomes[True] > 100
