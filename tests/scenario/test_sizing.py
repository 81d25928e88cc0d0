import numpy as np
import pytest

from streamscale.scenario.demand import get_input_rates
from streamscale.scenario.sizing import compute_node_baselines, count_static_nodes, size_for_peak, size_for_start
from tests.support.scenarios import build_event, build_operator, create_scenario


@pytest.mark.parametrize(
    ("counter", "events", "expected_parallelism"),
    [
        ({"cost_us": 2900}, [], 4),
        ({"cost_us": 3000}, [], 5),  # the engine's own cost is included
        ({"cost_us": 2900, "max_parallelism": 2}, [], 2),
        ({"cost_us": 1, "min_parallelism": 3}, [], 3),
        ({"cost_us": 2900, "cost_exponent": 0.5}, [], 15),
        ({"cost_us": 700, "cost_exponent": 1.5}, [], 1),
        ({"cost_us": 2900}, [build_event(50, "scale_traffic", "events", 2, ramp_s=0.1, duration_s=0.1)], 8),
        ({"cost_us": 10}, [build_event(50, "set_cost", "counter", 1400, duration_s=1)], 2),
        ({"cost_us": 10}, [build_event(50, "add_backlog", "events", 1e9)], 1),
        ({"state_bytes_per_key": 20_000_000, "preload_state": True}, [], 3),
    ],
)
def test_peak_sizing(tmp_path, counter, events, expected_parallelism):
    scenario = create_scenario(tmp_path, counter=counter, events=events, target_utilization=0.75)
    assert size_for_peak(scenario, scenario.jobs[0])["counter"].parallelism == expected_parallelism


@pytest.mark.parametrize(("policy", "expected_parallelism"), [("default", 2), ("static", 4)])
def test_static_policy_ignores_initial_parallelism(tmp_path, policy, expected_parallelism):
    scenario = create_scenario(tmp_path, counter={"cost_us": 2900, "initial_parallelism": 2}, target_utilization=0.75)
    assert size_for_start(scenario, scenario.jobs[0], policy)["counter"].parallelism == expected_parallelism


def test_ideal_node_count_follows_traffic_after_warmup(tmp_path):
    events = [build_event(60, "scale_traffic", "events", 0.1)]
    scenario = create_scenario(tmp_path, counter={"cost_us": 5500}, events=events, warmup_s=20, target_utilization=0.75)
    assert compute_node_baselines(scenario)[:2] == (4, 2.5)


@pytest.mark.parametrize(("duration_s", "expected_node_count"), [(9, 1), (10, 4)])
@pytest.mark.parametrize("change", [("scale_traffic", "events", 4), ("set_cost", "counter", 5600)])
def test_event_under_ten_minutes_does_not_raise_the_static_size(tmp_path, change, duration_s, expected_node_count):
    events = [build_event(50, *change, duration_s=duration_s)]
    scenario = create_scenario(tmp_path, counter={"cost_us": 1400}, events=events, time_scale=60)
    assert compute_node_baselines(scenario)[0] == expected_node_count


def test_static_size_at_another_utilization(tmp_path):
    scenario = create_scenario(tmp_path, counter={"cost_us": 7100})
    assert [count_static_nodes(scenario, each) for each in ({}, {"job": 0.9})] == [5, 4]


def test_window_emits_one_record_per_active_key(tmp_path):
    window = build_operator("counter", "window", "events:hash", window_s=2)
    job = create_scenario(tmp_path, counter=window, source={"zipf_exponent": 0}).jobs[0]
    assert get_input_rates(job, np.zeros(1))["store"] == pytest.approx(1000 * (1 - np.exp(-2)) / 2)
