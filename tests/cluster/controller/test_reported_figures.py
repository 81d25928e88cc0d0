"""The figures that `status` and the dashboard show."""

import math

import pytest

from streamscale.autoscaler.autoscaler import JobAutoscaler
from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.metrics import JobMetrics, OperatorMetrics
from streamscale.autoscaler.settings import JobSettings
from streamscale.cluster.api import TimelinePoint
from streamscale.cluster.controller import status_reason
from streamscale.cluster.controller.arrival_rate import ArrivalRateMeter
from streamscale.cluster.controller.saving import StaticAllocation, estimate_allocation, measure_saving
from streamscale.cluster.controller.timeline import Timeline
from streamscale.graph.assignment import Slot
from streamscale.scheduler.demand import GroupDemand, NodeCapacity
from tests.support.reported_jobs import GRAPH, build_report

CAPACITY = NodeCapacity(2, 2**30, 2**32)


def test_outage_of_the_controller_counts_in_the_freshness_budget_once():
    state = None
    for time_s, freshness_s in ((1000, 1), (1130, 131), (1140, 141)):
        autoscaler = JobAutoscaler(GRAPH, JobSettings(), Environment(), state)
        autoscaler.observe_freshness(time_s, freshness_s)
        state = autoscaler.export_state()
    assert autoscaler.get_headroom().over_target_s == pytest.approx(136, abs=1)


@pytest.mark.parametrize(("freshness_s", "expected"), [(40, 4), (1, 16)])
def test_load_that_was_not_served_does_not_raise_the_static_allocation(freshness_s, expected):
    fields = {"source_rate": 2000, "load_slots": 12, "reserved_slots": 4, "freshness_s": freshness_s}
    timeline = Timeline(points=[TimelinePoint(t_s=time_s, **fields) for time_s in range(200)])
    assert estimate_allocation(timeline, None, None, True, 200, freshness_target_s=5).slots == pytest.approx(expected)


def test_saving_basis_has_the_slots_of_ended_jobs():
    fleet = Timeline(points=[TimelinePoint(t_s=time_s, mean_node_count=1) for time_s in range(100)])
    allocations = [StaticAllocation(20, True, [(0, 49)]), StaticAllocation(2, False, [(0, math.inf)])]
    basis = measure_saving(fleet, allocations, CAPACITY, 100)
    assert (basis.mean_static_slots, basis.mean_static_node_count) == (12, 6)


def test_operator_whose_subtasks_share_workers_is_shown_as_saturated():
    metrics = {"count": OperatorMetrics(subtask_count=12, max_busy_fraction=0.32)}
    placement = {"count": tuple(Slot("a", index % 4) for index in range(12))}
    assert status_reason.compute_busy_fractions(GRAPH, placement, metrics) == {"count": pytest.approx(0.96)}


def test_checkpoint_interval_above_the_target_is_named_as_a_cause_of_lag():
    detail = build_report("job", freshness_s=12.0).detail
    assert "--checkpoint-interval-s" in status_reason.describe_lag_cause(detail, "", checkpoint_interval_s=15)
    assert "--checkpoint-interval-s" not in status_reason.describe_lag_cause(detail, "", checkpoint_interval_s=1)


def test_arrival_rate_follows_the_traffic_through_consecutive_rescales():
    meter = ArrivalRateMeter()
    for generation, rate in enumerate((50, 50, 700, 700)):
        for elapsed_s in range(1, 5):
            source = OperatorMetrics(subtask_count=1, elapsed_s=elapsed_s, records_arrived=rate * elapsed_s)
            meter.add_metrics(JobMetrics(0, 1, generation, {"events": source}), ("events",))
    assert meter.rate == 700


@pytest.mark.parametrize(
    ("lagging_s", "load_slots", "expected_slots"), [(60, 15, 2), (30, 15, 11), (0, 15, 20), (60, 1, 2)]
)
def test_stated_slots_that_a_lagging_job_lacks_are_no_saving(lagging_s, load_slots, expected_slots):
    points = [
        TimelinePoint(t_s=time_s, freshness_s=40 * (time_s < lagging_s), load_slots=load_slots, reserved_slots=2)
        for time_s in range(60)
    ]
    allocation = estimate_allocation(Timeline(1, points), 20, None, True, 60, freshness_target_s=5)
    assert allocation.slots == expected_slots
    fleet = Timeline(1, [TimelinePoint(t_s=time_s, mean_node_count=1) for time_s in range(60)])
    basis = measure_saving(fleet, [allocation], CAPACITY, 60)
    assert (basis.mean_static_slots, basis.stated_slots) == (expected_slots, 20)


@pytest.mark.parametrize("is_running", [True, False])
def test_static_nodes_are_rounded_up_at_each_time(is_running):
    points = [
        TimelinePoint(t_s=time_s, freshness_s=40 * (time_s >= 2), load_slots=15, reserved_slots=2)
        for time_s in range(80)
    ]
    allocation = estimate_allocation(Timeline(1, points), 16, None, is_running, 80, freshness_target_s=5)
    fleet = Timeline(1, [TimelinePoint(t_s=time_s, mean_node_count=1) for time_s in range(80)])
    assert measure_saving(fleet, [allocation], CAPACITY, 80).mean_static_node_count == (2 * 8 + 78) / 80


@pytest.mark.parametrize("stated_slots", [12, None])
def test_failing_job_saves_nothing_and_the_terms_add_up(stated_slots):
    points = [TimelinePoint(t_s=time_s, freshness_s=1, load_slots=9, reserved_slots=12) for time_s in range(100)]
    points += [TimelinePoint(t_s=time_s, freshness_s=time_s - 90, reserved_slots=2) for time_s in range(100, 200)]
    allocation = estimate_allocation(Timeline(1, points), stated_slots, None, True, 200, freshness_target_s=5)
    fleet = Timeline(1, [TimelinePoint(t_s=each.t_s, mean_node_count=each.reserved_slots / 2) for each in points])
    basis = measure_saving(fleet, [allocation], CAPACITY, 200)
    assert basis.saving == 0
    assert basis.mean_stated_slots + basis.mean_measured_slots - basis.mean_late_slots == basis.mean_static_slots == 7


@pytest.mark.parametrize(("memory_bytes", "state_bytes"), [(2**26, 0), (2**20, int(0.85 * 2**28))])
def test_static_cluster_holds_the_memory_and_the_state_of_small_jobs(memory_bytes, state_bytes):
    points = [TimelinePoint(t_s=time_s, load_slots=0.01, reserved_slots=0.02) for time_s in range(60)]
    demand = {"events": GroupDemand(1, 0.02, state_bytes, worker_memory_bytes=memory_bytes)}
    allocation = estimate_allocation(Timeline(1, points), None, None, True, 60, demand=demand)
    fleet = Timeline(1, [TimelinePoint(t_s=time_s, mean_node_count=8) for time_s in range(60)])
    basis = measure_saving(fleet, [allocation] * 120, CAPACITY, 60)
    assert (basis.saving, basis.static_node_count) == (0, 8)
