"""A small job with slow records, of which one node becomes 20 times slower."""

from streamscale.scenario.simulator.run import Simulation
from tests.support.scenarios import build_event, create_scenario


def simulate_final_lag_s(directory, events):
    scenario = create_scenario(
        directory,
        duration_s=165,
        events=events,
        cluster={"max_nodes": 7, "slots_per_node": 2},
        source={"peak_rate": 200},
        counter={"cost_us": 18_000},
    )
    return Simulation(scenario).run_to_end().freshness_s[-1]


def test_job_is_fresh_without_a_slow_node(tmp_path):
    assert simulate_final_lag_s(tmp_path, []) <= 5


def test_job_is_fresh_90_s_after_a_node_slows_down(tmp_path):
    assert simulate_final_lag_s(tmp_path, [build_event(75, "slow", "node", 0.05)]) <= 5
