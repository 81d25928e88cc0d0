"""The capacity target: nodes are kept for jobs that are late, and while node requests fail."""

import pytest
from msgspec.structs import replace

from streamscale.autoscaler.metrics import JobMetrics, OperatorMetrics
from streamscale.autoscaler.settings import JobSettings
from streamscale.control.loop import ControlLoop
from streamscale.control.node_speeds import SavedSpeeds
from streamscale.control.provisioning import QUOTA_PROBE_INTERVAL_S
from streamscale.control.views import ClusterSettings, JobView, NodeView
from streamscale.graph.assignment import Slot
from tests.support.fake_cluster import CAPACITY, GRAPH, STARTUP_S, start_cluster


def set_freshness(cluster, freshness_s):
    cluster.loop.jobs["job"].autoscaler.observe_freshness(cluster.now_s, freshness_s)


def test_starting_nodes_are_kept_while_their_job_recovers():
    cluster = start_cluster({"job": (4, 3.6)})
    cluster.set_decision("job", 8, 7.2)
    cluster.run_cycles(2)
    cluster.set_view(cluster.views["job"], is_running=False)
    cluster.run_cycles(STARTUP_S)
    cluster.set_view(cluster.views["job"], is_running=True)
    cluster.run_cycles(1)
    assert (len(cluster.get_slots("job")), cluster.request_count) == (8, 4)


def test_starting_nodes_are_kept_while_the_policy_measures_their_job():
    cluster = start_cluster({"job": (4, 3.6)})
    cluster.set_decision("job", 8, 7.2)
    cluster.run_cycles(2)
    cluster.loop.jobs["job"].autoscaler.awaits_measurement = lambda _: True
    cluster.set_decision("job", 4, 3.6)
    cluster.run_cycles(STARTUP_S // 2)
    cluster.set_decision("job", 8, 7.2)
    cluster.run_cycles(STARTUP_S // 2)
    assert (len(cluster.get_slots("job")), cluster.request_count) == (8, 4)


@pytest.mark.parametrize(("constraint", "expected_count"), [("demand", 4), ("hot_key", 2)])
def test_nodes_are_kept_for_a_late_job_that_could_use_them(constraint, expected_count):
    cluster = start_cluster({"job": (4, 3.6)})
    set_freshness(cluster, 20)
    cluster.set_decision("job", 8, 7.2)
    cluster.run_cycles(2)
    cluster.set_decision("job", 4, 3.6, constraint=constraint)
    cluster.run_cycles(2 * STARTUP_S)
    assert len(cluster.nodes) == expected_count
    set_freshness(cluster, 1)
    cluster.run_cycles(3)
    assert len(cluster.nodes) == 2


def test_job_that_stays_late_without_using_its_claim_loses_it():
    cluster = start_cluster({"job": (4, 3.6)})
    set_freshness(cluster, 20)
    cluster.set_decision("job", 8, 7.2)
    cluster.run_cycles(2)
    cluster.set_decision("job", 4, 3.6)
    cluster.run_cycles(10 * STARTUP_S)
    assert len(cluster.nodes) == 2


@pytest.mark.parametrize(("speed", "is_kept"), [(0.6, True), (0.1, False)])
def test_late_job_keeps_a_slow_node_unless_it_is_of_no_use(speed, is_kept):
    cluster = start_cluster({"job": (8, 6.0)})
    set_freshness(cluster, 20)
    cluster.loop.node_speeds.restore_speeds(SavedSpeeds({"n0": speed}, {}), cluster.now_s)
    cluster.run_cycles(4 * STARTUP_S)
    assert ("n0" in cluster.nodes) == is_kept


def test_no_node_is_released_until_a_request_succeeds_again():
    loop = ControlLoop(ClusterSettings(CAPACITY, 10, are_requests_failing=True))
    nodes = [NodeView(f"n{index}", CAPACITY, True) for index in range(3)]
    plan = loop.plan_cycle(nodes, 0)
    assert (plan.node_request_count, plan.released_node_ids) == (1, [])
    plan = loop.plan_cycle([*nodes, NodeView("probe", CAPACITY, False, 1)], 5)
    assert (plan.node_request_count, plan.released_node_ids) == (0, [])
    assert len(loop.plan_cycle(nodes, QUOTA_PROBE_INTERVAL_S).released_node_ids) == 1
    loop.settings = replace(loop.settings, are_requests_failing=False)
    assert len(loop.plan_cycle(nodes, QUOTA_PROBE_INTERVAL_S + 1).released_node_ids) == 3


@pytest.mark.parametrize(("stall_s", "min_count", "max_count"), [(12, 0, 0), (60, 4, 8), (600, 0, 0)])
def test_stalled_job_requests_nodes_for_its_backlog(stall_s, min_count, max_count):
    """The job needs 7.5 slots. Its headroom clears a short stall, and the claim of an endless one expires."""
    loop = ControlLoop(ClusterSettings(CAPACITY, 100, node_startup_s=60))
    nodes = {f"n{index}": NodeView(f"n{index}", CAPACITY, True) for index in range(4)}
    placement = {"events": tuple(Slot(node_id, index) for node_id in nodes for index in range(2))}
    view = JobView("job", GRAPH, JobSettings(target_utilization=0.75), placement)
    loop.update_job(view, 0)
    for now_s in range(1, 31 + stall_s):
        if now_s <= 30:
            count = 1000 * now_s
            source = OperatorMetrics(8, 8.0 * now_s, 5.6 * now_s, 0.0, count, count, count, partition_count=64)
            loop.evaluate_job("job", JobMetrics(now_s, 0, 0, {"events": source}, freshness_s=1.0), now_s)
        else:
            loop.update_job(replace(view, is_running=False, is_failing=True), now_s)
            loop.jobs["job"].autoscaler.observe_freshness(now_s, now_s - 29)
            loop.evaluate_job("job", None, now_s)
        nodes = {
            key: replace(node, is_ready=node.is_ready or now_s > node.requested_at_s + 60)
            for key, node in nodes.items()
        }
        plan = loop.plan_cycle(list(nodes.values()), now_s)
        assert not plan.errors
        nodes = {key: node for key, node in nodes.items() if key not in plan.released_node_ids}
        for index in range(plan.node_request_count):
            nodes[f"n{now_s}-{index}"] = NodeView(f"n{now_s}-{index}", CAPACITY, False, now_s)
    assert min_count <= len(nodes) - 4 <= max_count


def run_overloaded_job(ready_count, duration_s):
    """A job needs 12 of its 16 subtasks, but has slots on only 4 nodes. Return the request count of each second."""
    loop = ControlLoop(ClusterSettings(CAPACITY, 100, node_startup_s=60))
    nodes = [NodeView(f"n{index}", CAPACITY, True) for index in range(ready_count)]
    placement = {"events": tuple(Slot(f"n{index % 4}", index // 4 % 2) for index in range(16))}
    view, request_counts = JobView("job", GRAPH, JobSettings(target_utilization=0.75), placement), []
    for now_s in range(1, duration_s):
        arrived_count, read_count = 1200 * now_s, 760 * now_s
        source = OperatorMetrics(16, 16.0 * now_s, 7.6 * now_s, 0.0, read_count, read_count, arrived_count)
        source.backlog, source.partition_count = arrived_count - read_count, 64
        loop.update_job(view, now_s)
        loop.evaluate_job("job", JobMetrics(now_s, 0, 0, {"events": source}, freshness_s=source.backlog / 1200), now_s)
        plan = loop.plan_cycle(nodes, now_s)
        assert not plan.errors
        nodes = [node for node in nodes if node.node_id not in plan.released_node_ids]
        nodes += [NodeView(f"n{now_s}-{index}", CAPACITY, False, now_s) for index in range(plan.node_request_count)]
        request_counts.append(plan.node_request_count)
    return request_counts


def test_overloaded_job_requests_the_nodes_for_its_future_backlog_at_once():
    request_counts = run_overloaded_job(4, 55)
    assert sum(request_counts[:15]) >= 16
    assert sum(request_counts[15:]) <= 4
