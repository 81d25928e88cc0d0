"""Which zone a node request goes to."""

from collections import Counter

from streamscale.cluster.controller.allocations import Allocation, HeldNode
from streamscale.cluster.controller.zones import ZONE_RETRY_DELAY_S, ZoneTracker
from streamscale.cluster.providers.base import ZoneChoice


def create_nodes(zones, lost_count=0):
    return {
        f"node-{index}": HeldNode(Allocation("", 0, "ready", zone=zone), lost_since_s=0 if index < lost_count else None)
        for index, zone in enumerate(zones)
    }


def request_nodes(tracker, nodes, count, now_s):
    zones = []
    for _ in range(count):
        zones.append(tracker.choose_zone(now_s).zone)
        nodes[f"request-{len(nodes)}"] = HeldNode(Allocation("", now_s, zone=zones[-1]))
    return Counter(zones)


def test_requests_equalize_the_zones():
    nodes = create_nodes("aaab")
    assert request_nodes(ZoneTracker(nodes, "abc"), nodes, 5, 0) == {"b": 2, "c": 3}


def test_one_lost_node_is_replaced_in_its_zone():
    nodes = create_nodes("aaabbb", lost_count=1)
    (tracker := ZoneTracker(nodes, "ab")).observe_losses(0)
    assert request_nodes(tracker, nodes, 1, 1) == {"a": 1}


def test_failed_zone_gets_no_request_then_one_at_a_time_until_a_node_works():
    nodes = create_nodes("aaabbbccc", lost_count=2)
    (tracker := ZoneTracker(nodes, "abc")).observe_losses(0)
    assert request_nodes(tracker, nodes, 4, 1) == {"b": 2, "c": 2}
    assert request_nodes(tracker, nodes, 3, ZONE_RETRY_DELAY_S + 1) == {"a": 1, "b": 1, "c": 1}
    tracker.record_working_node("a")
    assert request_nodes(tracker, nodes, 4, ZONE_RETRY_DELAY_S + 2) == {"a": 4}


def test_failed_starts_rotate_through_the_zones():
    tracker, zones = ZoneTracker({}, "abc"), []
    for now_s in range(1, 7):
        zones.append(tracker.choose_zone(now_s).zone)
        tracker.record_start_failure(zones[-1], now_s)
    assert zones == list("abcabc")


def test_provider_that_chooses_is_told_the_failed_zones_only_while_another_one_works():
    (tracker := ZoneTracker(create_nodes("aab", lost_count=2), ())).observe_losses(0)
    assert tracker.choose_zone(1) == ZoneChoice(excluded_zones=("a",))
    tracker.record_start_failure("", 2)
    assert tracker.choose_zone(3) == ZoneChoice()
    (tracker := ZoneTracker(create_nodes("aaa", lost_count=2), ())).observe_losses(0)
    assert tracker.choose_zone(1) == ZoneChoice()


def test_idle_agents_alternate_between_working_zones():
    (tracker := ZoneTracker(create_nodes("ab", lost_count=1), ())).observe_losses(0)
    zones = {name: name[0] for name in ("a1", "b1", "b2", "c1", "c2", "c-slow")}
    ranks = dict.fromkeys(zones, (0, -2)) | {"c-slow": (5, -2)}
    assert tracker.sort_idle_agents(zones, ranks, 1) == ["c1", "b1", "c2", "b2", "c-slow", "a1"]
