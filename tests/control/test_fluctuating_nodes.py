"""The controller on machines whose speeds come and go."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from streamscale.autoscaler.decision import Headroom
from streamscale.autoscaler.settings import JobSettings
from streamscale.autoscaler.utilization import choose_group_headroom
from streamscale.control.node_speeds import NodeSpeeds, SavedSpeeds
from streamscale.control.partial_moves import is_worth_moving
from streamscale.control.work_comparison import NodeObservation
from streamscale.graph.assignment import Slot
from streamscale.scenario.reader import read_scenario
from streamscale.scenario.simulator.run import Simulation
from streamscale.scheduler.demand import GroupDemand, WeightedPlacement
from streamscale.scheduler.ledger import Ledger
from streamscale.scheduler.shifted_loads import compute_unrelieved_peak_load
from tests.support.expectations import SCENARIO_DIRECTORY
from tests.support.fake_cluster import CAPACITY, STARTUP_S, start_cluster

NODE_IDS = [f"n{index}" for index in range(30)]


def observe_speeds(estimator, speeds, now_s):
    """Every slow node holds its job back."""
    observations = {key: NodeObservation(speeds.get(key, 1.0), [], [], key in speeds) for key in NODE_IDS}
    estimator.add_observations("job", observations, now_s)
    estimator.update_nodes(NODE_IDS, NODE_IDS, now_s)


def observe_slow_periods(estimator, start_s, end_s, **other_speeds):
    for now_s in range(start_s, end_s):
        slow_ids = random.Random(now_s // 10).sample(NODE_IDS[1:], 4)
        observe_speeds(estimator, dict.fromkeys(slow_ids, 0.55) | other_speeds, now_s)
        yield dict(estimator.speeds)


def test_common_slow_periods_change_no_speed_but_a_deeper_one_does():
    estimator = NodeSpeeds()
    assert not any(observe_slow_periods(estimator, 0, 200))
    # A slow period of 10 s lowers the node's recent speed by about a fifth of its depth.
    assert estimator.variation == pytest.approx(0.8 * 0.45 * (4 / 30) ** 0.5, abs=0.02)
    assert list(observe_slow_periods(estimator, 200, 204, n0=0.25))[-1] == {"n0": 0.25}
    assert estimator.list_fluctuating_nodes() == set()


def test_lasting_speed_among_fluctuating_nodes_is_left_to_shifts():
    estimator = NodeSpeeds()
    assert list(observe_slow_periods(estimator, 0, 200, n0=0.6))[-1] == {"n0": 0.6}
    assert estimator.list_fluctuating_nodes() == {"n0"}


def test_long_transfer_during_which_only_slow_nodes_are_observed_keeps_the_variation():
    estimator = NodeSpeeds()
    list(observe_slow_periods(estimator, 0, 100))
    variation = estimator.variation
    for now_s in range(100, 400):
        observations = dict.fromkeys(NODE_IDS[now_s % 3 : 9 : 3], NodeObservation(0.6, [], [], False, True))
        estimator.add_observations("job", observations, now_s)
        estimator.update_nodes(NODE_IDS, NODE_IDS, now_s)
    assert estimator.variation == variation > 0


def test_steady_differences_between_nodes_soon_cease_to_count_as_variation():
    estimator, speeds, variations = NodeSpeeds(), dict.fromkeys(NODE_IDS[:6], 0.7), []
    for now_s in range(50):
        observe_speeds(estimator, speeds, now_s)
        variations.append(estimator.variation)
    assert variations[0] > 0.1 > 0.03 > variations[-1]


def test_one_failing_node_is_no_variation():
    estimator = NodeSpeeds()
    for now_s in range(100):
        observe_speeds(estimator, {"n0": 0.5} if now_s % 20 < 10 else {}, now_s)
        assert estimator.variation == 0


@pytest.mark.parametrize(
    ("width", "is_divisible", "fluctuating_ids", "expected_load"),
    [
        (20, True, {"n0"}, 1.0),
        (2, True, {"n0"}, 2 / 1.5),  # the total speed is too low
        (20, False, {"n0"}, 2.0),
        (20, True, set(), 2.0),
    ],
)
def test_group_is_overloaded_only_if_its_total_speed_is_too_low(width, is_divisible, fluctuating_ids, expected_load):
    ledger = Ledger()
    ledger.add_node("n0", CAPACITY)
    ledger.set_speeds({"n0": 0.5})
    ledger.fluctuating_node_ids = fluctuating_ids
    weighted = WeightedPlacement({"events": tuple(Slot(key, 0) for key in NODE_IDS[:width])})
    demand = {"events": GroupDemand(width, width, is_divisible=is_divisible)}
    assert compute_unrelieved_peak_load(ledger, weighted, demand, 1.27) == pytest.approx(expected_load, abs=0.05)


def test_narrow_group_gets_more_headroom_and_steady_machines_need_none():
    headroom = Headroom(0.88)
    assert choose_group_headroom(headroom, 0.0, 4) == headroom
    narrow, wide = (choose_group_headroom(headroom, 0.08, width).target_utilization for width in (4, 25))
    assert (narrow, wide) == pytest.approx((0.65, 0.70), abs=0.01)
    assert choose_group_headroom(Headroom(0.6), 0.1, 25).target_utilization == 0.6


def test_paused_job_leaves_a_draining_node_but_not_a_slow_one():
    cluster = start_cluster({"job": (12, 11.4)})
    cluster.set_view(cluster.views["job"], settings=JobSettings(paused=True))
    cluster.loop.node_speeds.restore_speeds(SavedSpeeds({"n0": 0.5}, {}), cluster.now_s)
    cluster.run_cycles(100)
    assert (cluster.rescales, len(cluster.nodes)) == ([], 6)
    cluster.nodes["n1"] = replace(cluster.nodes["n1"], is_draining=True)
    cluster.run_cycles(3 * STARTUP_S)
    assert [action.cause for action in cluster.rescales] == ["drain"]


@pytest.mark.parametrize(("max_nodes", "expected_count"), [(26, 50), (28, 56)])
def test_small_part_of_a_scale_up_does_not_follow_a_move_at_once(max_nodes, expected_count):
    cluster = start_cluster({"job": (44, 44)}, max_nodes=max_nodes)
    cluster.set_decision("job", 50, 50)
    cluster.run_cycles(STARTUP_S + 2)
    cluster.set_decision("job", 64, 64, utilization=1.1)
    cluster.run_cycles(3 * STARTUP_S)
    assert len(cluster.get_slots("job")) == expected_count
    cluster.run_cycles(250)
    assert len(cluster.get_slots("job")) == 2 * max_nodes


@pytest.mark.parametrize(("move_duration_s", "delay_s"), [(3, 0), (20, 100)])
def test_long_move_that_adds_few_slots_waits_until_its_gain_has_lasted(move_duration_s, delay_s):
    cluster = start_cluster({"job": (40, 40)}, max_nodes=21)
    job = cluster.loop.jobs["job"]
    cluster.set_decision("job", 48, 42)
    job.make_decision(None, cluster.now_s, cluster.loop.settings)
    job.autoscaler.record_rescale(move_duration_s, 0.1)
    job.autoscaler.scale_up_since_s = 100
    assert is_worth_moving(job, {"events": GroupDemand(48, 48)}, 100)
    demand = {"events": GroupDemand(48, 42)}
    assert next(each for each in range(200) if is_worth_moving(job, demand, 100 + each)) == pytest.approx(
        delay_s, abs=1
    )


def test_nodes_for_the_forecast_backlog_are_requested_at_once_and_join_in_one_move():
    run = Simulation(read_scenario(SCENARIO_DIRECTORY / "noisy" / "noisy-peak.toml", 10)).run_to_end()
    assert sum(node.requested_s < 10 for node in run.nodes) == 52
    assert sum(30 < move.decided_s < 130 for move in run.rescales) == 1


def test_late_wide_job_catches_up_in_a_few_moves():
    run = Simulation(read_scenario(SCENARIO_DIRECTORY / "noisy" / "noisy-peak.toml", 30)).run_to_end()
    assert len(run.rescales) <= 6
    assert np.max(run.freshness_s[run.times_s > 180]) <= 5
