"""A job's nodes, and the spare nodes, are spread over the zones."""

from collections import Counter

import pytest

from streamscale.control.views import NodeView
from tests.support.fake_cluster import CAPACITY, STARTUP_S, FakeCluster


def create_cluster(node_count, **settings):
    """The nodes come zone by zone, so any choice in their order would use one zone."""
    cluster = FakeCluster(max_nodes=node_count, **settings)
    for index in range(node_count):
        cluster.nodes[f"z{index}"] = NodeView(f"z{index}", CAPACITY, True, zone="abc"[3 * index // node_count])
    return cluster


def count_by_zone(cluster, node_ids):
    return sorted(Counter(cluster.nodes[key].zone for key in node_ids).values())


def count_job_nodes(cluster, name):
    return count_by_zone(cluster, {slot.node_id for slot in cluster.get_slots(name)})


@pytest.mark.parametrize("state_bytes", [0, 3000])
def test_job_is_spread_over_zones_at_every_size(state_bytes):
    cluster = create_cluster(30, min_nodes=30)
    cluster.submit_job("job", 12, 11.5, state_bytes)
    for count in (12, 36, 18, 48, 12):
        cluster.set_decision("job", count, count - 0.5, state_bytes=state_bytes)
        cluster.run_cycles(STARTUP_S)
        assert count_job_nodes(cluster, "job") == [count // 6] * 3


def test_each_of_several_jobs_is_spread_over_zones():
    cluster = create_cluster(18)
    for name in "xyz":
        cluster.submit_job(name, 12, 12)
    cluster.run_cycles(1)
    assert [count_job_nodes(cluster, name) for name in "xyz"] == [[2, 2, 2]] * 3


def test_spare_nodes_are_kept_in_different_zones():
    cluster = create_cluster(18, min_spare_slots=6)
    cluster.submit_job("job", 6, 6)
    cluster.run_cycles(3 * STARTUP_S)
    assert count_by_zone(cluster, cluster.nodes) == [2, 2, 2]


def test_small_jobs_are_consolidated_from_the_fullest_zone():
    cluster = create_cluster(9)
    for index in range(18):
        cluster.submit_job(f"job{index}", 1, 0.9)
    cluster.run_cycles(STARTUP_S)
    for name in cluster.views:
        cluster.set_decision(name, 1, 0.3)
    cluster.run_cycles(1500)
    assert count_by_zone(cluster, cluster.nodes) == [1, 1, 1]
