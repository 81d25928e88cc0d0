"""The work of a cycle is counted in levellings, since no test may depend on the speed of its machine."""

import pytest
from msgspec.structs import replace

from streamscale.control import cycle, loop
from streamscale.control.grants import SlotGrants
from streamscale.control.pending_moves import MAX_AGE_S
from streamscale.scheduler import candidates, levelling
from tests.support.fake_cluster import CAPACITY, STARTUP_S, FakeCluster, start_cluster


def count_calls(monkeypatch, module, name):
    calls, function = [], getattr(module, name)
    monkeypatch.setattr(module, name, lambda *arguments: calls.append(None) or function(*arguments))
    return calls


def count_spare_nodes(cluster):
    return cluster.loop.spare_status.target_slots / CAPACITY.slot_count


def test_move_that_waits_for_nodes_is_not_searched_in_every_cycle(monkeypatch):
    cluster = start_cluster({"job": (40, 36.0)}, max_nodes=100)
    calls = count_calls(monkeypatch, candidates, "level_job")
    cluster.set_decision("job", 80, 72.0)
    cluster.run_cycles(1)
    first_count = len(calls)
    cluster.run_cycles(int(MAX_AGE_S) - 1)
    assert len(calls) == first_count > 0
    cluster.run_cycles(STARTUP_S)
    assert (len(cluster.get_slots("job")), cluster.request_count) == (80, 40 + count_spare_nodes(cluster))


def test_many_simultaneous_scale_ups_are_divided_among_cycles(monkeypatch):
    cluster = FakeCluster(max_nodes=1000)
    for index in range(200):
        cluster.submit_job(f"job{index}", 2, 1.8)
    cluster.run_cycles(2 * STARTUP_S)
    calls = count_calls(monkeypatch, candidates, "level_job")
    for name in cluster.views:
        cluster.set_decision(name, 4, 3.6)
    cluster.run_cycles(1)
    assert 0 < len(calls) <= 100
    cluster.run_cycles(3 * STARTUP_S)
    assert {len(cluster.get_slots(name)) for name in cluster.views} == {4}
    assert cluster.request_count == 400 + count_spare_nodes(cluster)


def test_search_for_a_large_job_does_not_postpone_that_for_a_small_one(monkeypatch):
    cluster = start_cluster({"large": (200, 180.0), "small": (1, 0.9)}, max_nodes=200, min_nodes=200)
    monkeypatch.setattr(cycle, "MAX_SEARCH_COST_S", 0.001)
    for name, count in (("large", 220), ("small", 2)):
        cluster.set_decision(name, count, 0.9 * count)
        cluster.loop.evaluate_job(name, None, cluster.now_s + 1)
    plan = cluster.loop.plan_cycle(list(cluster.nodes.values()), cluster.now_s + 1)
    assert [action.job for action in plan.rescales] == ["large", "small"]


@pytest.mark.parametrize("subtask_count", [200, 3000])
def test_passes_over_a_job_do_not_grow_with_its_size(monkeypatch, subtask_count):
    cluster = start_cluster({"job": (subtask_count, 0.9 * subtask_count)}, max_nodes=5000)
    for node_id in list(cluster.nodes)[::20]:
        cluster.nodes[node_id] = replace(cluster.nodes[node_id], is_draining=True)
    calls = count_calls(monkeypatch, levelling, "select_workers")
    cluster.run_cycles(1)
    assert 0 < len(calls) <= 40


def test_measurements_of_many_jobs_enter_the_ledger_over_several_cycles(monkeypatch):
    cluster = start_cluster({f"job{index}": (1, 0.1) for index in range(10)}, max_nodes=1)
    monkeypatch.setattr(loop, "MAX_REMEASURED_JOB_COUNT", 4)
    for name in cluster.views:
        cluster.set_decision(name, 1, 0.15)
        cluster.loop.evaluate_job(name, None, cluster.now_s + 1)
    for expected_count in (4, 8, 10):
        cluster.loop.plan_cycle(list(cluster.nodes.values()), cluster.now_s + 1)
        assert (
            sum(each.reserved_slots > 0.1 for each in cluster.loop.get_node_footprints("n0").values()) == expected_count
        )


def test_jobs_that_wait_for_their_start_are_admitted_once(monkeypatch):
    cluster = FakeCluster()
    for index in range(20):
        cluster.submit_job(f"job{index}", 1, 0.1)
    calls = count_calls(monkeypatch, SlotGrants, "_admit_job")
    for now_s in range(3):
        cluster.loop.plan_cycle([], now_s, max_start_count=2)
    assert len(calls) == 20
