"""Wide jobs whose groups share workers, and whose load changes at a fixed parallelism."""

import random

import pytest
from msgspec.structs import replace

from streamscale.autoscaler.settings import JobSettings
from streamscale.control.loop import ControlLoop
from streamscale.control.views import ClusterSettings, JobView, NodeView
from streamscale.graph.assignment import Slot
from streamscale.graph.spec import JobGraph, OperatorSpec
from streamscale.scheduler.demand import (
    GroupDemand,
    NodeCapacity,
    WeightedPlacement,
    compute_peak_worker_load,
    get_total_slots,
    get_worker_slots,
)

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


@pytest.mark.parametrize(
    ("reserved_slots", "state_bytes", "expected_s"), [(0.58, 0, 10), (0.58, 150e6, 60), (0.7, 150e6, 0)]
)
def test_mild_overload_must_outlast_the_cost_of_its_transfer(reserved_slots, state_bytes, expected_s):
    graph = JobGraph(GRAPH.operators[:2], 1024)
    demand = dict.fromkeys(graph.groups, GroupDemand(1, reserved_slots, int(state_bytes)))
    loop = ControlLoop(ClusterSettings(CAPACITY, 1))
    placement = dict.fromkeys(graph.groups, (Slot("n0", 0),))
    loop.update_job(JobView("job", graph, JobSettings(target_utilization=0.75), placement, initial_demand=demand), 0)
    nodes = [NodeView("n0", CAPACITY, True)]
    assert next(now_s for now_s in range(100) if loop.plan_cycle(nodes, now_s).rescales) == expected_s
