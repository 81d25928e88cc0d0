"""Merges an epoch's EpochDone events: an agent those of its workers, and a coordinator those of its nodes."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Mapping
from typing import Generic, TypeVar

import msgspec

from streamscale.protocol.worker import DueRange, EpochDone, KeyGroupLoad, OriginReport, SourceTime

_LOAD_DECAY = 0.9  # per epoch
# A sender that keeps having more than this multiple of the median work raises OriginReport.typical_work_s.
_MAX_STRAGGLER_FACTOR = 4.0

Sender = TypeVar("Sender", int, str)  # a slot index or a node ID
Load = TypeVar("Load", int, float)


class ReportMerger(Generic[Sender]):
    """Use one per generation. It takes work times and record counts from the senders that recently had the most.

    In a wide job a different worker is the slowest in each epoch. That adds latency, but does not limit throughput.
    """

    def __init__(self) -> None:
        # By origin, with "" for the whole worker.
        self._recent_records: defaultdict[str, dict[Sender, float]] = defaultdict(dict)
        self._recent_work_s: defaultdict[str, dict[Sender, float]] = defaultdict(dict)
        self._recent_checkpoint_s: dict[Sender, float] = {}

    def merge_reports(self, reports: Mapping[Sender, EpochDone]) -> EpochDone:
        first = next(iter(reports.values()))
        if len(reports) == 1:
            return first
        work_s = _select_load({sender: each.work_s for sender, each in reports.items()}, self._recent_work_s[""])
        total = EpochDone(first.attempt, first.epoch, work_s)
        total.start_delay_s = min([each.start_delay_s for each in reports.values()])  # of the earliest read
        if any((times_s := {sender: each.checkpoint_s for sender, each in reports.items()}).values()):
            total.checkpoint_s = _select_load(times_s, self._recent_checkpoint_s)
        origins: dict[str, dict[Sender, OriginReport]] = {}
        for sender, report in reports.items():
            _add_report(total, report)
            for name, origin in report.origins.items():
                origins.setdefault(name, {})[sender] = origin
        total.origins = {name: self._merge_origin(name, parts) for name, parts in origins.items()}
        total.due_ranges = {name: _merge_equal_ranges(ranges) for name, ranges in total.due_ranges.items()}
        return total

    def _merge_origin(self, name: str, parts: Mapping[Sender, OriginReport]) -> OriginReport:
        times_s, recent_times_s = {sender: each.work_s for sender, each in parts.items()}, self._recent_work_s[name]
        work_s, recent_s = _select_load(times_s, recent_times_s), recent_times_s.values()
        is_far_slower = max(recent_s) > _MAX_STRAGGLER_FACTOR * statistics.median_high(recent_s)
        return OriginReport(
            work_s,
            _select_load({sender: each.record_count for sender, each in parts.items()}, self._recent_records[name]),
            sum([each.total_count for each in parts.values()]),
            sum([each.backlog_count for each in parts.values()]),
            max([each.search_s for each in parts.values()]),
            max([each.memory_load for each in parts.values()]),
            max(statistics.median_high(times_s.values()), is_far_slower * work_s / _MAX_STRAGGLER_FACTOR),
        )


def _merge_equal_ranges(ranges: list[DueRange]) -> list[DueRange]:
    counts = Counter[tuple[int, int]]()
    for each in ranges:
        counts[each.first_ms, each.last_ms] += each.count
    return [DueRange(*times_ms, count) for times_ms, count in counts.items()]


def _merge_source_times(first: SourceTime, second: SourceTime) -> SourceTime:
    lowest = (
        second
        if first.active_ms is None or (second.active_ms is not None and second.active_ms < first.active_ms)
        else first
    )
    latest_ms, has_input = max(first.latest_ms, second.latest_ms), first.has_input or second.has_input
    outage_ms = min([each.outage_ms for each in (first, second) if each.outage_ms is not None], default=None)
    return msgspec.structs.replace(
        lowest,
        latest_ms=latest_ms,
        has_input=has_input,
        has_steady_lag=first.has_steady_lag or second.has_steady_lag,
        has_blocked_partition=first.has_blocked_partition or second.has_blocked_partition,
        outage_ms=outage_ms,
        is_caught_up=first.is_caught_up and second.is_caught_up,
        end_ms=None if first.end_ms is None or second.end_ms is None else max(first.end_ms, second.end_ms),
        oldest_active_epoch=min(filter(None, [first.oldest_active_epoch, second.oldest_active_epoch]), default=0),
        last_active_epoch=max(first.last_active_epoch, second.last_active_epoch),
    )


def _add_report(total: EpochDone, report: EpochDone) -> None:
    assert not (report.pending_segments or report.pending_outputs)
    total.total_records_read += report.total_records_read
    total.unread_count += report.unread_count
    total.output_load = max(total.output_load, report.output_load)
    total.segments += report.segments
    total.outputs += report.outputs
    total.processing_due_ms += report.processing_due_ms
    total.handover_bytes += report.handover_bytes
    total.download_wait_s = max(total.download_wait_s, report.download_wait_s)
    total.handover_wait_s = max(total.handover_wait_s, report.handover_wait_s)
    for source, offsets in report.offsets.items():
        total.offsets.setdefault(source, {}).update(offsets)
    for source, states in report.partition_states.items():
        total.partition_states.setdefault(source, {}).update(states)
    if (since_s := report.unread_since_s) is not None:
        total.unread_since_s = since_s if total.unread_since_s is None else min(since_s, total.unread_since_s)
    for source, names in report.discovered_partitions.items():
        total.discovered_partitions.setdefault(source, []).extend(names)
    for source, part_time in report.source_times.items():
        total.source_times[source] = _merge_source_times(total.source_times.get(source, part_time), part_time)
    for operator, (record_count, late_count) in report.window_inputs.items():
        previous = total.window_inputs.get(operator, (0, 0))
        total.window_inputs[operator] = previous[0] + record_count, previous[1] + late_count
    for operator, watermark in report.in_band_watermarks.items():
        # A worker that has never owned a key group of the operator may have a lower one.
        if watermark.current >= total.in_band_watermarks.get(operator, watermark).current:
            total.in_band_watermarks[operator] = watermark
    for operator, ranges in report.due_ranges.items():
        total.due_ranges.setdefault(operator, []).extend(ranges)
    for group, part in report.loads.items():
        load = total.loads.setdefault(group, KeyGroupLoad(b"", b"", b""))
        load.key_groups += part.key_groups
        load.record_counts += part.record_counts
        load.state_bytes += part.state_bytes


def _select_load(loads: dict[Sender, Load], recent_loads: dict[Sender, float]) -> Load:
    # Selecting by the same sample would favour a sender that was slow by chance.
    _, busiest_load = max([(recent_loads.get(sender, 0.0), load) for sender, load in loads.items()])
    for sender, load in loads.items():
        recent_loads[sender] = recent_loads.get(sender, 0.0) * _LOAD_DECAY + load
    return busiest_load
