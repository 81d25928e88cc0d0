"""Epochs are sized for the busiest worker. The promise check's relay job shows the effect on real processes."""

import numpy as np
import pytest

from streamscale.cluster.coordinator.shifting.balance import GroupBalancer, GroupCosts, GroupLoans, WorkerLimits


@pytest.mark.xfail(reason="A slowdown that keeps moving prevents a catch-up", raises=AssertionError, strict=True)
def test_epochs_in_flight_take_at_most_three_times_as_long_once_a_borrower_is_the_slow_worker():
    loans = GroupLoans(np.arange(96, dtype=np.uint16) % 3, worker_count=3)
    costs = np.array([200.0, 2.0, 2.0])  # at the rate of a backlog, which would fill a balanced group
    loads, unlimited = costs * loans.shares, np.full((3, 3), 1e9)
    limits = WorkerLimits(loads, loads.copy(), *unlimited)
    loans.holders = GroupBalancer(loans, GroupCosts(costs, costs, 0.0, 0.0), limits, 0.0).plan_holders()
    loans.update_shares()
    assert max(np.roll(costs, 1) * loans.shares) <= 3 * max(costs * loans.shares)
