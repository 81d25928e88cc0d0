import pytest

from tests.support.expectations import simulate_report
from tests.support.scenarios import build_event, create_scenario


@pytest.mark.parametrize(("duration_s", "min_count", "max_count"), [(8, 4, 35), (300, 100, 400)])
def test_nodes_are_requested_in_proportion_to_the_duration_of_a_rise(tmp_path, duration_s, min_count, max_count):
    scenario = create_scenario(
        tmp_path,
        duration_s=500,
        cluster={"max_nodes": 1000, "node_startup_s": 90, "slots_per_node": 1},
        job={"key_groups": 2048},
        source={"key_count": 1_000_000, "zipf_exponent": 0, "initial_parallelism": 1},
        counter={"cost_us": 2000, "initial_parallelism": 3},
        events=[build_event(200, "scale_traffic", "events", 50, duration_s=duration_s)],
    )
    assert min_count < simulate_report(scenario)["peak_node_count"] <= max_count
