"""Priorities and team quotas, with the real policy on simulated machines, and with scripted starts."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from streamscale.autoscaler.decision import SlotGrant
from streamscale.autoscaler.settings import PRIORITIES, JobSettings
from streamscale.control.slot_pools import RANKS, SlotPool, SlotRequest
from streamscale.scenario.simulator import run
from streamscale.scenario.simulator.controller import Controller
from tests.support.fake_cluster import STARTUP_S, FakeCluster
from tests.support.scenarios import build_event, build_operator, create_scenario


class SharedCluster:
    """Jobs of 1 ms per record, so that 1,000 records/s are one busy slot."""

    def __init__(self, tmp_path, monkeypatch, jobs, events, max_nodes, team_quotas=None, node_startup_s=10, **counter):
        """jobs has the rate and the priority of each job."""

        def create_controller(settings, views, *arguments):
            views = [replace(each, settings=replace(each.settings, priority=jobs[each.name][1])) for each in views]
            self.controller = Controller(settings, views, *arguments)
            self.controller._loop.grants.team_quotas = team_quotas or {}
            return self.controller

        monkeypatch.setattr(run, "Controller", create_controller)
        operators = [
            build_operator("counter", "keyed", "events:hash", cost_us=1000, cost_mode="wait", **counter),
            build_operator("store", "sink", "counter:forward"),
        ]
        source = {"name": "events", "partitions": 8, "key_count": 10_000, "zipf_exponent": 0, "noise": 0.03}
        tables = [
            {"name": name, "sources": [source | {"peak_rate": rate}], "operators": operators}
            for name, (rate, _) in jobs.items()
        ]
        cluster = {"max_nodes": max_nodes, "slots_per_node": 4, "node_startup_s": node_startup_s}
        scenario = create_scenario(tmp_path, jobs=tables, events=events, cluster=cluster, duration_s=600)
        simulation, self.names = run.Simulation(scenario), list(jobs)
        self.slots, self.parallelism, self.refusals = ({name: [] for name in jobs} for _ in range(3))
        for _ in range(simulation.step_count):
            simulation.advance_step()
            for name, job in self.controller._loop.jobs.items():
                self.slots[name].append(sum(group.reserved_slots for group in job.demand.values()))
                self.parallelism[name].append(job.parallelism["counter"])
                self.refusals[name].append(job.decision and job.decision.refusal)
        self.measurements, self.step_s = simulation.get_measurements(), simulation.step_s

    def count_late_s(self, name):
        return (self.measurements.freshness_s[:, self.names.index(name)] > 5).sum() * self.step_s

    def select(self, series, start_s, end_s):
        return series[int(start_s / self.step_s) : int(end_s / self.step_s)]


def scale_traffic(job, at_s, factor):
    return build_event(at_s, "scale_traffic", "events", factor, job=job)


def test_job_of_high_priority_takes_slots_from_another_in_a_full_cluster(tmp_path, monkeypatch):
    events = [scale_traffic("first", 20, 11), scale_traffic("second", 150, 8)]
    late_s = {}
    for priority in ("normal", "high"):
        jobs = {"first": (1000, "normal"), "second": (1000, priority)}
        cluster = SharedCluster(tmp_path, monkeypatch, jobs, events, max_nodes=4)
        late_s[priority] = cluster.count_late_s("second")
    assert late_s["high"] < 60 and late_s["normal"] > 400
    assert cluster.refusals["first"][-1] == "priority" and cluster.parallelism["first"][-1] >= 3
    assert len(set(cluster.select(cluster.parallelism["first"], 400, 600))) <= 2


def test_backfill_takes_free_slots_and_gives_them_back_before_new_nodes_are_ready(tmp_path, monkeypatch):
    events = [build_event(10, "add_backlog", "events", 1e8, job="backfill"), scale_traffic("live", 350, 8)]
    jobs = {"live": (1000, "normal"), "backfill": (3000, "low")}
    cluster = SharedCluster(tmp_path, monkeypatch, jobs, events, max_nodes=8, node_startup_s=120, max_parallelism=14)
    assert cluster.count_late_s("live") < 60
    periods_s = [(300, 350), (350, 470), (560, 600)]
    before, during, after = (cluster.select(cluster.parallelism["backfill"], *each) for each in periods_s)
    assert min(during) < min(before) and min(during) < min(after) and min(before) > 10


def test_job_of_high_priority_recovers_first_after_an_outage(tmp_path, monkeypatch):
    events = [build_event(100, "kill", "node", 3)]
    late_s = {}
    for priority in ("normal", "high"):
        jobs = {"first": (9000, "normal"), "second": (6000, priority)}
        cluster = SharedCluster(tmp_path, monkeypatch, jobs, events, max_nodes=6, node_startup_s=180)
        late_s[priority] = cluster.count_late_s("second")
    assert late_s["high"] < 60 and late_s["normal"] > 180


def test_team_stays_within_its_quota_and_its_small_job_stays_fresh(tmp_path, monkeypatch):
    jobs = dict.fromkeys(("ads.large", "ads.small", "billing.large"), (1000, "normal"))
    events = [scale_traffic(name, 50, 20) for name in ("ads.large", "billing.large")]
    events.append(scale_traffic("ads.small", 200, 2))
    cluster = SharedCluster(tmp_path, monkeypatch, jobs, events, max_nodes=30, team_quotas={"ads": 10})
    team_slots = np.add(cluster.slots["ads.large"], cluster.slots["ads.small"])
    assert (team_slots > 10.01).sum() * cluster.step_s < 10 and team_slots[-1] > 9
    assert cluster.refusals["ads.large"][-1] == "team_quota" and cluster.count_late_s("ads.small") == 0
    assert cluster.parallelism["billing.large"][-1] > 20


def test_minimum_parallelism_takes_precedence_over_a_quota(tmp_path, monkeypatch):
    jobs = {"ads.job": (8000, "normal")}
    cluster = SharedCluster(tmp_path, monkeypatch, jobs, [], max_nodes=4, team_quotas={"ads": 2}, min_parallelism=5)
    assert set(cluster.parallelism["ads.job"]) == {5}


def submit_jobs(cluster, priorities, slots=1.0):
    for name, priority in priorities.items():
        cluster.submit_job(name, 1, slots)
        cluster.set_view(cluster.views[name], settings=JobSettings(priority=priority))


def list_started_jobs(cluster):
    assert not cluster.errors
    return {name for name, view in cluster.views.items() if view.placement}


def test_cold_start_serves_priorities_in_order_whichever_node_is_ready_first():
    cluster = FakeCluster(max_nodes=2)
    submit_jobs(cluster, {"a": "low", "b": "low", "c": "normal", "d": "normal", "e": "high"})
    cluster.hung_node_ids = {"n0"}
    cluster.run_cycles(2 * STARTUP_S)
    assert list_started_jobs(cluster) == {"e", "c"}
    cluster.hung_node_ids = set()
    cluster.run_cycles(2)
    assert list_started_jobs(cluster) == {"e", "c", "d", "a"}
    assert cluster.loop.grants.start_needs == {"b": SlotGrant(1, "priority")} and not cluster.loop.has_pending_resizes
    del cluster.views["c"]
    cluster.loop.remove_job("c")
    cluster.run_cycles(2)
    assert "b" in list_started_jobs(cluster)


def test_jobs_beyond_a_teams_quota_wait_without_work_until_it_is_raised(monkeypatch):
    cluster = FakeCluster(max_nodes=100)
    cluster.loop.grants.team_quotas = {"ads": 2}
    submit_jobs(cluster, {f"ads.job-{index}": "normal" for index in range(100)} | {"ads.z": "high"}, slots=0.1)
    cluster.run_cycles(2 * STARTUP_S)
    assert len(started := list_started_jobs(cluster)) == 20 and "ads.z" in started
    assert len(cluster.nodes) <= 3
    with monkeypatch.context() as patch:
        patch.setattr(cluster.loop.grants, "_admit_job", None)
        cluster.run_cycles(2)
    cluster.loop.grants.team_quotas = {}
    cluster.run_cycles(2 * STARTUP_S)
    assert len(list_started_jobs(cluster)) == 101


@pytest.mark.parametrize("seed", range(20))
def test_pool_grants_its_capacity_by_rank(seed):
    generator, pool = random.Random(seed), SlotPool()
    for _ in range(200):
        parts = (generator.choice([0, generator.uniform(0, 10)]) for _ in range(3))
        pool.set_request(str(generator.randrange(20)), SlotRequest(generator.choice(PRIORITIES), *parts))
        pool.remove_request(str(generator.randrange(40)))
    requests = pool.requests
    capacity_slots = generator.uniform(0, 1.2) * pool.total_slots
    granted = {name: each.reduce_to(pool.compute_grant(name, capacity_slots)) for name, each in requests.items()}
    fixed_slots = sum(each.fixed_slots for each in requests.values())
    expected_slots = max(fixed_slots, min(capacity_slots, sum(each.total_slots for each in requests.values())))
    assert sum(each.total_slots for each in granted.values()) == pytest.approx(expected_slots, abs=1e-3)
    parts = [
        (rank, slots, requested_slots)
        for name, request in requests.items()
        for rank, slots, requested_slots in zip(RANKS[request.priority], granted[name][2:], request[2:], strict=True)
    ]
    for cut_rank, cut_slots, _ in (part for part in parts if part[1] < part[2] - 1e-6):
        assert all(slots <= 1e-6 + cut_slots * (rank == cut_rank) for rank, slots, _ in parts if rank >= cut_rank)
