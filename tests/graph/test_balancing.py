import numpy as np
import pytest

from streamscale.graph.assignment import Slot
from streamscale.graph.balancing import KeyGroupStats, build_assignment, find_moved_key_groups


def assign_key_groups(node_indexes, stats, previous=None):
    placement = {"group": tuple(Slot(f"node-{index}", 0) for index in node_indexes)}
    return build_assignment(1, placement, len(stats.loads), previous, {"group": stats})


def create_zipf_stats(key_group_count, seed=0, key_count=300_000):
    key_groups = np.random.default_rng(seed).integers(key_group_count, size=key_count)
    loads = np.bincount(key_groups, np.arange(1, key_count + 1) ** -0.8, key_group_count)
    return KeyGroupStats(loads, np.bincount(key_groups, minlength=key_group_count) * 1000)


def get_imbalance(assignment, weights):
    totals = np.bincount(assignment.get_owners("group"), weights, len(assignment.placement["group"]))
    return totals.max() / max(totals.mean(), weights.max())


def get_moved_fraction(previous, current, stats):
    return stats.state_bytes[find_moved_key_groups(previous, current, "group")].sum() / stats.state_bytes.sum()


def test_first_assignment_is_round_robin():
    assert assign_key_groups(range(3), create_zipf_stats(8)).get_owners("group").tolist() == [0, 1, 2, 0, 1, 2, 0, 1]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("key_group_count", "before", "after"),
    [(128, 3, 4), (128, 4, 3), (128, 1, 5), (512, 6, 12), (1024, 20, 24), (1024, 24, 20), (16384, 400, 440)],
)
def test_rescale_balances_and_moves_near_the_minimum(key_group_count, before, after, seed):
    stats = create_zipf_stats(key_group_count, seed)
    previous = assign_key_groups(range(before), stats, assign_key_groups(range(before), stats))
    current = assign_key_groups(range(after), stats, previous)
    assert get_moved_fraction(previous, current, stats) <= 1.3 * abs(after - before) / max(before, after)
    assert get_imbalance(current, stats.loads) <= 1.04
    # Key groups with over a quarter of a subtask's load hold few bytes, so the other subtasks must hold more.
    hot_fraction = stats.loads[stats.loads > stats.loads.sum() / after / 4].sum() / stats.loads.sum()
    assert get_imbalance(current, stats.state_bytes) <= 1.25 / (1 - hot_fraction)


def test_subtasks_are_matched_by_slot():
    stats = KeyGroupStats(np.ones(120), np.ones(120))
    previous = assign_key_groups([0, 1, 2], stats)
    moved = find_moved_key_groups(previous, assign_key_groups([2, 7, 0], stats, previous), "group")
    assert np.array_equal(moved, previous.get_owners("group") == 1)


def test_measurement_noise_does_not_move_an_unchanged_group():
    stats = create_zipf_stats(512)
    previous = assign_key_groups(range(8), stats, assign_key_groups(range(8), stats))
    noisy = stats._replace(loads=stats.loads * np.random.default_rng(1).normal(1, 0.05, 512))
    assert assign_key_groups(range(8), noisy, previous).owners == previous.owners


@pytest.mark.parametrize("after", [4, 5])
def test_hot_key_group_is_isolated(after):
    stats = create_zipf_stats(256)
    stats.loads[17] = stats.loads.sum()
    owners = assign_key_groups(range(after), stats, assign_key_groups(range(4), stats)).get_owners("group")
    assert np.count_nonzero(owners == owners[17]) == 1


def test_byte_limit_takes_priority_over_isolation():
    stats = KeyGroupStats(np.array([1000.0] + [1.0] * 99), np.full(100, 10), max_subtask_bytes=600)
    current = assign_key_groups(range(2), stats, assign_key_groups(range(4), stats))
    assert np.bincount(current.get_owners("group"), stats.state_bytes).max() <= 600


def test_source_partitions_are_spread_evenly():
    stats = KeyGroupStats((np.arange(1024) < 16) * 100.0, np.zeros(1024))
    current = assign_key_groups(range(1), stats)
    for parallelism in (4, 3, 8, 5, 16, 20, 2):
        current = assign_key_groups(range(parallelism), stats, current)
        assert np.bincount(current.get_owners("group")[:16]).max() == -(-16 // parallelism)


def test_group_without_measurements_is_balanced_by_count():
    slots = tuple(Slot("node", index) for index in range(4))
    previous = build_assignment(1, {"group": slots[:3]}, 120)
    current = build_assignment(2, {"group": slots}, 120, previous)
    assert np.bincount(current.get_owners("group")).tolist() == [30] * 4
    assert find_moved_key_groups(previous, current, "group").sum() == 30


def test_subtasks_on_one_slot_share_its_key_groups():
    stats = KeyGroupStats(np.ones(120), np.ones(120))
    current = assign_key_groups([0, 1, 0], stats, assign_key_groups([0, 1, 2], stats))
    assert np.bincount(current.get_owners("group")).tolist() == [30, 60, 30]


@pytest.mark.parametrize(("before", "after"), [(100, 300), (300, 100)])
def test_wide_rescale_moves_state_between_few_pairs_of_subtasks(before, after):
    stats = KeyGroupStats(np.ones(16384), np.ones(16384))
    previous = assign_key_groups(range(before), stats)
    current = assign_key_groups(range(after), stats, previous)
    pairs = {
        (old, new)
        for old, new in zip(previous.get_owners("group"), current.get_owners("group"), strict=True)
        if old != new
    }
    assert len(pairs) <= 2 * (before + after)


@pytest.mark.parametrize("shares", [(0.1, 0.3, 0.3, 0.3), (0.04, 0.16, 0.3, 0.5), (0.3, 0.3, 0.2, 0.1, 0.1)])
def test_loads_follow_unequal_shares_with_little_movement(shares):
    stats = create_zipf_stats(512)
    previous = assign_key_groups(range(4), stats)
    placement = assign_key_groups(range(len(shares)), stats).placement
    current = build_assignment(2, placement, 512, previous, {"group": stats}, {"group": shares})
    assert np.bincount(current.get_owners("group"), stats.loads) / stats.loads.sum() == pytest.approx(shares, abs=0.012)
    assert get_moved_fraction(previous, current, stats) <= 1.3 * sum(max(0, 0.25 - share) for share in shares[:4])


def test_first_assignment_follows_shares_in_every_prefix():
    placement = assign_key_groups(range(2), create_zipf_stats(8)).placement
    owners = build_assignment(1, placement, 64, shares={"group": (0.25, 0.75)}).get_owners("group")
    assert [np.bincount(owners[:count]).tolist() for count in (8, 64)] == [[2, 6], [16, 48]]


def test_hot_key_group_leaves_a_subtask_with_a_small_share():
    stats = create_zipf_stats(64)
    stats.loads[0] = stats.loads.sum()
    previous = assign_key_groups(range(3), stats)
    current = build_assignment(2, previous.placement, 64, previous, {"group": stats}, {"group": (0.2, 0.4, 0.4)})
    assert (previous.get_owners("group")[0], current.get_owners("group")[0] > 0) == (0, True)


def test_large_key_group_leaves_a_subtask_whose_share_falls_far_below_it():
    loads = np.array([5.0] + [1.0] * 63)
    stats = KeyGroupStats(loads, np.zeros(64, np.int64))
    previous = assign_key_groups(range(12), stats, assign_key_groups(range(12), stats))
    owner = int(previous.get_owners("group")[0])
    shares = np.where(np.arange(12) == owner, 0.3, 1.0) / 11.3
    current = build_assignment(2, previous.placement, 64, previous, {"group": stats}, {"group": tuple(shares)})
    totals = np.bincount(current.get_owners("group"), loads, 12)
    assert (totals <= shares * loads.sum() + 1).all()
