"""Timelines, and the saving that is computed from them."""

import math

import pytest

from streamscale.cluster.api import TimelinePoint
from streamscale.cluster.controller.saving import compute_saving, compute_static_slots
from streamscale.cluster.controller.timeline import MAX_POINT_COUNT, Timeline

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


@pytest.mark.parametrize(
    ("get_rate", "get_slots", "stated_slots", "expected"),
    [
        pytest.param(get_daily_rate, lambda hour: get_daily_rate(hour) / 10, None, 0.4, id="daily-traffic"),
        pytest.param(get_daily_rate, lambda hour: get_daily_rate(hour) / 10, 200, 0.7, id="stated-allocation"),
        pytest.param(lambda _: 600, lambda hour: 300 if 6 <= hour < 7 else 60, None, -1 / 6, id="incident"),
        pytest.param(lambda _: 600, lambda hour: None if 6 <= hour < 18 else 60, None, 0, id="cluster-stopped"),
        pytest.param(lambda _: 0, lambda _: 1, None, 0, id="no-traffic"),
    ],
)
def test_saving_is_against_peak_demand(get_rate, get_slots, stated_slots, expected):
    job, fleet = Timeline(), Timeline()
    for time_s in range(0, DAY_S, 10):
        if slots := get_slots(time_s / 3600):
            job.add_point(TimelinePoint(t_s=time_s, source_rate=get_rate(time_s / 3600), reserved_slots=slots))
            fleet.add_point(TimelinePoint(t_s=time_s, mean_node_count=slots))
    static_slots = compute_static_slots(job, stated_slots, fleet, DAY_S)
    assert compute_saving(fleet, static_slots, 1, DAY_S)[2] == pytest.approx(expected, abs=0.01)
