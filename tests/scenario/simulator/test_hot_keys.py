"""A key that alone fits one slot gets a worker that holds it."""

import pytest

from streamscale.scenario.simulator.run import Simulation
from tests.support.scenarios import build_event, build_operator, create_scenario


def simulate_hot_key(directory, first_kind, first_cost_us, parallelism=4, events=(), **cluster):
    edge = "events:rebalance" if first_kind == "map" else "events:hash"
    operators = [
        build_operator("parse", first_kind, edge, cost_us=first_cost_us, min_parallelism=parallelism),
        build_operator("counter", "keyed", "parse:hash", cost_us=900, min_parallelism=parallelism),
        build_operator("store", "sink", "counter:forward"),
    ]
    scenario = create_scenario(
        directory,
        duration_s=400,
        events=[build_event(20, "set_hot_key", "events", 0.9), *events],
        cluster={"max_nodes": 8, "node_startup_s": 0} | cluster,
        job={"operators": operators},
    )
    return Simulation(scenario).run_to_end()


@pytest.mark.parametrize(
    ("first_kind", "first_cost_us", "parallelism"), [("map", 1300, 4), ("map", 4000, 8), ("keyed", 800, 4)]
)
def test_hot_key_that_fits_one_slot_stays_fresh(tmp_path, first_kind, first_cost_us, parallelism):
    run = simulate_hot_key(tmp_path, first_kind, first_cost_us, parallelism)
    assert run.freshness_s.max() <= 5
    assert len(run.rescales) <= 2


def test_hot_key_causes_no_repeated_moves_on_a_full_cluster(tmp_path):
    run = simulate_hot_key(tmp_path, "map", 1300, max_nodes=2)
    assert run.freshness_s[-1] <= 5
    assert len(run.rescales) <= 2


def simulate_slow_node(directory, slots_per_node):
    """The node of the hot subtask slows down after 100 s."""
    scenario = create_scenario(
        directory,
        duration_s=300,
        events=[build_event(10, "set_hot_key", "events", 0.6)],
        cluster={"max_nodes": 8, "node_startup_s": 10, "slots_per_node": slots_per_node},
        counter={"cost_us": 1200, "min_parallelism": 3},
    )
    simulation = Simulation(scenario)
    for _ in range(round(100 / simulation.step_s)):
        simulation.advance_step()
    layout = simulation._dataflow.layout
    hot_subtask = (layout.hot_key_shares * (layout.subtask_groups == 1)).argmax()
    layout.set_node_speed(layout.worker_nodes[layout.subtask_workers[hot_subtask]], 0.4)
    return simulation.run_to_end()


def test_hot_key_leaves_its_node_when_that_becomes_slow(tmp_path):
    run = simulate_slow_node(tmp_path, slots_per_node=1)
    assert run.freshness_s[-1] <= 5
    assert sum("of normal speed" in rescale.reason for rescale in run.rescales) == 1
