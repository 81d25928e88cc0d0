"""The slots of a node slow down together, so each forward group of a wide job is spread over the job's nodes."""

import math
import random
from collections import Counter

import pytest

from streamscale.graph.assignment import get_node_ids, get_parallelism
from streamscale.scheduler.candidates import SearchOptions, iterate_candidates
from streamscale.scheduler.demand import GroupDemand, NodeCapacity, WeightedPlacement, compute_peak_worker_load
from streamscale.scheduler.ledger import Ledger
from streamscale.scheduler.placement import NodeFilter


def find_placement(counts, slot_count, current, excluded_node_ids=(), state_bytes=0):
    ledger, capacity = Ledger(), NodeCapacity(slot_count, 2**40, 2**50)
    for node_id in sorted(get_node_ids(current.placement)):
        ledger.add_node(node_id, capacity)
    nodes = NodeFilter(
        excluded_node_ids, add_node=lambda: ledger.add_node(f"{sum(counts)}-{len(ledger.nodes)}", capacity)
    )
    demand = {str(index): GroupDemand(count, 0.95 * count, state_bytes * count) for index, count in enumerate(counts)}
    candidate = next(iterate_candidates(ledger, demand, current, SearchOptions(nodes, max_load=1.0)))
    assert list(get_parallelism(candidate.weighted.placement).values()) == counts
    assert compute_peak_worker_load(candidate.weighted, demand) <= 1.011
    return candidate.weighted


def count_excess_subtasks(weighted):
    """Return the subtasks that a node has beyond its part of their group, rounded up."""
    node_sizes = Counter(slot.node_id for slot in weighted.layout.worker_indexes)
    return sum(
        max(0, count - math.ceil(len(slots) * node_sizes[node_id] / node_sizes.total()))
        for slots in weighted.placement.values()
        for node_id, count in Counter(slot.node_id for slot in slots).items()
    )


@pytest.mark.parametrize("slot_count", [4, 20])
@pytest.mark.parametrize("seed", range(5))
def test_new_job_has_a_mix_of_groups_on_each_node(seed, slot_count):
    generator = random.Random(seed)
    counts = [generator.randint(2, 30) for _ in range(20)]
    assert count_excess_subtasks(find_placement(counts, slot_count, WeightedPlacement({}))) == 0


@pytest.mark.parametrize("state_bytes", [0, 2**30])
def test_scale_up_of_one_group_does_not_fill_the_new_nodes_with_it(state_bytes):
    before = find_placement([8] * 20, 4, WeightedPlacement({}), state_bytes=state_bytes)
    after = find_placement([20] + [8] * 19, 4, before, state_bytes=state_bytes)
    assert len(get_node_ids({"0": after.placement["0"]})) == 20
    moved_count = sum(len(set(after.placement[name]) - set(slots)) for name, slots in before.placement.items())
    assert moved_count <= 2 * 12


def test_subtasks_of_a_drained_node_go_to_nodes_without_their_groups():
    before = find_placement([8] * 20, 4, WeightedPlacement({}), state_bytes=2**30)
    drained_ids = sorted(get_node_ids(before.placement))[:6]
    assert count_excess_subtasks(find_placement([8] * 20, 4, before, drained_ids, 2**30)) == 0


def test_start_uses_every_ready_node_before_a_new_one():
    ledger, capacity = Ledger(), NodeCapacity(1, 2**40, 2**50)
    ready_node_ids = {ledger.add_node(f"ready-{index}", capacity).node_id for index in range(19)}
    nodes = NodeFilter(add_node=lambda: ledger.add_node(f"new-{len(ledger.nodes)}", capacity))
    demand = {"events": GroupDemand(1, 0.004, 0), "counter": GroupDemand(19, 18.98, 0)}
    candidate = next(iterate_candidates(ledger, demand, WeightedPlacement({}), SearchOptions(nodes, max_load=1.0)))
    assert ready_node_ids <= get_node_ids(candidate.weighted.placement)
