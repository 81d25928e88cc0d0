"""Wide jobs whose groups share workers, and whose load changes at a fixed parallelism."""

import math
import random

import pytest
from msgspec.structs import replace

from streamscale.autoscaler.decision import Decision, GroupDecision
from streamscale.autoscaler.settings import JobSettings
from streamscale.control.loop import ControlLoop
from streamscale.control.node_speeds import SavedSpeeds
from streamscale.control.views import ClusterSettings, JobView, NodeView
from streamscale.graph.assignment import Slot
from streamscale.graph.spec import JobGraph, OperatorSpec
from streamscale.scheduler.demand import (
    GroupDemand,
    NodeCapacity,
    WeightedPlacement,
    compute_peak_worker_load,
    get_total_slots,
)
from streamscale.scheduler.objective import get_moved_bytes
from tests.support.worker_slots import get_worker_slots

CAPACITY = NodeCapacity(slot_count=4, memory_bytes=2**32, disk_bytes=2**32)
GRAPH = JobGraph(tuple(OperatorSpec(f"source{index}", "source") for index in range(12)), 1024)


def create_demand(generator):
    counts = {name: generator.randint(20, 70) for name in GRAPH.groups}
    return {name: GroupDemand(count, 0.14 * count) for name, count in counts.items()}


def plan_placement(node_count, demand, current=None):
    """Return the placement that a job with demand has after two cycles."""
    loop = ControlLoop(ClusterSettings(CAPACITY, node_count))
    loop.update_job(JobView("job", GRAPH, JobSettings(), current and current.placement, initial_demand=demand), 0)
    for now_s in (0, 60):
        plan = loop.plan_cycle([NodeView(f"n{index}", CAPACITY, True) for index in range(node_count)], now_s)
        assert not plan.errors
        if actions := plan.starts + plan.rescales:
            return WeightedPlacement(actions[0].placement, actions[0].shares)
    return current


@pytest.mark.parametrize("seed", range(3))
def test_small_subtasks_of_unequal_groups_fill_their_workers(seed):
    demand = create_demand(random.Random(seed))
    assert len(get_worker_slots(plan_placement(100, demand), demand)) <= 1.05 * max(70, get_total_slots(demand))


@pytest.mark.parametrize("node_count", [16, 19, 100])
def test_migration_for_overload_reduces_neither_workers_nor_throughput(node_count):
    for seed in range(15):
        generator = random.Random(seed)
        demand = create_demand(generator)
        before = plan_placement(node_count, demand)
        for name, group in demand.items():
            demand[name] = replace(group, reserved_slots=group.reserved_slots * generator.uniform(0.6, 1.6))
        after = plan_placement(node_count, demand, before)
        assert len(get_worker_slots(after, demand)) >= len(get_worker_slots(before, demand))
        assert compute_peak_worker_load(after, demand) <= max(1.05, compute_peak_worker_load(before, demand))


def start_loop(demand, placement, node_count, target_utilization=0.75):
    """Return a loop with one running job, and its nodes."""
    capacity, graph = replace(CAPACITY, disk_bytes=2**40), JobGraph(GRAPH.operators[: len(demand)], 8192)
    loop = ControlLoop(ClusterSettings(capacity, node_count, min_nodes=node_count))
    settings = JobSettings(target_utilization=target_utilization)
    loop.update_job(JobView("job", graph, settings, placement, initial_demand=demand), 0)
    return loop, [NodeView(f"n{index}", capacity, True) for index in range(node_count)]


def list_slots(count):
    return tuple(Slot(f"n{index // 4}", index % 4) for index in range(count))


def run_rescales(loop, nodes):
    """Commit each rescale at once. Return (the action, the most bytes that a node receives) for each."""
    results = []
    for now_s in range(30):
        job = loop.jobs["job"]
        for action in loop.plan_cycle(nodes, now_s).rescales:
            received, _ = get_moved_bytes(job.current, WeightedPlacement(action.placement, action.shares), job.demand)
            node_bytes = [
                sum(size for slot, size in received.items() if slot.node_id == node.node_id) for node in nodes
            ]
            results.append((action, max(node_bytes)))
            changes = {"placement": action.placement, "shares": action.shares, "generation": action.generation + 1}
            loop.update_job(replace(job.view, pending_placement=None, **changes), now_s)
    return results


def measure_delay_s(load, state_bytes, target_utilization=0.75):
    """Return the time until one of two subtasks leaves the worker that they reserve to load."""
    demand = dict.fromkeys(("source0", "source1"), GroupDemand(1, load / 2, int(state_bytes)))
    loop, nodes = start_loop(demand, dict.fromkeys(demand, list_slots(1)), 1, target_utilization)
    return next((now_s for now_s in range(1000) if loop.plan_cycle(nodes, now_s).rescales), math.inf)


def test_overload_must_outlast_the_cost_of_its_transfer_unless_it_saturates_the_worker():
    assert measure_delay_s(1.4, 150e6) == 0
    assert 5 < measure_delay_s(1.08, 0) < measure_delay_s(1.08, 150e6) < 45
    assert 60 < measure_delay_s(1.08, 1e9) < 200


def test_overloaded_job_is_not_migrated_while_the_policy_measures_its_size():
    demand = dict.fromkeys(("source0", "source1"), GroupDemand(1, 0.7))
    loop, nodes = start_loop(demand, dict.fromkeys(demand, list_slots(1)), 1)
    job = loop.jobs["job"]
    job.is_measured, job.autoscaler.awaits_measurement = True, lambda _: True
    assert not any(loop.plan_cycle(nodes, now_s).rescales for now_s in range(10))
    job.autoscaler.awaits_measurement = lambda _: False
    assert [action.cause for action in loop.plan_cycle(nodes, 10).rescales] == ["overload"]


def test_slight_overload_at_a_high_utilization_moves_nothing():
    assert measure_delay_s(1.01, 1e9, target_utilization=0.9) == math.inf


@pytest.mark.parametrize(("state_bytes", "min_step_count", "max_step_count"), [(2e8, 1, 1), (2e10, 1, 1), (2e11, 3, 6)])
def test_large_scale_up_adds_capacity_in_steps_and_moves_no_more_state(state_bytes, min_step_count, max_step_count):
    loop, nodes = start_loop({"source0": GroupDemand(16, 16, int(state_bytes))}, {"source0": list_slots(16)}, 6)
    groups = {"source0": GroupDecision(24, 24, 24, 18, 24, 0, int(state_bytes), 1.1)}
    loop.jobs["job"].autoscaler.make_decision = lambda now_s, *_: Decision(
        now_s, "rescale", "scripted", groups, is_urgent=True
    )
    loop.evaluate_job("job", None, 0)
    actions, node_bytes = zip(*run_rescales(loop, nodes), strict=True)
    assert min_step_count <= len(actions) <= max_step_count
    assert {len(action.placement["source0"]) for action in actions} == {24}
    assert node_bytes[0] <= state_bytes / 6 / 2 ** (min_step_count - 1) * 1.01
    assert (sum(node_bytes), actions[-1].shares) == (pytest.approx(state_bytes / 6, rel=0.01), {})


@pytest.mark.parametrize("subtask_count", [40, 400])
def test_state_of_a_slow_node_goes_to_many_nodes_although_a_spare_exists(subtask_count):
    demand = {"source0": GroupDemand(subtask_count, subtask_count, subtask_count * 10**9)}
    loop, nodes = start_loop(demand, {"source0": list_slots(subtask_count)}, subtask_count // 4 + 1)
    loop.node_speeds.restore_speeds(SavedSpeeds({"n0": 0.4}, {}), 0)
    action, node_bytes = run_rescales(loop, nodes)[0]
    weighted = WeightedPlacement(action.placement, action.shares)
    assert compute_peak_worker_load(weighted, demand, action.node_speeds) < 1.12
    assert node_bytes < 4e9 / 6


def run_with_decisions(loop, nodes, subtask_counts, state_bytes):
    """Evaluate before each cycle, with the next of subtask_counts, and commit each rescale. Return the actions."""
    actions, job = [], loop.jobs["job"]
    for now_s, count in enumerate(subtask_counts):
        groups = {"source0": GroupDecision(count, count, count, 18, count, 0, int(state_bytes), 1.1)}
        action = "hold" if count == job.parallelism["source0"] else "rescale"
        decision = Decision(now_s, action, "scripted", groups, is_urgent=True)
        job.autoscaler.make_decision = lambda *_, decision=decision: decision
        loop.evaluate_job("job", None, now_s)
        for each in loop.plan_cycle(nodes, now_s).rescales:
            actions.append(each)
            changes = {"placement": each.placement, "shares": each.shares, "generation": each.generation + 1}
            loop.update_job(replace(job.view, pending_placement=None, **changes), now_s)
    return actions


@pytest.mark.parametrize(("later_count", "max_nodes"), [(25, 7), (48, 12), (48, 6)])
def test_steps_continue_while_a_later_scale_up_is_small_or_waits_or_is_refused(later_count, max_nodes):
    loop, nodes = start_loop({"source0": GroupDemand(16, 16, int(2e11))}, {"source0": list_slots(16)}, 6)
    loop.settings = replace(loop.settings, max_nodes=max_nodes, node_startup_s=120)
    loop.plan_cycle(nodes, 0)
    actions = run_with_decisions(loop, nodes, [24] + [later_count] * 20, 2e11)
    assert len(actions) > 2
    assert {action.cause for action in actions[1:]} == {"step"}
    assert actions[-1].shares == {}


def test_key_groups_are_rebalanced_while_a_scale_up_waits_for_nodes():
    loop, nodes = start_loop({"source0": GroupDemand(16, 16)}, {"source0": list_slots(16)}, 4)
    loop.settings = replace(loop.settings, max_nodes=10, node_startup_s=120)
    loop.plan_cycle(nodes, 0)
    groups = {"source0": GroupDecision(24, 24, 24, 15, 24, 0, 0, 0.95)}
    decision = Decision(0, "rescale", "scripted", groups, rebalance_groups=("source0",))
    loop.jobs["job"].autoscaler.make_decision = lambda *_: decision
    loop.evaluate_job("job", None, 0)
    plan = loop.plan_cycle(nodes, 0)
    assert [(each.rebalance_groups, each.placement) for each in plan.rescales] == [
        (("source0",), {"source0": list_slots(16)})
    ]
    assert plan.node_request_count == 2
