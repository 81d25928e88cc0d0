import pytest

from streamscale.cluster.coordinator.rescaling.interim import (
    MIN_NODE_BYTES,
    is_interim_assignment,
    plan_interim_assignment,
)
from streamscale.graph.balancing import build_assignment, find_moved_key_groups
from tests.cluster.coordinator.simulation.cluster import parse_placement


def plan_interim(events, count, state_bytes):
    current = build_assignment(1, parse_placement("a0 a1", "b0 b1"), 48)
    target = build_assignment(2, parse_placement(events, count), 48, current)
    interim = plan_interim_assignment(current, target, {"count": state_bytes})
    assert interim is None or (interim.owners, interim.get_parallelism()) == (current.owners, target.get_parallelism())
    return interim and interim.placement


@pytest.mark.parametrize(("count", "is_expected"), [("b0 b1 c0 c1", True), ("b0 b1 c0 d0", False)])
def test_subtasks_on_one_node_share_its_link(count, is_expected):
    assert bool(plan_interim("a0 a1", count, 3 * MIN_NODE_BYTES)) == is_expected


@pytest.mark.parametrize(
    ("count", "expected"),
    [
        ("b0 c0 b1 c1", "b0 b1 c0 c1"),
        ("b0 c0 b1 b1", "b0 b1 c0 b1"),
        ("b0 c0 b1 c1 d0", "b0 b1 c0 c1 d0"),
        ("b0 b0 c0 c0", None),
    ],
)
def test_replacement_of_a_lost_node_borrows_from_the_survivors(count, expected):
    current = build_assignment(1, parse_placement("a0 a1", "b0 b0 b1 b1"), 48)
    target = build_assignment(2, parse_placement("a0 a1", count), 48, current)
    interim = plan_interim_assignment(current, target, {"count": 100 * MIN_NODE_BYTES})
    assert (interim and interim.placement) == (expected and parse_placement("a0 a1", expected))
    if interim:
        assert is_interim_assignment(interim) and not find_moved_key_groups(current, interim, "count").any()


def test_stateless_subtask_does_not_wait_for_a_migration():
    assert plan_interim("a0 a1 c0", "b0 d0", 3 * MIN_NODE_BYTES) == parse_placement("a0 a1 c0", "b0 b1")


def test_subtask_on_a_shared_slot_does_not_delay_the_others():
    assert plan_interim("a0 a1 a1", "b0 b1 c0", 4 * MIN_NODE_BYTES) == parse_placement("a0 a1 a1", "b0 b1 c0")


@pytest.mark.parametrize(("events", "count"), [("a0", "b0 b1 c0"), ("a0 a1", "b0 c0"), ("a0 a1 a1", "b0 c0")])
def test_rescale_that_shrinks_a_group_or_adds_no_worker_has_no_interim_assignment(events, count):
    assert plan_interim(events, count, 100 * MIN_NODE_BYTES) is None
