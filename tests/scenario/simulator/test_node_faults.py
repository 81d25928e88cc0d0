"""Slow and lost nodes under a job of many stages, with the real control loop, policy and recovery placement."""

import pytest

from streamscale.graph.transfer import MAX_BUSY_FRACTION
from streamscale.scenario.simulator.run import Simulation
from tests.support.scenarios import build_event, build_operator, create_scenario

STARTUP_S = 60
FAULT_AT_S = 40


def simulate_job(directory, costs_us, event, max_nodes=60, target_utilization=0.75):
    names = ["events", *(f"stage{index}" for index in range(len(costs_us)))]
    operators = [
        build_operator(name, "keyed", f"{upstream}:hash", cost_us=cost_us)
        for upstream, name, cost_us in zip(names, names[1:], costs_us, strict=False)
    ]
    scenario = create_scenario(
        directory,
        job={"key_groups": 1024, "operators": [*operators, build_operator("store", "sink", f"{names[-1]}:forward")]},
        source={"key_count": 100_000},
        cluster={"max_nodes": max_nodes, "node_startup_s": STARTUP_S, "slots_per_node": 2},
        duration_s=200,
        target_utilization=target_utilization,
        events=[event],
    )
    return Simulation(scenario).run_to_end()


def list_release_times(run):
    return [node.released_s for node in run.nodes if node.released_s is not None]


@pytest.mark.parametrize("costs_us", [[550] * 6 + [300] * 10, [2100] * 10], ids=["deep", "wide"])
def test_job_stays_fresh_and_keeps_its_size_when_a_node_runs_at_half_speed(tmp_path, costs_us):
    run = simulate_job(tmp_path, costs_us, build_event(FAULT_AT_S, "slow", "node", 0.5))
    assert run.freshness_s.max() < 5
    assert 1 <= len(run.rescales) <= 3
    assert all(rescale.parallelism == run.initial_parallelism["job"] for rescale in run.rescales)
    [released_s] = list_release_times(run)
    assert released_s < FAULT_AT_S + 2 * STARTUP_S + 15


def test_brief_slowdown_requests_no_node(tmp_path):
    run = simulate_job(tmp_path, [14_500], build_event(FAULT_AT_S, "slow", "node", 0.5, duration_s=30))
    assert run.freshness_s.max() < 5
    assert {node.requested_s for node in run.nodes} == {0}


def test_slow_node_of_a_full_cluster_keeps_a_part_of_the_load(tmp_path):
    run = simulate_job(tmp_path, [14_700], build_event(FAULT_AT_S, "slow", "node", 0.5), max_nodes=10)
    assert run.freshness_s.max() < 5
    assert (list_release_times(run), sum(rescale.decided_s > FAULT_AT_S for rescale in run.rescales)) == ([], 1)


@pytest.mark.parametrize("cost_us", [1400 * MAX_BUSY_FRACTION, 1430 * MAX_BUSY_FRACTION])
def test_survivors_catch_up_before_the_replacement_of_a_lost_node_arrives(tmp_path, cost_us):
    # Two groups then share three workers, the busiest of which reaches 98% of saturation at the lower cost_us.
    run = simulate_job(tmp_path, [cost_us] * 10, build_event(FAULT_AT_S, "wipe", "node"))
    assert run.freshness_s[run.times_s > FAULT_AT_S + 15].max() < 5
    assert [node.requested_s for node in run.nodes if node.requested_s] == [pytest.approx(FAULT_AT_S, abs=1)]


def test_busy_job_whose_groups_share_few_workers_gets_a_spare_node(tmp_path):
    run = simulate_job(tmp_path, [550, 280] * 6, build_event(100, "wipe", "node"), target_utilization=0.9)
    assert sum(0 < node.requested_s < 100 for node in run.nodes) == 1
    assert run.freshness_s.max() < 5
