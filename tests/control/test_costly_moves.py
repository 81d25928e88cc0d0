"""A job whose moves take long makes few, and loads state only where it must."""

import pytest

from streamscale.scenario.simulator.run import Simulation
from streamscale.scheduler.candidates import SearchOptions, iterate_candidates
from streamscale.scheduler.demand import GroupDemand, WeightedPlacement, get_footprints
from streamscale.scheduler.ledger import Ledger
from streamscale.scheduler.objective import get_moved_bytes
from streamscale.scheduler.placement import NodeFilter, place_job
from tests.scheduler.deep_job import CAPACITY
from tests.support.fake_cluster import STARTUP_S, start_cluster
from tests.support.scenarios import build_event, build_operator, create_scenario

GROUP_NAMES = "abcdefgh"


def build_demand(parallelism, subtask_slots):
    return dict.fromkeys(GROUP_NAMES, GroupDemand(parallelism, parallelism * subtask_slots, 2**30))


def list_scale_ups(before, after, speeds, **options):
    ledger = Ledger()
    nodes = NodeFilter(add_node=lambda: ledger.add_node(f"n{len(ledger.nodes)}", CAPACITY))
    current = WeightedPlacement(place_job(ledger, before, nodes))
    ledger.set_footprints("job", get_footprints(current, current, before))
    ledger.set_speeds(speeds)
    ledger.set_footprints("job", {})
    options = SearchOptions(nodes, is_scale_up=True, **options)
    return current, [each.weighted for each in iterate_candidates(ledger, after, current, options)]


def count_relocated_subtasks(current, target):
    return sum(len(set(slots) - set(target.placement[name])) for name, slots in current.placement.items())


def test_no_subtask_is_relocated_for_a_load_that_shifts_remove():
    arguments = build_demand(4, 1.0), build_demand(5, 0.98), {f"n{index}": 0.93 for index in range(0, 16, 2)}
    current, targets = list_scale_ups(*arguments, min_slots=46)
    assert max(count_relocated_subtasks(current, each) for each in targets) > 0
    current, targets = list_scale_ups(*arguments, min_slots=46, shifted_load=0.06)
    assert {count_relocated_subtasks(current, each) for each in targets} == {0}


@pytest.mark.parametrize("prefers_idle_workers", [True, False])
def test_scale_up_can_leave_the_state_of_running_workers_alone(prefers_idle_workers):
    after = build_demand(5, 0.6)
    current, targets = list_scale_ups(build_demand(4, 0.7), after, {}, prefers_idle_workers=prefers_idle_workers)
    running_slots = current.layout.worker_indexes
    loaded_bytes = [sum(map(get_moved_bytes(current, each, after)[0].get, running_slots)) for each in targets]
    assert (min(loaded_bytes) == 0) == prefers_idle_workers


@pytest.mark.parametrize(("move_duration_s", "expected_count"), [(3, 50), (45, 49)])
def test_nearly_full_cluster_makes_no_long_move_for_one_more_subtask(move_duration_s, expected_count):
    cluster = start_cluster({"job": (49, 49)}, max_nodes=25)
    autoscaler = cluster.loop.jobs["job"].autoscaler
    autoscaler.record_rescale(move_duration_s, 0.1)
    autoscaler.scale_up_since_s = cluster.now_s
    cluster.set_decision("job", 50, 50)
    cluster.run_cycles(20 * STARTUP_S)
    assert len(cluster.get_slots("job")) == expected_count


def create_large_state_scenario(tmp_path, events, duration_s):
    stages = [("first", "events"), ("second", "first"), ("third", "second"), ("fourth", "third")]
    keys = {"cost_us": 8000, "state_bytes_per_key": 100_000, "preload_state": True, "initial_parallelism": 11}
    return create_scenario(
        tmp_path,
        job={
            "key_groups": 1024,
            "operators": [build_operator(name, "keyed", f"{up}:hash", **keys) for name, up in stages],
        },
        source={"key_count": 100_000},
        cluster={"max_nodes": 40, "node_startup_s": 0, "slots_per_node": 4, "disk_per_node_mb": 50_000},
        duration_s=duration_s,
        time_scale=60,
        target_utilization=0.75,
        events=events,
    )


def test_long_scale_down_is_withdrawn_when_the_load_returns(tmp_path):
    events = [build_event(20, "scale_traffic", "events", 0.5, duration_s=15)]
    events.append(build_event(35, "scale_traffic", "events", 1.5, duration_s=60))
    scale_down, scale_up, *_ = Simulation(create_large_state_scenario(tmp_path, events, 120)).run_to_end().rescales
    assert scale_down.decided_s < 35 < scale_down.finished_s < 42
    assert not scale_down.is_completed
    assert scale_up.decided_s < 45
    assert scale_up.parallelism["first"] > 11
