from collections import Counter

import pytest

from streamscale.engine.exchange.relay import RelayGrid, build_relay_grid


def build_edge(sender_count, receiver_count):
    senders = [f"sender-{index}" for index in range(sender_count)]
    receivers = [f"receiver-{index}" for index in range(receiver_count)]
    return senders, receivers, RelayGrid(senders, receivers)


def list_connections(senders, receivers, grid):
    first_hops = {(sender, hop.address) for sender in senders for hop in grid.list_hops(sender)}
    return first_hops | {(relay, each) for relay in receivers for each in grid.list_relayed_receivers(relay)}


@pytest.mark.parametrize(("sender_count", "receiver_count"), [(8, 8), (5, 400), (400, 5), (25, 400), (250, 440)])
def test_senders_relays_and_receivers_agree_on_the_messages(sender_count, receiver_count):
    senders, receivers, grid = build_edge(sender_count, receiver_count)
    arrival_counts = Counter(hop.address for sender in senders for hop in grid.list_hops(sender))
    for hops in map(grid.list_hops, senders):
        assert sorted(index for hop in hops for index in hop.receiver_indexes) == list(range(receiver_count))
        assert all(hop.sender_count == arrival_counts[hop.address] for hop in hops)
    forwarded_counts = Counter(each for relay in arrival_counts for each in grid.list_relayed_receivers(relay))
    assert forwarded_counts == {receiver: grid.count_relays(receiver) for receiver in receivers}


def test_rescale_keeps_most_connections():
    before, after = list_connections(*build_edge(250, 400)), list_connections(*build_edge(275, 440))
    assert len(before & after) > 0.85 * len(before)


@pytest.mark.parametrize(("sender_count", "receiver_count"), [(8, 8), (20, 5), (53, 12), (17, 23)])
def test_relays_at_least_halve_the_messages_of_a_medium_edge(sender_count, receiver_count):
    senders, receivers, _ = build_edge(sender_count, receiver_count)
    connections = list_connections(senders, receivers, build_relay_grid(senders, receivers))
    assert len(connections) <= sender_count * receiver_count / 2


def test_receivers_with_small_shares_relay_nothing():
    senders, receivers, equal_grid = build_edge(250, 440)
    slow_receivers = [each for each in receivers if equal_grid.list_relayed_receivers(each)][:20]
    grid = RelayGrid(senders, receivers, [0.5 if each in slow_receivers else 1.0 for each in receivers])
    assert not any(map(grid.list_relayed_receivers, slow_receivers))
    relays = {hop.address for sender in senders for hop in grid.list_hops(sender)}
    forwarded_counts = Counter(each for relay in relays for each in grid.list_relayed_receivers(relay))
    assert forwarded_counts == {receiver: grid.count_relays(receiver) for receiver in receivers}
    before, after = list_connections(senders, receivers, equal_grid), list_connections(senders, receivers, grid)
    assert len(before & after) > 0.75 * len(before)
