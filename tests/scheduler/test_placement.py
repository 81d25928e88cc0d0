import random

import pytest

from streamscale.errors import InvalidInputError
from streamscale.graph.assignment import has_repeated_slot
from streamscale.scheduler.candidates import SearchOptions, iterate_candidates
from streamscale.scheduler.demand import (
    WORKER_MEMORY_BYTES,
    GroupDemand,
    NodeCapacity,
    WeightedPlacement,
    get_footprints,
)
from streamscale.scheduler.ledger import Ledger
from streamscale.scheduler.packing import count_required_nodes
from streamscale.scheduler.placement import NodeFilter

CAPACITY = NodeCapacity(slot_count=2, memory_bytes=8 * WORKER_MEMORY_BYTES, disk_bytes=1000)


def create_ledger(node_count):
    ledger = Ledger()
    for index in range(node_count):
        ledger.add_node(f"n{index}", CAPACITY)
    return ledger


def find_placement(ledger, job, demand, current, **options):
    """Return the candidate on the fewest nodes that overloads no worker, or None."""
    footprints = ledger.get_footprints(job)
    ledger.set_footprints(job, {})
    candidates = list(iterate_candidates(ledger, demand, current, SearchOptions(max_load=1.0, **options)))
    ledger.set_footprints(job, footprints)
    candidates = [each for each in candidates if not has_repeated_slot(each.weighted.placement)]
    return min(candidates, key=lambda each: each.held_slots).weighted if candidates else None


def apply_placement(ledger, job, demand, current=None, **options):
    weighted = find_placement(ledger, job, demand, WeightedPlacement(current or {}), **options)
    if weighted:
        ledger.set_footprints(job, get_footprints(weighted, weighted, demand))
    return weighted and weighted.placement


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
    assert get_node_ids(apply_placement(ledger, "job", demand, nodes=NodeFilter(add_node=lambda: None))) == {"n1"}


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
