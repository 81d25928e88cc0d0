"""Nodes that send heartbeats but cannot run the job, in virtual time."""

import itertools

import pytest
from msgspec.structs import replace

from streamscale.cluster.coordinator.recovery.liveness import MAX_SILENCE_TIMEOUT_S
from streamscale.cluster.coordinator.recovery.node_faults import NodeFaults
from streamscale.graph.assignment import Slot, get_node_ids
from streamscale.protocol.worker import Failed, PeerUnreachable
from tests.cluster.coordinator.simulation.cluster import parse_placement, run_checked_job
from tests.cluster.coordinator.test_job import ignore_prefetch_commands, wait_for_phase


@pytest.fixture
def cluster():
    yield from run_checked_job(parse_placement("a0", "b0 c0"))


def report_unreachable(cluster, sender_id, receiver_id):
    cluster.agents[sender_id]._send_event(0, PeerUnreachable(0, cluster.agents[receiver_id].workers[0].address))


def wait_for_recovery(cluster):
    """Return the nodes of the next attempt that commits."""
    attempt = cluster.summary.attempt
    cluster.run_until(lambda: cluster.summary.attempt > attempt and cluster.summary.state == "running", timeout_s=3)
    return get_node_ids(cluster.summary.placement)


def test_broken_link_costs_one_of_its_nodes(cluster):
    report_unreachable(cluster, "a", "b")
    report_unreachable(cluster, "b", "a")
    assert len(remaining := wait_for_recovery(cluster) & {"a", "b"}) == 1
    cluster.scheduler.run_for(60)
    assert set(cluster.summary.failed_nodes) == {"a", "b"} - remaining


def test_recovery_does_not_wait_for_the_verdict_on_a_silent_node_that_its_peers_cannot_reach(cluster):
    (coordinator,), attempt = cluster.list_coordinators(), cluster.summary.attempt
    nodes = coordinator.core.nodes
    nodes.liveness.get_timeout_s = lambda *_: MAX_SILENCE_TIMEOUT_S
    cluster.agents["b"].pause(10)
    cluster.run_until(lambda: nodes.liveness.get_unanswered_suspects(), timeout_s=2)
    report_unreachable(cluster, "a", "b")
    assert "b" not in wait_for_recovery(cluster) and "b" in nodes
    cluster.scheduler.run_for(15)
    assert cluster.summary.attempt == attempt + 1


def test_node_that_reaches_no_other_is_the_only_one_avoided(cluster):
    for receiver_id in "bc":
        report_unreachable(cluster, "a", receiver_id)
        node_ids = wait_for_recovery(cluster)
    assert "a" not in node_ids and cluster.summary.failed_nodes == ("a",)


def test_broken_link_of_a_new_node_aborts_the_rescale_before_its_switch(cluster, monkeypatch):
    ignore_prefetch_commands(monkeypatch)
    attempt = cluster.summary.attempt
    cluster.change_record(rescale=cluster.build_request(parse_placement("a0", "b0 c0 d0")))
    wait_for_phase(cluster, "prefetch")
    report_unreachable(cluster, "d", "a")
    cluster.run_until(lambda: cluster.record.rescale is None, timeout_s=1)
    assert cluster.summary.last_rescale.failure == "node d cannot reach node a"
    assert (cluster.summary.attempt, cluster.summary.failed_nodes) == (attempt, ("d",))


def test_node_is_left_when_its_workers_stop_a_second_time(cluster):
    for is_node_kept in (True, False):
        agent = cluster.agents["b"]
        del agent.workers[0]
        agent._send_event(0, Failed(cluster.summary.attempt, "stopped", is_node_fault=True))
        assert ("b" in wait_for_recovery(cluster)) == is_node_kept
        cluster.scheduler.run_for(20)


def test_node_without_the_store_is_left_and_refused_until_it_reaches_it_again(cluster, monkeypatch):
    (coordinator,), agent = cluster.list_coordinators(), cluster.agents["b"]
    get_status = agent._get_status
    monkeypatch.setattr(agent, "_get_status", lambda: replace(get_status(), store_error="no route"))
    for tick in range(30):
        coordinator.schedule_step(tick / 10, lambda: coordinator.core.handle_store_probe(True, cluster.scheduler.now_s))
    assert "b" not in wait_for_recovery(cluster) and cluster.summary.failed_nodes == ("b",)
    placement = parse_placement("a0", "b0")
    assert cluster.run_rescale(placement).failure == "node b cannot reach the checkpoint store: no route"
    monkeypatch.undo()
    cluster.run_until(lambda: not cluster.summary.failed_nodes)
    assert cluster.run_rescale(placement).outcome == "completed" and Slot("b", 0) in cluster.get_workers()


def test_partition_costs_one_node_if_it_is_brief_and_its_smaller_side_if_it_lasts():
    faults = NodeFaults("abcdefg")
    for now_s, expected_count in [(0, 1), (2, 3)]:
        for sender_id, receiver_id in itertools.product("abc", "defg"):
            faults.record_broken_link(receiver_id, sender_id, now_s)
        avoided_nodes = faults.select_avoided_nodes(now_s)
        assert avoided_nodes <= set("abc") and len(avoided_nodes) == expected_count
    faults.record_stable_attempt("abcdefg")
    assert not faults.select_avoided_nodes(10)
