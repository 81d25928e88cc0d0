"""Timelines, and the saving that is computed from them."""

import math

import pytest

from streamscale.cluster.api import TimelinePoint
from streamscale.cluster.controller.saving import estimate_allocation, measure_saving
from streamscale.cluster.controller.timeline import MAX_POINT_COUNT, Timeline
from streamscale.scheduler.demand import NodeCapacity

DAY_S = 86400


def test_timeline_covers_a_day_and_keeps_every_peak():
    timeline = Timeline()
    for time_s in range(0, 3 * DAY_S, 20):
        value = 60 if time_s == 200_000 else 1
        fields = dict.fromkeys(("freshness_s", "source_rate", "backlog", "node_count"), value)
        timeline.add_point(TimelinePoint(t_s=time_s, parallelism={"count": value}, **fields))
    assert len(timeline.get_points_with_gaps()) <= MAX_POINT_COUNT
    assert timeline.points[-1].t_s - timeline.points[0].t_s >= DAY_S
    [peak] = [point for point in timeline.points if point.freshness_s == 60]
    assert [peak.source_rate, peak.backlog, peak.node_count, peak.parallelism["count"]] == [60] * 4


def test_outage_is_a_point_without_values():
    timeline = Timeline()
    for time_s in (0, 1, 2, 100, 101):
        timeline.add_point(TimelinePoint(t_s=time_s, source_rate=5))
    assert [point.source_rate for point in timeline.get_points_with_gaps()] == [5, 5, 5, None, 5, 5]


def get_daily_rate(hour):
    return 600 - 400 * math.cos(hour / 24 * math.tau)


def record_day(get_rate, get_load, get_node_count):
    job, fleet = Timeline(), Timeline()
    for time_s in range(0, DAY_S, 10):
        hour = time_s / 3600
        if count := get_node_count(hour):
            point = TimelinePoint(
                t_s=time_s, source_rate=get_rate(hour), reserved_slots=count, load_slots=get_load(hour)
            )
            job.add_point(point)
            fleet.add_point(TimelinePoint(t_s=time_s, mean_node_count=count))
    return job, fleet


@pytest.mark.parametrize(
    ("get_rate", "get_node_count", "stated", "expected"),
    [
        pytest.param(get_daily_rate, lambda hour: get_daily_rate(hour) / 10, (None, None), 0.4, id="daily-traffic"),
        pytest.param(get_daily_rate, lambda hour: get_daily_rate(hour) / 10, (200, None), 0.7, id="stated-allocation"),
        pytest.param(get_daily_rate, lambda hour: get_daily_rate(hour) / 10, (None, 0.5), 0.6, id="stated-utilization"),
        pytest.param(lambda _: 600, lambda hour: 300 if 6 <= hour < 7 else 60, (None, None), -1 / 6, id="incident"),
        pytest.param(lambda _: 600, lambda _: 120, (None, None), -1, id="held-capacity"),
        pytest.param(lambda _: 600, lambda hour: None if 6 <= hour < 18 else 60, (None, None), 0, id="cluster-stopped"),
        pytest.param(lambda _: 0, lambda _: 1, (None, None), 0, id="no-traffic"),
    ],
)
def test_saving_is_against_peak_demand(get_rate, get_node_count, stated, expected):
    job, fleet = record_day(get_rate, lambda hour: 0.075 * get_rate(hour), get_node_count)
    allocation = estimate_allocation(job, *stated, True, DAY_S)
    assert measure_saving(fleet, [allocation], NodeCapacity(1, 1, 1), DAY_S).saving == pytest.approx(expected, abs=0.01)


@pytest.mark.parametrize("start_hour", [3, 11.9, 12, 12.1])
@pytest.mark.parametrize(("duration_s", "rate_factor", "load_factor"), [(10, 25, 25), (590, 15, 15), (3600, 1, 10)])
def test_incident_does_not_raise_the_static_allocation(start_hour, duration_s, rate_factor, load_factor):
    def scale_rate(hour, factor):
        return get_daily_rate(hour) * (factor if 0 <= hour - start_hour < duration_s / 3600 else 1)

    job, _ = record_day(
        lambda hour: scale_rate(hour, rate_factor), lambda hour: 0.075 * scale_rate(hour, load_factor), lambda _: 1
    )
    assert estimate_allocation(job, None, None, True, DAY_S).slots == pytest.approx(100, rel=0.01)


def test_deleted_job_counts_for_the_time_in_which_it_ran():
    deleted, _ = record_day(lambda _: 1, lambda _: 1, lambda hour: hour < 18)
    running, fleet = record_day(lambda _: 1, lambda _: 1.5, lambda _: 1)
    allocations = [
        estimate_allocation(deleted, 8, None, False, DAY_S),
        estimate_allocation(running, None, None, True, DAY_S),
    ]
    basis = measure_saving(fleet, allocations, NodeCapacity(2, 1, 1), DAY_S)
    assert (basis.mean_static_node_count, basis.saving) == pytest.approx((4, 0.75), abs=0.03)
    assert (basis.stated_slots, basis.measured_slots, basis.period_s) == pytest.approx((0, 2, DAY_S), rel=0.01)
