"""A lender serves only as many bytes as its node can send. Its borrowers download the others first."""

import numpy as np

from streamscale.cluster.coordinator.shifting.balance import GroupBalancer, GroupCosts, GroupLoans, WorkerLimits

WORKER_COUNT, KEY_GROUP_COUNT, READ_RATE = 6, 600, 120e6
COSTS = np.array([12.0, 3.0, 3.0, 3.0, 3.0, 3.0])  # The first worker has twice the load that it can process.


def create_loans(key_group_bytes=4 << 20):
    loans = GroupLoans(np.arange(KEY_GROUP_COUNT, dtype=np.uint16) % WORKER_COUNT, WORKER_COUNT)
    loans.state_bytes[:] = key_group_bytes
    return loans


def plan_shift(loans, serving_rate, now_s=0.0, nodes=range(WORKER_COUNT)):
    loads, unlimited = COSTS * loans.shares, np.full((2, WORKER_COUNT), 1e12)
    limits = WorkerLimits(loads, loads.copy(), *unlimited, np.full(WORKER_COUNT, serving_rate), np.array(nodes))
    balancer = GroupBalancer(loans, GroupCosts(COSTS, COSTS, 0.0, 0.0, READ_RATE), limits, now_s)
    loans.holders = balancer.plan_holders()
    loans.update_shares()
    loans.record_borrowers()
    return balancer.copy_requests


def test_loans_beyond_the_serving_rate_follow_their_downloads():
    assert not plan_shift(unlimited := create_loans(), serving_rate=1e9)
    requests = plan_shift(loans := create_loans(), serving_rate=3e6)
    assert 2.5e6 < READ_RATE * loans.fractions[loans.lent_key_groups].sum() <= 3e6
    requested = np.concatenate([request.key_groups for request in requests])
    assert len(set(requested)) == len(requested) and (loans.holders[requested] == 0).all()
    assert len({request.borrower for request in requests}) == len(requests)

    loans.download_counts[0] = len(requests)
    assert not plan_shift(loans, serving_rate=0.0)
    assert (loans.holders[requested] == 0).all()

    loans.download_counts[0] = 0
    for request in requests:
        loans.last_borrowers[request.key_groups], loans.warm_until_s[request.key_groups] = request.borrower, 100.0
    plan_shift(loans, serving_rate=0.0)
    assert loans.shares[0] <= 1.1 * unlimited.shares[0]


def test_old_copy_is_downloaded_again_before_its_loan():
    loans = create_loans()
    loans.last_borrowers[loans.owners == 0], loans.warm_until_s[:] = 1, 100.0
    assert 1 in [request.borrower for request in plan_shift(loans, serving_rate=0.0, now_s=101.0)]
    assert not len(loans.lent_key_groups)


def test_few_values_need_no_download_however_often_they_are_read():
    assert not plan_shift(loans := create_loans(key_group_bytes=1000), serving_rate=3e6)
    assert COSTS[0] * loans.shares[0] < 1


def test_node_gets_one_download_and_a_busy_node_none():
    requests = plan_shift(create_loans(), serving_rate=0.0, nodes=[0, 1, 1, -1, -1, 2])
    assert [request.borrower for request in requests] == [1, 5]
