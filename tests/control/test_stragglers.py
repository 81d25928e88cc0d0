"""A wide job and the few nodes that it waits for."""

import pytest
from msgspec.structs import replace

from benchmarks.simulate_stragglers import simulate_peak
from streamscale.autoscaler.decision import Headroom
from streamscale.autoscaler.metrics import JobMetrics, OperatorMetrics
from streamscale.autoscaler.settings import JobSettings
from streamscale.autoscaler.work import GroupWork
from streamscale.control import stragglers
from streamscale.graph.assignment import get_node_ids, get_slot_shares
from tests.support.fake_cluster import STARTUP_S, start_cluster


def run_job(cluster, duration_s, speeds, busy_fraction=0.5, freshness_s=20.0, repeats_reports=False):
    for _ in range(duration_s):
        now_s, view, slots = cluster.now_s, cluster.views["job"], cluster.get_slots("job")
        counters = now_s, 1000 * now_s, busy_fraction * now_s, 0.0, 0.0
        work = [GroupWork(slot, "events", *counters, host_speed=speeds.get(slot.node_id, 1.0)) for slot in slots]
        operators = {"events": OperatorMetrics(len(slots), partition_count=1024)}
        metrics = JobMetrics(now_s, 1, view.generation, operators, work, freshness_s)
        for delay_s in (0.0, 0.5) if repeats_reports else (0.0,):
            cluster.loop.evaluate_job("job", metrics, now_s + delay_s)
        cluster.run_cycles(1)
        if (count := len(cluster.get_slots("job"))) != len(slots):
            cluster.set_decision("job", count, count)


def start_job(node_count=30, **settings):
    return start_cluster({"job": (2 * node_count, 2 * node_count)}, **{"max_nodes": node_count} | settings)


def get_job_node_ids(cluster):
    return get_node_ids(cluster.views["job"].placement)


def test_late_job_with_idle_capacity_leaves_its_slowest_node_in_one_move():
    cluster = start_job()
    kept_slots = {slot for slot in cluster.get_slots("job") if slot.node_id != "n3"}
    run_job(cluster, 12, {"n3": 0.4, "n5": 0.6})
    (action,) = cluster.rescales
    assert action.reason == "The job waits for node n3, at 40% of normal speed, and leaves it."
    assert set(cluster.get_slots("job")) == kept_slots
    shares = get_slot_shares(action.placement["events"], action.shares["events"])
    assert [share for slot, share in shares.items() if slot.node_id == "n5"] == pytest.approx([1 / 60] * 2)
    assert action.node_speeds == {"n3": 0.4, "n5": 0.6}
    assert "n3" not in cluster.nodes


@pytest.mark.parametrize(
    ("node_count", "speed", "options"),
    [(30, 0.4, {"freshness_s": 2.0}), (30, 0.4, {"busy_fraction": 0.88}), (30, 0.6, {}), (10, 0.4, {})],
    ids=["fresh", "saturated", "mild", "narrow"],
)
def test_job_stays(node_count, speed, options):
    cluster = start_job(node_count)
    run_job(cluster, 20, {"n3": speed}, **options)
    assert cluster.rescales == []


def test_job_leaves_a_straggler_before_it_is_late_although_stragglers_have_lowered_its_saturation(monkeypatch):
    cluster = start_job()
    monkeypatch.setattr(Headroom, "saturation", 0.72)
    run_job(cluster, 12, {"n3": 0.4}, busy_fraction=0.7, freshness_s=4.0)
    assert "n3" not in get_job_node_ids(cluster)


def test_evaluations_between_two_reports_do_not_delay_an_eviction():
    cluster = start_job()
    run_job(cluster, 8, {"n3": 0.4}, repeats_reports=True)
    assert len(cluster.rescales) == 1


def test_paused_job_stays():
    cluster = start_job()
    cluster.set_view(cluster.views["job"], settings=JobSettings(paused=True))
    run_job(cluster, 20, {"n3": 0.4})
    assert cluster.rescales == []


def test_pool_keeps_the_node_empty_until_its_quarantine_ends(monkeypatch):
    monkeypatch.setattr(stragglers, "QUARANTINE_S", 60)
    cluster = start_job(can_replace_nodes=False)
    run_job(cluster, 12, {"n3": 0.4})
    cluster.set_decision("job", 60, 60)
    cluster.run_cycles(40)
    assert (cluster.request_count, "n3" in cluster.nodes, "n3" in get_job_node_ids(cluster)) == (30, True, False)
    cluster.run_cycles(100)
    assert len(get_job_node_ids(cluster)) == 30


def test_scale_up_requests_a_node_instead_of_using_a_straggler():
    cluster = start_cluster({"job": (59, 59)}, max_nodes=31)
    free_id = min(cluster.nodes, key=[slot.node_id for slot in cluster.get_slots("job")].count)
    run_job(cluster, 5, {free_id: 0.6}, freshness_s=2.0)
    cluster.set_decision("job", 60, 60)
    run_job(cluster, STARTUP_S + 3, {free_id: 0.6}, freshness_s=2.0)
    node_ids = [slot.node_id for slot in cluster.get_slots("job")]
    assert (len(node_ids), node_ids.count(free_id)) == (60, 1)


def test_group_at_its_minimum_moves_to_idle_slots_or_stays():
    cluster = start_job(max_nodes=31)
    job = cluster.loop.jobs["job"]
    bounded = replace(job.view.graph.operators[0], min_parallelism=60)
    job.view = cluster.views["job"] = replace(job.view, graph=type(job.view.graph)((bounded,), 64))
    run_job(cluster, 12, {"n3": 0.4})
    assert cluster.rescales == []
    cluster.loop.settings = replace(cluster.loop.settings, min_nodes=31)
    run_job(cluster, 35, {"n3": 0.4})
    assert len(cluster.get_slots("job")) == 60
    assert "n3" not in get_job_node_ids(cluster)


def test_simulated_job_on_measured_hosts_only_leaves_nodes_and_gains_throughput(monkeypatch):
    options = {"fraction": 0.1, "node_slots": 4, "host_pause_s": 0.4, "duration_s": 120}
    run = simulate_peak(**options)
    assert run.rescales
    assert all(move.reason.startswith("The job waits for node") for move in run.rescales)
    monkeypatch.setattr(stragglers, "MIN_NODE_COUNT", 1000)
    assert run.final_backlog < 0.8 * simulate_peak(**options).final_backlog
