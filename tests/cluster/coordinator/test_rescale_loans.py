import math

import numpy as np
import pytest

from streamscale.cluster.coordinator.rescaling.loans import MAX_REMAINING_BYTES, MAX_RETURN_BYTES, RescaleLoans
from streamscale.cluster.coordinator.shifting.balance import GroupBalancer, GroupCosts, GroupLoans, WorkerLimits
from streamscale.cluster.coordinator.shifting.costs import UNMEASURED_COST_FACTOR
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.shifts import get_owning_workers
from streamscale.protocol.worker import LoanDownloads

SLOTS = tuple(Slot(f"node-{index}", 0) for index in range(3))
KEY_GROUP_BYTES = MAX_RETURN_BYTES // 2


def build_assignment(owners, slots=SLOTS):
    return Assignment(1, {"count": slots}, {"count": np.repeat(owners, 8).astype("<u2").tobytes()})


def start_rescale(current, target, holders=None):
    loans = GroupLoans(get_owning_workers(current, "count"), len(SLOTS))
    loans.state_bytes += KEY_GROUP_BYTES
    loans.holders = loans.owners if holders is None else np.repeat(holders, 8).astype(np.uint16)
    loans.update_shares()
    return loans, RescaleLoans({"count": loans}, {"count"}, current, target, 5, 0.0)


def apply_shift(loans, rescale, epoch, moves=(), now_s=0.0):
    holders = loans.holders.copy()
    holders[list(moves)] = list(dict(moves).values())
    rescale.adjust_holders("count", holders)
    rescale.record_moves("count", epoch, holders, now_s)
    moved_count, loans.holders = np.count_nonzero(holders != loans.holders), holders
    loans.update_shares()
    return moved_count


def test_returns_before_a_prefetch_are_spread_over_shifts():
    loans, rescale = start_rescale(build_assignment([0, 1, 2]), build_assignment([1, 1, 2]), holders=[1, 1, 2])
    for epoch in range(10, 14):
        assert rescale.get_prefetch_epoch() == math.inf
        assert apply_shift(loans, rescale, epoch) == 2
    assert rescale.get_prefetch_epoch() == 13


def test_borrower_that_leaves_returns_only_what_keeps_its_owner_and_borrows_no_more():
    current, target = build_assignment([0, 0, 1, 2]), build_assignment([0, 1, 1, 1], SLOTS[:2])
    loans, rescale = start_rescale(current, target, holders=[2, 2, 1, 2])
    while apply_shift(loans, rescale, 10):
        pass
    assert loans.holders[::8].tolist() == [0, 2, 1, 2]
    assert rescale.count_moving_loan_bytes() == 8 * KEY_GROUP_BYTES
    assert rescale.limit_borrowers("count", np.ones(3)).tolist() == [1, 1, 0]


def test_empty_subtask_borrows_ahead_of_its_download_and_keeps_its_loans():
    loans, rescale = start_rescale(build_assignment([0, 0, 1]), build_assignment([0, 2, 1]))
    for epoch, key_group in enumerate(range(8, 16, 2), start=10):
        rescale.finish_filling_if_due(1.0)
        assert rescale.limit_borrowers("count", np.zeros(3))[2] == 2 * KEY_GROUP_BYTES
        apply_shift(loans, rescale, epoch, {key_group: 2, key_group + 1: 2})
        rescale.handle_report(SLOTS[2], LoanDownloads(1, epoch - 1, {"count": 0}), 0.0)
        rescale.finish_filling_if_due(10.0)
        assert rescale.limit_borrowers("count", np.zeros(3))[2] == 0
        assert rescale.get_prefetch_epoch() == math.inf
        rescale.handle_report(SLOTS[2], LoanDownloads(1, epoch, {"count": 0}), 0.0)
    loans.is_filled[2] = True
    rescale.handle_report(SLOTS[2], LoanDownloads(1, 14, {"count": 0}), 0.0)
    rescale.finish_filling_if_due(0.0)
    assert (rescale.get_prefetch_epoch(), rescale.kept_bytes) == (13, 8 * KEY_GROUP_BYTES)
    assert rescale.get_kept_loans()["count"].apply_to(loans.owners)[::8].tolist() == [0, 2, 1]
    assert apply_shift(loans, rescale, 20, {8: 0, 9: 0}) == 2
    assert apply_shift(loans, rescale, 21, {8: 1}) == 0
    assert apply_shift(loans, rescale, 22, {8: 2}) == 1
    assert rescale.get_prefetch_epoch() == 13
    assert np.flatnonzero(loans.select_fill_candidates()).tolist() == [9]
    assert rescale.plan_final_holders()["count"].tolist() == loans.next_owners.tolist()


@pytest.mark.parametrize(("node_id", "expected_bytes"), [("node-2", 800e6), ("node-1", 400e6)])
def test_empty_subtasks_of_a_node_borrow_as_far_ahead_as_its_link_serves_their_reads(node_id, expected_bytes):
    slots = (*SLOTS[:2], Slot(node_id, 1))
    loans, rescale = start_rescale(build_assignment([0, 0, 0], slots), build_assignment([0, 1, 2], slots))
    state_bytes = loans.state_bytes.sum()
    assert rescale.limit_borrowers("count", np.zeros(3), state_bytes / 10)[2] == pytest.approx(expected_bytes)
    assert rescale.limit_borrowers("count", np.zeros(3), state_bytes * 10)[2] == 2 * KEY_GROUP_BYTES


def plan_fill(loans, added_cost=2.1, is_measured=True, free_bytes=math.inf):
    """Return the loans to the third worker. A cost is a worker's load if it had all records."""
    costs = np.array([1.3, 1.3, added_cost])
    worst_costs = costs * [1, 1, 1 if is_measured else UNMEASURED_COST_FACTOR]
    limits = WorkerLimits(
        costs * loans.shares, worst_costs * loans.shares, np.ones(3), np.array([0, 0, free_bytes]), np.zeros(3)
    )
    holders = GroupBalancer(loans, GroupCosts(costs, worst_costs, 0.0, 0.0), limits, 0.0).plan_holders()
    return dict.fromkeys(np.flatnonzero((holders == 2) & (loans.holders != 2)).tolist(), 2)


def start_scale_up():
    return start_rescale(build_assignment([0, 0, 0, 1, 1, 1]), build_assignment([0, 0, 2, 1, 1, 2]))


def test_empty_subtask_borrows_from_all_owners_alike():
    loans, rescale = start_scale_up()
    for epoch in range(10, 14):
        assert not loans.is_filled[2]
        moves = plan_fill(loans, free_bytes=4 * KEY_GROUP_BYTES)
        assert sorted(loans.owners[list(moves)]) == [0, 0, 1, 1]
        apply_shift(loans, rescale, epoch, moves)
    assert loans.is_filled[2]


@pytest.mark.parametrize(("added_cost", "key_group_count"), [(2.1, 16), (4.0, 9)])
def test_empty_subtask_borrows_half_of_its_share_until_its_cost_is_measured(added_cost, key_group_count):
    loans, rescale = start_scale_up()
    assert apply_shift(loans, rescale, 10, plan_fill(loans, is_measured=False)) == 8
    assert not plan_fill(loans, is_measured=False) and not loans.is_filled[2]
    apply_shift(loans, rescale, 11, plan_fill(loans, added_cost))
    assert np.count_nonzero(loans.holders == 2) == key_group_count and loans.is_filled[2]


def test_key_group_that_returns_from_another_borrower_does_not_prolong_the_filling():
    loans, rescale = start_scale_up()
    apply_shift(loans, rescale, 9, {16: 1})
    assert apply_shift(loans, rescale, 10, plan_fill(loans)) == 15
    apply_shift(loans, rescale, 11, {16: 0})
    rescale.handle_report(SLOTS[2], LoanDownloads(1, 11, {"count": MAX_REMAINING_BYTES + 1}), 0.0)
    rescale.finish_filling_if_due(0.0)
    assert rescale.is_filling
    rescale.handle_report(SLOTS[2], LoanDownloads(1, 12, {"count": 100}), 0.0)
    assert rescale.limit_borrowers("count", np.zeros(3))[2] == MAX_REMAINING_BYTES - 100
    rescale.finish_filling_if_due(0.0)
    assert (rescale.get_prefetch_epoch(), rescale.kept_bytes) == (10, 15 * KEY_GROUP_BYTES)


def test_prefetch_takes_over_from_a_download_that_makes_no_progress():
    loans, rescale = start_rescale(build_assignment([0, 0, 1]), build_assignment([0, 2, 1]))
    apply_shift(loans, rescale, 10, {8: 2})
    rescale.handle_report(SLOTS[2], LoanDownloads(1, 10, {"count": KEY_GROUP_BYTES - 1}), 1.0)
    rescale.handle_report(SLOTS[2], LoanDownloads(1, 11, {"count": KEY_GROUP_BYTES - 1}), 30.0)
    rescale.finish_filling_if_due(31.0)
    assert not rescale.get_kept_loans()
    assert apply_shift(loans, rescale, 12) == 1
    assert rescale.get_prefetch_epoch() == 12
