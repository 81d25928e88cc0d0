import pytest

from streamscale.scenario.simulator.run import Simulation
from tests.support.scenarios import build_event, build_operator, create_scenario


@pytest.mark.parametrize("combine", [False, True])
def test_key_that_needs_three_slots_stays_fresh_only_in_a_combined_window(tmp_path, combine):
    operators = [
        build_operator("counter", "window", "events:hash", cost_us=10_000, combine=combine),
        build_operator("store", "sink", "counter:forward"),
    ]
    events, cluster = [build_event(20, "set_hot_key", "events", 0.3)], {"max_nodes": 20, "node_startup_s": 0}
    scenario = create_scenario(tmp_path, duration_s=200, events=events, cluster=cluster, job={"operators": operators})
    assert (Simulation(scenario).run_to_end().freshness_s.max() <= 5) == combine
