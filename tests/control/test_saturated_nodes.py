"""A node whose agent reports saturation loses load, although its jobs' reservations fit."""

import pytest

from streamscale.autoscaler.metrics import JobMetrics
from streamscale.autoscaler.work import GroupWork
from tests.support.fake_cluster import start_cluster

JOB_SLOTS = 0.09


def count_jobs(cluster, node_id):
    return sum(cluster.get_slots(name)[0].node_id == node_id for name in cluster.views)


def run_with_capacity(cluster, max_job_count, cycle_count, host_speed=1.0):
    """Node n0 is saturated while it has more than max_job_count jobs."""
    for _ in range(cycle_count):
        occupancy = min(1.0, 0.95 * count_jobs(cluster, "n0") / max_job_count)
        for name, view in cluster.views.items():
            if (slot := cluster.get_slots(name)[0]).node_id == "n0":
                work = [
                    GroupWork(slot, "events", 0.0, 0, 0.0, 0.0, 0.0, host_speed=host_speed, node_occupancy=occupancy)
                ]
                metrics = JobMetrics(
                    time_s=cluster.now_s, attempt=1, generation=view.generation, operators={}, work=work
                )
                cluster.loop.evaluate_job(name, metrics, cluster.now_s)
        cluster.run_cycles(1)


def start_fleet(**settings):
    cluster = start_cluster({f"job-{index}": (1, JOB_SLOTS) for index in range(20)}, **settings)
    assert count_jobs(cluster, "n0") == 20
    return cluster


@pytest.mark.parametrize(("max_job_count", "min_job_count"), [(20, 20), (19, 16), (12, 9)])
def test_saturated_node_keeps_only_what_it_can_carry(max_job_count, min_job_count):
    cluster = start_fleet(min_spare_slots=2)
    run_with_capacity(cluster, max_job_count, 20)
    assert min_job_count <= count_jobs(cluster, "n0") <= max_job_count
    assert all("cores were saturated" in action.reason for action in cluster.rescales)
    assert not cluster.errors


def test_first_step_covers_what_the_host_takes():
    cluster = start_fleet(min_spare_slots=2)
    run_with_capacity(cluster, 12, 1, host_speed=0.5)
    assert count_jobs(cluster, "n0") in (10, 11)


def test_node_is_filled_again_after_its_saturation_has_ended():
    cluster = start_fleet()
    run_with_capacity(cluster, 15, 60)
    assert len(cluster.nodes) == 2
    cluster.run_cycles(2000)
    assert len(cluster.nodes) == 1


def test_saturation_of_a_full_cluster_moves_nothing():
    cluster = start_fleet(max_nodes=1)
    run_with_capacity(cluster, 15, 60)
    assert not cluster.rescales and not cluster.errors
