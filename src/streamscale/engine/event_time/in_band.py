"""In-band watermarks, which advance between the records of an epoch. No I/O. See journal/in-band-watermarks.md.

Each is a function of the merge time, and ordered input alone determines it. A window or timer fires before the records
of the first merge time at which it is due, so its results have the same position in a live run and in a replay.
"""

from collections.abc import Mapping, Sequence
from functools import reduce
from typing import NamedTuple

import msgspec
import numpy as np

from streamscale.graph.key_groups import hash_keys
from streamscale.graph.watermark import NO_WATERMARK_MS, Watermark
from streamscale.protocol.worker import EpochWatermark
from streamscale.records.batch import Array
from streamscale.records.ordering import MAX_MERGE_TIME_MS, OrderedBatch


class InBandOperator(NamedTuple):
    """An operator whose windows or timers fire by an in-band watermark."""

    operator_index: int
    window_size_ms: int  # 0 for timers
    # The nearest sources and timed operators on its input paths, each with how far its own watermark trails theirs.
    origin_lags_ms: dict[str, int]
    related_sources: list[str]

    @property
    def result_lead_ms(self) -> int:
        """How far the time of a result precedes its due time."""
        return int(self.window_size_ms > 0)


class ReaderSteps(msgspec.Struct, array_like=True, gc=False):
    """The watermark of one reader's series in one epoch. The arrays are int64."""

    source: str
    max_delay_ms: int
    max_watermark_ms: int | None  # above it, a timely record could become late; None if all series are idle
    merge_times_ms: bytes  # ascending from 0
    lowest_times_ms: bytes  # from each of merge_times_ms on: the lowest time that a series has reached
    read_ahead_ms: int = NO_WATERMARK_MS  # about the watermark after all records that it has read ahead
    discovery_limit_ms: int | None = None  # where the new partitions that it found hold the whole source's watermark


decode_reader_steps = msgspec.msgpack.Decoder(ReaderSteps).decode


class WatermarkSteps(NamedTuple):
    """An operator's watermark is watermarks_ms[i] from merge_times_ms[i] on. Both ascend, the latter from 0."""

    operator: InBandOperator
    merge_times_ms: Array
    watermarks_ms: Array

    def extend_range(self, previous: Watermark, current: Watermark) -> "WatermarkSteps":
        """Start at previous or higher, and reach current after the last record at the latest."""
        watermarks_ms = np.append(self.watermarks_ms, max(current.time_ms, self.watermarks_ms[-1]))
        merge_times_ms = np.append(self.merge_times_ms, MAX_MERGE_TIME_MS)
        return WatermarkSteps(self.operator, merge_times_ms, np.maximum(watermarks_ms, previous.complete_time_ms))

    def compute_record_watermarks_ms(self, records: OrderedBatch, current: Watermark) -> Array:
        """Return, for each record, the time up to which the timers of its key precede it and are covered by current."""
        merge_times_ms, result_times_ms = records.get_step_positions()
        before_ms, after_ms = (
            self.watermarks_ms[np.maximum(0, self.merge_times_ms.searchsorted(times_ms, "right") - 1)]
            for times_ms in (merge_times_ms - 1, merge_times_ms)
        )
        is_covered = current.select_covered(np.array(current.time_ms), hash_keys(records.batch.keys)[0])
        return np.asarray(
            np.minimum(np.clip(result_times_ms - 1, before_ms, after_ms), current.time_ms - 1 + is_covered)
        )

    def position_results(self, results: OrderedBatch) -> None:
        """Move results, which derive from order_fired_records, to the steps at which they became due."""
        indexes = self.watermarks_ms.searchsorted(results.get_firing_times_ms() + self.operator.result_lead_ms)
        results.set_step_positions(self.merge_times_ms[indexes], self.operator.operator_index)


def compute_in_band_watermarks(
    operators: Mapping[str, InBandOperator], readers: Sequence[ReaderSteps], planned: Mapping[str, EpochWatermark]
) -> dict[str, tuple[WatermarkSteps, Watermark]]:
    """Return the steps and the final watermark of each of operators that is below the sources of readers.

    All stop at the first result that a ceiling excludes. Results sort by step, time and operator.
    """
    merge_times_ms, outputs_ms = _combine_readers(readers)
    steps: dict[str, WatermarkSteps] = {}
    ceilings, limits = {}, []
    complete_count = len(merge_times_ms)  # the steps that exceed no ceiling
    for name, operator in operators.items():
        if readers[0].source not in operator.related_sources:
            continue
        inputs_ms = [outputs_ms[origin] - lag_ms for origin, lag_ms in operator.origin_lags_ms.items()]
        outputs_ms[name] = watermarks_ms = np.maximum(NO_WATERMARK_MS, reduce(np.minimum, inputs_ms))
        if operator.window_size_ms:
            outputs_ms[name] = watermarks_ms - ((watermarks_ms + 1) % operator.window_size_ms == 0)
        steps[name] = WatermarkSteps(operator, merge_times_ms, watermarks_ms)
        ceilings[name] = planned.get(name, EpochWatermark()).get_ceiling()
        if ceilings[name].complete_time_ms < watermarks_ms[-1]:
            limits.append((ceilings[name].time_ms - operator.result_lead_ms, operator.operator_index))
            step_count = int(watermarks_ms.searchsorted(ceilings[name].complete_time_ms, "right"))
            complete_count = min(complete_count, step_count)
    results, limit = {}, min(limits, default=None)
    for name, each in steps.items():
        time_ms, operator = int(each.watermarks_ms[-1]), each.operator
        if limit:
            limit_ms = limit[0] - (operator.operator_index > limit[1]) + operator.result_lead_ms
            time_ms = min(time_ms, max(limit_ms, int(each.watermarks_ms[complete_count - 1])))
        results[name] = each, min(ceilings[name], Watermark(time_ms))
    return results


def find_source_ceilings_ms(
    operators: Mapping[str, InBandOperator], source: str, planned: Mapping[str, EpochWatermark]
) -> dict[str, int]:
    """Return, for each of operators below source, the highest watermark of source that keeps it within its ceiling."""
    ceilings_ms, descendants = {}, dict[str, InBandOperator]()
    for name, operator in operators.items():
        if not any(origin == source or origin in descendants for origin in operator.origin_lags_ms):
            continue
        descendants[name] = operator
        bounds_ms = {name: planned.get(name, EpochWatermark()).get_ceiling().complete_time_ms}
        for each in reversed(descendants):
            for origin, lag_ms in descendants[each].origin_lags_ms.items() if each in bounds_ms else ():
                size_ms = operators[origin].window_size_ms if origin in operators else 0
                bound_ms = bounds_ms[each] + lag_ms
                bound_ms += size_ms > 0 and (bound_ms + 2) % size_ms == 0
                bounds_ms[origin] = max(bound_ms, bounds_ms.get(origin, bound_ms))
        ceilings_ms[name] = bounds_ms[source]
    return ceilings_ms


def estimate_read_ahead_ms(operators: Mapping[str, InBandOperator], readers: Sequence[ReaderSteps], name: str) -> int:
    """Return about the watermark that operator name would have if no ceiling stopped the sources."""
    times_ms: dict[str, int] = {}
    for each in readers:
        if each.max_watermark_ms is not None:
            times_ms[each.source] = min(each.read_ahead_ms, times_ms.get(each.source, each.read_ahead_ms))
    for each_name, operator in operators.items():
        lags_ms = operator.origin_lags_ms
        times_ms[each_name] = min(times_ms.get(origin, NO_WATERMARK_MS) - lags_ms[origin] for origin in lags_ms)
    return times_ms[name]


def _combine_readers(readers: Sequence[ReaderSteps]) -> tuple[Array, dict[str, Array]]:
    """Return the merge times of all readers, and each source's watermark at them."""
    merge_times_ms = np.unique(np.frombuffer(b"".join(each.merge_times_ms for each in readers), np.int64))
    by_source: dict[str, Array] = {}
    for each in readers:
        if each.max_watermark_ms is not None:
            indexes = np.frombuffer(each.merge_times_ms, np.int64).searchsorted(merge_times_ms, "right") - 1
            times_ms = np.minimum(np.frombuffer(each.lowest_times_ms, np.int64)[indexes], merge_times_ms)
            watermarks_ms = np.minimum(times_ms - each.max_delay_ms, each.max_watermark_ms)
            watermarks_ms[0] = NO_WATERMARK_MS
            by_source[each.source] = np.minimum(watermarks_ms, by_source.get(each.source, watermarks_ms))
    for each in readers:
        if each.discovery_limit_ms is not None and each.source in by_source:
            by_source[each.source] = np.minimum(by_source[each.source], each.discovery_limit_ms)
    unknown_ms = np.full(len(merge_times_ms), NO_WATERMARK_MS)
    return merge_times_ms, {each.source: by_source.get(each.source, unknown_ms) for each in readers}
