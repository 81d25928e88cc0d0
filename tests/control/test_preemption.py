"""Jobs that cannot be scaled down stop for one of a higher priority that cannot start or keep up."""

import random

import pytest
from msgspec.structs import replace

from streamscale.autoscaler.settings import PRIORITIES, JobSettings
from streamscale.control.preemption import CHECK_INTERVAL_S, MIN_WAIT_S, TIMEOUT_S
from streamscale.graph.assignment import Slot
from tests.support.fake_cluster import CAPACITY, STARTUP_S, FakeCluster

SETTLING_S = int(STARTUP_S + MIN_WAIT_S + 10 * CHECK_INTERVAL_S)


def submit_job(cluster, name, priority, slots, parallelism=1, is_tolerant=False, **view_fields):
    """Unless is_tolerant, the job is late while one of its nodes has more reservations than slots."""

    def is_late():
        node_ids = {slot.node_id for slot in (cluster.views[name].placement or {}).get("events", ())}
        loads = [
            sum(each.reserved_slots for each in cluster.loop.get_node_footprints(key).values()) for key in node_ids
        ]
        return not is_tolerant and max(loads, default=0) > CAPACITY.slot_count

    cluster.submit_job(name, parallelism, slots)
    cluster.set_view(cluster.views[name], settings=JobSettings(priority=priority), **view_fields)
    cluster.loop.jobs[name].autoscaler.is_late = is_late


def submit_jobs(cluster, names, *arguments, **options):
    for name in names.split():
        submit_job(cluster, name, *arguments, **options)
    cluster.run_cycles(SETTLING_S)
    assert not cluster.errors


def list_waiting_jobs(cluster):
    return {name for name, view in cluster.views.items() if not view.placement}


def test_only_as_many_jobs_of_the_lowest_priority_stop_as_necessary_and_they_resume_later():
    cluster = FakeCluster(max_nodes=1)
    submit_jobs(cluster, "a b", "normal", 0.25)
    submit_jobs(cluster, "e f g", "low", 0.5)
    submit_jobs(cluster, "urgent", "high", 1.0)
    assert len(cluster.preempted) == 2 and list_waiting_jobs(cluster) == set(cluster.preempted) < set("efg")
    del cluster.views["urgent"]
    cluster.loop.remove_job("urgent")
    cluster.run_cycles(2)
    assert not list_waiting_jobs(cluster) and len(cluster.preempted) == 2


def test_memory_is_freed_too():
    cluster = FakeCluster(max_nodes=1)
    memory = {"worker_memory_bytes": CAPACITY.memory_bytes // 4}
    submit_jobs(cluster, "a b c d waiting", "normal", 0.01, **memory)
    submit_jobs(cluster, "first second", "high", 0.01, **memory)
    assert len(cluster.preempted) == 2 and list_waiting_jobs(cluster) == {*cluster.preempted, "waiting"}


@pytest.mark.parametrize(
    ("max_nodes", "priority", "options", "waiting_names"),
    [
        (1, "normal", {}, {"new"}),
        (2, "high", {}, set()),
        (1, "high", {"is_tolerant": True}, set()),
        (1, "high", {"worker_memory_bytes": CAPACITY.memory_bytes}, {"new"}),
    ],
    ids=["equal-priority", "cluster-can-grow", "not-late", "would-not-fit-anyway"],
)
def test_no_job_stops_without_a_gain(max_nodes, priority, options, waiting_names):
    cluster = FakeCluster(max_nodes=max_nodes)
    submit_jobs(cluster, "a", "high", 1.0, is_tolerant=True)
    submit_jobs(cluster, "b", "normal", 1.0)
    submit_jobs(cluster, "new", priority, 1.0, **options)
    cluster.run_cycles(2 * int(TIMEOUT_S))
    assert not cluster.preempted and list_waiting_jobs(cluster) == waiting_names


def test_job_stops_while_no_node_can_be_had():
    cluster, memory = FakeCluster(max_nodes=10), {"worker_memory_bytes": CAPACITY.memory_bytes // 2}
    submit_jobs(cluster, "a b", "low", 0.1, **memory)
    cluster.hung_node_ids = {f"n{index}" for index in range(1, 100)}
    cluster.loop.settings = replace(cluster.loop.settings, are_requests_failing=True)
    submit_jobs(cluster, "urgent", "normal", 0.1, **memory)
    assert len(cluster.preempted) == 1 and list_waiting_jobs(cluster) == set(cluster.preempted)


def test_jobs_that_recover_on_one_node_make_way_until_the_next_is_ready():
    cluster = FakeCluster(max_nodes=2)
    submit_jobs(cluster, "a b", "low", 1.0)
    submit_jobs(cluster, "c d", "high", 1.0)
    cluster.hung_node_ids = {"n2"}
    del cluster.nodes["n1"]
    for index, name in enumerate("cd"):
        cluster.set_view(cluster.views[name], placement={"events": (Slot("n0", index),)}, generation=2)
    cluster.run_cycles(SETTLING_S - STARTUP_S)
    assert list_waiting_jobs(cluster) == {"a", "b"}
    cluster.hung_node_ids = set()
    cluster.run_cycles(SETTLING_S)
    assert not list_waiting_jobs(cluster) and len(cluster.preempted) == 2


def test_lower_priorities_do_not_compete_with_a_recovery():
    cluster = FakeCluster(max_nodes=2)
    for name, priority in {"a": "low", "b": "normal", "c": "normal"}.items():
        submit_job(cluster, name, priority, 1.0, has_lost_nodes=True)
    assert cluster.loop.plan_cycle([], 0).preempted_jobs == {"a": "b"}


def test_teams_quota_stops_only_its_own_jobs_and_holds_afterwards():
    cluster = FakeCluster(max_nodes=10)
    cluster.loop.grants.team_quotas = {"ads": 2}
    submit_jobs(cluster, "ads.a ads.b billing.a", "low", 1.0)
    submit_jobs(cluster, "ads.urgent", "normal", 1.0)
    cluster.run_cycles(2 * int(TIMEOUT_S))
    assert len(cluster.preempted) == 1 and list_waiting_jobs(cluster) == set(cluster.preempted) < {"ads.a", "ads.b"}


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("size", [{"slots": 0.01, "worker_memory_bytes": CAPACITY.memory_bytes // 4}, {"slots": 0.5}])
def test_fleet_settles_with_no_job_waiting_behind_a_lower_priority(seed, size):
    """Jobs arrive in a random order, and take a random time to stop. All are of one size, so any can replace any."""
    generator, cluster = random.Random(seed), FakeCluster(max_nodes=2)
    cluster.get_stop_delay_s = lambda: generator.randrange(10)
    for index in range(14):
        submit_job(cluster, f"job-{index}", generator.choice(PRIORITIES), **size)
        cluster.run_cycles(generator.randrange(12))
    cluster.run_cycles(2 * int(TIMEOUT_S))
    preempted_count = len(cluster.preempted)
    cluster.run_cycles(2 * int(TIMEOUT_S))
    indexes = {name: PRIORITIES.index(view.settings.priority) for name, view in cluster.views.items()}
    running_indexes = [indexes[name] for name in indexes.keys() - list_waiting_jobs(cluster)]
    assert not cluster.errors and len(cluster.preempted) == preempted_count
    # A job of the highest priority starts even without free slots.
    assert len(running_indexes) >= 8 and sorted(running_indexes) == sorted(indexes.values())[: len(running_indexes)]
