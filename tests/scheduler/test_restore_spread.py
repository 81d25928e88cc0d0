"""What a wide job with large state downloads after a loss."""

from collections import Counter

import numpy as np
import pytest

from streamscale.cluster.coordinator.recovery.slow_nodes import spare_slow_nodes
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.balancing import (
    KeyGroupStats,
    build_assignment,
    build_recovery_assignment,
    find_moved_key_groups,
)
from streamscale.scheduler.demand import GroupDemand, NodeResources, WeightedPlacement, compute_peak_worker_load
from streamscale.scheduler.recovery import place_lost_subtasks

NODE_COUNT, GROUP_COUNT, KEY_GROUP_COUNT, KEY_GROUP_BYTES = 150, 8, 16384, 5 << 20
NODE_IDS = [f"machine-{index:03}" for index in range(NODE_COUNT)]
PLACEMENT = {f"g{index}": tuple(Slot(node_id, index) for node_id in NODE_IDS) for index in range(GROUP_COUNT)}
DEMAND = dict.fromkeys(PLACEMENT, GroupDemand(NODE_COUNT, 0.75 * NODE_COUNT, KEY_GROUP_COUNT * KEY_GROUP_BYTES))
CURRENT = build_assignment(1, PLACEMENT, KEY_GROUP_COUNT)


def recover_job(lost_ids, speeds=None, full_ids=(), slow_ids=(), demand=DEMAND):
    """Return the shares, the bytes that each node downloads, and the bytes that the lost nodes held."""
    nodes = {
        key: NodeResources(GROUP_COUNT, 0.25 * GROUP_COUNT, 2**34, 0 if key in full_ids else 2**36)
        for key in NODE_IDS
        if key not in lost_ids
    }
    for key, speed in (speeds or {}).items():
        nodes[key].speed = speed
    for key in slow_ids:
        nodes[key].is_accepting = False
    lost_slots = {slot for slot in CURRENT.get_slots() if slot.node_id in lost_ids}
    target = place_lost_subtasks(WeightedPlacement(PLACEMENT), lost_slots, demand, nodes)
    target = spare_slow_nodes(WeightedPlacement(PLACEMENT), target, slow_ids)
    loads = np.random.default_rng(0).lognormal(0, 0.3, KEY_GROUP_COUNT)
    stats = dict.fromkeys(PLACEMENT, KeyGroupStats(loads, np.full(KEY_GROUP_COUNT, KEY_GROUP_BYTES)))
    assignment = build_recovery_assignment(2, target.placement, target.shares, CURRENT, stats)
    node_bytes, lost_bytes = Counter(), 0
    for group, slots in assignment.placement.items():
        for owner in assignment.get_owners(group)[find_moved_key_groups(CURRENT, assignment, group)]:
            node_bytes[slots[owner].node_id] += KEY_GROUP_BYTES
        lost_bytes += KEY_GROUP_BYTES * sum(
            PLACEMENT[group][owner] in lost_slots for owner in CURRENT.get_owners(group)
        )
    return target, node_bytes, lost_bytes


@pytest.mark.parametrize("lost_count", [1, 8])
def test_nodes_share_the_download_and_survivors_keep_their_state(lost_count):
    target, node_bytes, lost_bytes = recover_job(NODE_IDS[70 : 70 + lost_count])
    assert node_bytes.total() == lost_bytes
    assert max(node_bytes.values()) < 3 * lost_bytes / NODE_COUNT
    assert compute_peak_worker_load(target, DEMAND) < 0.75 * max(1.04, NODE_COUNT / (NODE_COUNT - lost_count) + 0.01)


def test_slow_nodes_keep_their_state_and_get_none():
    speeds = dict.fromkeys(NODE_IDS[:20], 0.7)
    _, node_bytes, lost_bytes = recover_job(NODE_IDS[70:71], speeds)
    assert node_bytes.total() == lost_bytes
    assert node_bytes.keys().isdisjoint(speeds)


@pytest.mark.parametrize(("lost_count", "first_load"), [(1, 0.75), (8, 0.75), (1, 0.1)])
def test_nodes_that_only_shifts_relieve_keep_their_state_and_get_none(lost_count, first_load):
    demand = DEMAND | {"g0": GroupDemand(NODE_COUNT, first_load * NODE_COUNT, KEY_GROUP_COUNT * KEY_GROUP_BYTES)}
    _, node_bytes, lost_bytes = recover_job(NODE_IDS[70 : 70 + lost_count], slow_ids=NODE_IDS[:20], demand=demand)
    assert node_bytes.total() == lost_bytes
    assert node_bytes.keys().isdisjoint(NODE_IDS[:20])
    assert max(node_bytes.values()) < 3 * lost_bytes / NODE_COUNT


@pytest.mark.parametrize(("lost_index", "expected_count"), [(3, 256), (16, 0)])
def test_added_subtasks_that_own_nothing_get_no_lost_key_groups(lost_index, expected_count):
    slots = PLACEMENT["g0"][:20]
    interim = Assignment(1, {"g0": slots}, build_assignment(1, {"g0": slots[:16]}, 4096).owners)
    nodes = {slot.node_id: NodeResources(1, 0.3, 2**34, 2**36) for slot in slots if slot != slots[lost_index]}
    demand = {"g0": GroupDemand(20, 12.0, 4096 * KEY_GROUP_BYTES)}
    target = place_lost_subtasks(WeightedPlacement(interim.placement), {slots[lost_index]}, demand, nodes)
    sizes = np.full(4096, KEY_GROUP_BYTES)
    stats = {"g0": KeyGroupStats(np.ones(4096), sizes, 1.15 * sizes.sum() / 19)}
    assignment = build_recovery_assignment(2, target.placement, target.shares, interim, stats)
    counts = np.bincount(assignment.get_owners("g0")[find_moved_key_groups(interim, assignment, "g0")], minlength=20)
    assert counts.sum() == expected_count
    assert counts.max() < 20 and not counts[16:].any()


def test_full_disks_keep_their_state_and_get_none():
    _, node_bytes, lost_bytes = recover_job(NODE_IDS[70:71], full_ids=NODE_IDS[:20])
    assert node_bytes.total() == lost_bytes
    assert node_bytes.keys().isdisjoint(NODE_IDS[:20])
