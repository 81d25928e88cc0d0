"""The machine time that a running cluster has saved against a static allocation for each job's peak demand."""

import math
from itertools import pairwise
from statistics import median

from streamscale.autoscaler.settings import DAY_S
from streamscale.cluster.controller.timeline import Timeline

# Traffic above this quantile, about half an hour of a day, is taken for an incident.
PEAK_QUANTILE = 0.98


def estimate_peak_slots(timeline: Timeline, now_s: float) -> float:
    """Return the slots that the last day's peak traffic needs at the job's usual cost per record.

    Slots that drained a backlog, or covered a temporary rise in cost, do not raise it.
    """
    samples = [
        (point.source_rate or 0.0, point.reserved_slots)
        for point in timeline.points
        if point.reserved_slots and point.t_s > now_s - DAY_S
    ]
    if not samples:
        return 0.0
    rates, slots = sorted(rate for rate, _ in samples), sorted(reserved for _, reserved in samples)
    peak_index = int(PEAK_QUANTILE * (len(samples) - 1))
    if not (peak_rate := rates[peak_index]):
        return median(slots)
    # At low rates, fixed costs and minimum reservations overstate the cost per record.
    estimate = median(reserved * peak_rate / rate for rate, reserved in samples if rate >= peak_rate / 2)
    return min(estimate, slots[peak_index])


def compute_static_slots(job: Timeline, stated_slots: float | None, fleet: Timeline, now_s: float) -> float:
    """Return the job's static allocation, times the fraction of the fleet's last day in which the job was running."""
    start_s = max(now_s - DAY_S, fleet.points[0].t_s if fleet.points else now_s)
    fraction = min(1.0, _measure_duration_s(job, start_s) / (_measure_duration_s(fleet, start_s) or math.inf))
    return fraction * (stated_slots or estimate_peak_slots(job, now_s))


def compute_saving(fleet: Timeline, static_slots: float, node_slot_count: int, now_s: float) -> tuple[int, int, float]:
    """Return the last day's peak node count, its static node count, and the saving. Downtime counts for neither."""
    points = [point for point in fleet.points if point.t_s > now_s - DAY_S and point.mean_node_count]
    peak_count = max((point.node_count or 0 for point in points), default=0)
    static_count = math.ceil(static_slots / node_slot_count)
    if not (points and static_count):
        return peak_count, static_count, 0.0
    node_samples = sum(max(1.0, point.mean_node_count or 0.0) * point.sample_count for point in points)
    return peak_count, static_count, 1 - node_samples / (static_count * sum(point.sample_count for point in points))


def _measure_duration_s(timeline: Timeline, start_s: float) -> float:
    """Return the time since start_s in which slots or nodes were held."""
    return sum(
        point.t_s - previous.t_s
        for previous, point in pairwise(timeline.get_points_with_gaps())
        if previous.t_s >= start_s and previous.sample_count and (point.reserved_slots or point.mean_node_count)
    )
