"""The machine time that a running cluster has saved against static allocations, which no reservation affects."""

import bisect
import math
from collections.abc import Callable, Iterable
from itertools import groupby

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from streamscale.autoscaler.settings import DAY_S, DEFAULT_TARGET_UTILIZATION
from streamscale.cluster.api import SavingBasis, TimelinePoint
from streamscale.cluster.controller.timeline import Timeline
from streamscale.graph.fitting import DISK_FILL_LIMIT
from streamscale.scheduler.demand import JobDemand, NodeCapacity, get_worker_memory_bytes

# A level that is not sustained for this fraction of a job's history, within this range, is an incident.
INCIDENT_FRACTION = 0.05
INCIDENT_RANGE_S = (60.0, 600.0)
MAX_STATIC_SLOTS = 1e6


class StaticAllocation(msgspec.Struct, frozen=True):
    """The slots that one job would hold without autoscaling, and when."""

    slots: float
    is_stated: bool
    spans_s: list[tuple[float, float]]  # (start, end) of each time for which the job ran
    lacked_slots: float = 0.0  # the mean that is left out of slots for the time in which the job was late
    span_slots: list[float] = []  # the slots in each of spans_s; if empty, each span has the mean, slots
    memory_bytes: int = 0  # of its workers
    state_bytes: int = 0


def estimate_allocation(
    timeline: Timeline,
    stated_slots: float | None,
    stated_utilization: float | None,
    is_running: bool,
    now_s: float,
    freshness_target_s: float = math.inf,
    demand: JobDemand | None = None,
) -> StaticAllocation:
    utilization = stated_utilization or DEFAULT_TARGET_UTILIZATION

    def is_late(point: TimelinePoint) -> bool:
        return (point.freshness_s or 0.0) > freshness_target_s

    def limit_load(point: TimelinePoint) -> TimelinePoint:
        """Load that a late job did not process sets no peak."""
        if point.load_slots and is_late(point):
            served_slots = (point.reserved_slots or 0.0) * utilization
            return msgspec.structs.replace(point, load_slots=min(point.load_slots, served_slots))
        return point

    if stated_slots:
        slots = min(stated_slots, MAX_STATIC_SLOTS)
    else:
        served = Timeline(timeline.interval_s, list(map(limit_load, timeline.points)))
        slots = estimate_peak_load(served, now_s) / utilization

    def count_slots(point: TimelinePoint) -> float:
        """A job saves nothing while it is late or failing."""
        return min(slots, point.reserved_slots or 0.0) if is_late(point) else slots

    lacked = [slots - count_slots(each) for each in timeline.points if each.reserved_slots and each.t_s > now_s - DAY_S]
    lacked_slots = sum(lacked) / max(len(lacked), 1)
    spans_s, span_slots = _split_spans(timeline, is_running, count_slots)
    memory_bytes = max(1, math.ceil(slots)) * get_worker_memory_bytes(demand) if demand else 0
    state_bytes = sum([group.state_bytes for group in demand.values()]) if demand else 0
    return StaticAllocation(
        slots - lacked_slots, bool(stated_slots), spans_s, lacked_slots, span_slots, memory_bytes, state_bytes
    )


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
    fleet: Timeline, allocations: Iterable[StaticAllocation], capacity: NodeCapacity, now_s: float
) -> SavingBasis:
    """Compare the last day's nodes with those for the jobs that ran at each time. Downtime counts for neither."""
    points = [point for point in fleet.points if point.t_s > now_s - DAY_S and point.mean_node_count]
    if not points:
        return SavingBasis()
    # A row for each point, and a last one for the jobs that still run.
    times_s = [*(point.t_s for point in points), math.inf]
    rows, values = list[int](), list[tuple[float, ...]]()
    for each in allocations:
        # Releases before 0.5 stored any value.
        slots = min(max(each.slots + each.lacked_slots, 0.0), MAX_STATIC_SLOTS)
        span_slots = each.span_slots or [min(max(each.slots, 0.0), slots)] * len(each.spans_s)
        sizes = (slots * each.is_stated, slots * (not each.is_stated), each.memory_bytes, each.state_bytes)
        for (start_s, end_s), counted_slots in zip(each.spans_s, span_slots, strict=True):
            rows += [bisect.bisect_left(times_s, start_s), bisect.bisect_right(times_s, end_s)]
            values.append((*sizes, slots - max(counted_slots, 0.0)))
    changes = np.zeros((len(times_s) + 1, 5))
    np.add.at(changes, rows[::2], np.reshape(values, (-1, 5)))
    np.subtract.at(changes, rows[1::2], np.reshape(values, (-1, 5)))
    stated, measured, memory_bytes, state_bytes, late = changes[:-1].cumsum(axis=0).T.round(6)
    late[-1] = 0.0
    required_nodes = [
        (stated + measured - late) / capacity.slot_count,
        memory_bytes / capacity.memory_bytes,
        state_bytes / (DISK_FILL_LIMIT * capacity.disk_bytes),
    ]
    node_counts = np.ceil(np.max(required_nodes, axis=0).round(6))

    def compute_mean(point_values: ArrayLike) -> float:
        return float(np.average(np.asarray(point_values), weights=[point.sample_count for point in points]))

    return SavingBasis(
        period_s=points[-1].t_s - points[0].t_s + fleet.interval_s,
        mean_node_count=compute_mean([max(point.mean_node_count or 0.0, 1.0) for point in points]),
        mean_static_node_count=compute_mean(np.maximum(node_counts[:-1], 1)),
        mean_static_slots=compute_mean((stated + measured - late)[:-1]),
        mean_stated_slots=compute_mean(stated[:-1]),
        mean_measured_slots=compute_mean(measured[:-1]),
        mean_late_slots=compute_mean(late[:-1]),
        node_slot_count=capacity.slot_count,
        stated_slots=float(stated[-1]),
        measured_slots=float(measured[-1]),
        static_node_count=int(node_counts[-1]),
    )
