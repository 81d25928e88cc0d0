"""The machine time that a running cluster has saved against static allocations, which no reservation affects."""

import bisect
import math
from collections.abc import Callable, Iterable
from itertools import accumulate, groupby

import msgspec
import numpy as np

from streamscale.autoscaler.settings import DAY_S, DEFAULT_TARGET_UTILIZATION
from streamscale.cluster.api import SavingBasis, TimelinePoint
from streamscale.cluster.controller.timeline import Timeline

# A level that is not sustained for this fraction of a job's history, within this range, is an incident.
INCIDENT_FRACTION = 0.05
INCIDENT_RANGE_S = (60.0, 600.0)
MAX_STATIC_SLOTS = 1e6


class StaticAllocation(msgspec.Struct, frozen=True):
    """The slots that one job would hold without autoscaling, and when."""

    slots: float
    is_stated: bool
    spans_s: list[tuple[float, float]]  # (start, end) of each time for which the job ran
    lacked_slots: float = 0.0  # the stated slots that are left out of slots
    span_slots: list[float] = []  # the slots in each of spans_s; if empty, each span has the mean, slots


def estimate_allocation(
    timeline: Timeline,
    stated_slots: float | None,
    stated_utilization: float | None,
    is_running: bool,
    now_s: float,
    freshness_target_s: float = math.inf,
) -> StaticAllocation:
    utilization = stated_utilization or DEFAULT_TARGET_UTILIZATION

    def limit_load(point: TimelinePoint) -> TimelinePoint:
        """Capacity that a lagging job lacked is no saving."""
        if point.load_slots and (point.freshness_s or 0.0) > freshness_target_s:
            served_slots = (point.reserved_slots or 0.0) * utilization
            return msgspec.structs.replace(point, load_slots=min(point.load_slots, served_slots))
        return point

    if not stated_slots:
        served = Timeline(timeline.interval_s, list(map(limit_load, timeline.points)))
        spans_s, _ = _split_spans(timeline, is_running, lambda _: 0.0)
        return StaticAllocation(estimate_peak_load(served, now_s) / utilization, False, spans_s)
    stated_slots = min(stated_slots, MAX_STATIC_SLOTS)

    def count_slots(point: TimelinePoint) -> float:
        return stated_slots if limit_load(point) == point else min(stated_slots, point.reserved_slots or 0.0)

    lacked = [
        stated_slots - count_slots(point)
        for point in timeline.points
        if point.reserved_slots and point.t_s > now_s - DAY_S
    ]
    lacked_slots = sum(lacked) / max(len(lacked), 1)
    spans_s, span_slots = _split_spans(timeline, is_running, count_slots)
    return StaticAllocation(stated_slots - lacked_slots, True, spans_s, lacked_slots, span_slots)


def _split_spans(
    timeline: Timeline, is_running: bool, count_slots: Callable[[TimelinePoint], float]
) -> tuple[list[tuple[float, float]], list[float]]:
    """Return the spans in which the job ran with a constant result of count_slots, and those results."""
    spans_s, span_slots = [], []
    for holds_slots, group in groupby(timeline.get_points_with_gaps(), key=lambda point: bool(point.reserved_slots)):
        if holds_slots:
            points = list(group)
            start_s = points[0].t_s - timeline.interval_s
            for slots, (*_, last) in groupby(points, key=count_slots):
                spans_s.append((start_s, math.inf if is_running and last is timeline.points[-1] else last.t_s))
                span_slots.append(slots)
                start_s = math.nextafter(last.t_s, math.inf)  # A span includes both of its ends.
    return spans_s, span_slots


def estimate_peak_load(timeline: Timeline, now_s: float) -> float:
    """Return the last day's highest sustained load, but at most that of its sustained traffic at the usual cost."""
    points = [point for point in timeline.points if point.load_slots and point.t_s > now_s - DAY_S]
    if not points:
        return 0.0
    rates, loads = samples = np.array([(point.source_rate or 0.0, point.load_slots) for point in points]).T
    history_s = max(points[-1].t_s - points[0].t_s, timeline.interval_s)
    incident_s = min(max(INCIDENT_FRACTION * history_s, INCIDENT_RANGE_S[0]), INCIDENT_RANGE_S[1])
    # An incident also touches the points at its ends. It affects less than half of a window of this size.
    spacing_s = max(float(np.median(np.diff([point.t_s for point in points], prepend=points[0].t_s))), 1.0)
    window_size = min(2 * math.ceil(incident_s / spacing_s) + 3, len(points))
    windows = np.lib.stride_tricks.sliding_window_view(samples, window_size, axis=1)
    peak_rate, peak_load = np.sort(windows)[:, :, (window_size - 1) // 2].max(axis=1)
    if not peak_rate:
        return float(peak_load)
    # At low rates, fixed costs overstate the cost per record. Above peak_rate, a backlog understates it.
    is_busy = (peak_rate / 2 <= rates) & (rates <= peak_rate * 1.5)
    return float(min(peak_load, peak_rate * np.median(loads[is_busy] / rates[is_busy])))


def measure_saving(
    fleet: Timeline, allocations: Iterable[StaticAllocation], node_slot_count: int, now_s: float
) -> SavingBasis:
    """Compare the last day's nodes with those for the jobs that ran at each time. Downtime counts for neither."""
    points = [point for point in fleet.points if point.t_s > now_s - DAY_S and point.mean_node_count]
    times_s, slot_changes = [point.t_s for point in points], [0.0] * (len(points) + 1)
    running_slots = {True: 0.0, False: 0.0}  # by StaticAllocation.is_stated
    for allocation in allocations:
        slots = min(max(allocation.slots, 0.0), MAX_STATIC_SLOTS)  # Releases before 0.5 stored any value.
        for index, (start_s, end_s) in enumerate(allocation.spans_s):
            span_slots = max(allocation.span_slots[index], 0.0) if allocation.span_slots else slots
            slot_changes[bisect.bisect_left(times_s, start_s)] += span_slots
            slot_changes[bisect.bisect_right(times_s, end_s)] -= span_slots
            running_slots[allocation.is_stated] += min(slots + allocation.lacked_slots, MAX_STATIC_SLOTS) * (
                end_s == math.inf
            )
    if not (sample_count := sum(point.sample_count for point in points)):
        return SavingBasis()
    node_sum = static_sum = slot_sum = 0.0
    for point, slots in zip(points, accumulate(slot_changes[:-1]), strict=True):
        node_sum += point.sample_count * max(point.mean_node_count or 0.0, 1.0)
        static_sum += point.sample_count * max(count_nodes(slots, node_slot_count), 1)
        slot_sum += point.sample_count * slots
    return SavingBasis(
        period_s=times_s[-1] - times_s[0] + fleet.interval_s,
        mean_node_count=node_sum / sample_count,
        mean_static_node_count=static_sum / sample_count,
        mean_static_slots=slot_sum / sample_count,
        stated_slots=running_slots[True],
        measured_slots=running_slots[False],
    )


def count_nodes(slots: float, node_slot_count: int) -> int:
    return math.ceil(round(slots / node_slot_count, 6))
