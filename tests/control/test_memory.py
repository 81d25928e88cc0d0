"""The control loop reserves the measured memory of workers, and little CPU for the new jobs of a large fleet."""

from collections import Counter

import pytest

from streamscale.autoscaler.settings import JobSettings
from streamscale.control.loop import ControlLoop
from streamscale.control.views import ClusterSettings, JobView
from streamscale.scheduler.demand import NodeCapacity, get_total_slots
from tests.control.test_loop import CAPACITY, GRAPH, STARTUP_S, start_cluster


def set_worker_memory(cluster, size_bytes):
    for view in list(cluster.views.values()):
        cluster.set_view(view, worker_memory_bytes=size_bytes)


def count_workers_by_node(cluster):
    return sorted(Counter(slot.node_id for name in cluster.views for slot in set(cluster.get_slots(name))).values())


@pytest.mark.parametrize(("node_fraction", "expected_counts"), [(0.3, [3]), (0.4, [1, 2]), (1.0, [1, 1, 1])])
def test_jobs_whose_workers_outgrow_a_node_get_more_nodes(node_fraction, expected_counts):
    cluster = start_cluster(dict.fromkeys("abc", (1, 0.1)))
    set_worker_memory(cluster, int(node_fraction * CAPACITY.memory_bytes))
    cluster.run_cycles(200)
    assert count_workers_by_node(cluster) == expected_counts
    assert len(cluster.rescales) == len(expected_counts) - 1
    assert not cluster.errors


def test_jobs_that_keep_being_killed_are_moved():
    cluster = start_cluster(dict.fromkeys("ab", (1, 0.1)))
    for view in list(cluster.views.values()):
        cluster.set_view(view, is_running=False, is_failing=True, worker_memory_bytes=int(0.6 * CAPACITY.memory_bytes))
    cluster.run_cycles(3 * STARTUP_S)
    assert count_workers_by_node(cluster) == [1, 1]


def test_one_job_spreads_its_large_workers():
    cluster = start_cluster({"job": (2, 1.5)})
    set_worker_memory(cluster, int(0.7 * CAPACITY.memory_bytes))
    cluster.run_cycles(200)
    assert count_workers_by_node(cluster) == [1, 1]
    assert len(cluster.rescales) == 1


def test_rescale_keeps_the_measured_memory():
    cluster = start_cluster({"job": (1, 0.7)})
    set_worker_memory(cluster, int(0.7 * CAPACITY.memory_bytes))
    cluster.set_decision("job", 3, 2.1)
    cluster.run_cycles(3 * STARTUP_S)
    assert count_workers_by_node(cluster) == [1, 1, 1]


def test_small_workers_are_consolidated():
    cluster = start_cluster({f"job-{index}": (1, 0.01) for index in range(100)})
    assert len(cluster.nodes) == 2
    set_worker_memory(cluster, 25 << 20)
    cluster.run_cycles(300)
    assert count_workers_by_node(cluster) == [100]


def test_thousands_of_new_jobs_request_few_nodes():
    loop = ControlLoop(ClusterSettings(NodeCapacity(4, 14_000 << 20, 2**33), max_nodes=500))
    for index in range(4000):
        loop.update_job(JobView(f"job-{index}", GRAPH, JobSettings()), 0.0)
    assert get_total_slots(loop.jobs["job-0"].demand) == pytest.approx(0.2)
    assert loop.plan_cycle([], 0.0).node_request_count <= 25


def test_small_rises_of_many_jobs_add_up_to_an_overload():
    cluster = start_cluster({f"job-{index}": (1, 0.03) for index in range(60)})
    for index in range(400):
        cluster.submit_job(f"small-{index}", 1, 0.0004)
    set_worker_memory(cluster, 1 << 20)
    cluster.run_cycles(5)
    assert len(cluster.nodes) == 1
    for index in range(400):
        cluster.set_decision(f"small-{index}", 1, 0.002)
    cluster.run_cycles(3 * STARTUP_S)
    assert len(cluster.nodes) == 2
