"""The event times of the partitions that a worker reads: their watermarks, and the order of their records."""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Sequence
from itertools import accumulate

import numpy as np

from streamscale.engine.batch import Array
from streamscale.engine.connectors.base import (
    DeadLetter,
    OffsetRange,
    Source,
    SourceBatch,
)
from streamscale.engine.connectors.event_clock import EventClock
from streamscale.engine.operators.source_merge import EventTimeMerger
from streamscale.engine.operators.source_partition import (
    TIME_SAMPLE_COUNT,
    TOLERANCE_MS,
    Partition,
    find_latest_inlier,
    mask_implausible_times,
)
from streamscale.engine.ordering import (
    OrderedBatch,
    order_merged_records,
    order_source_records,
)
from streamscale.engine.protocol import NO_WATERMARK_MS


class EventTimeTracker:
    def __init__(self, source: Source, source_index: int) -> None:
        self._source = source
        self._source_index = source_index
        self._delay_ms = round(source.max_delay_s * 1000)
        self.clock = EventClock()
        self.series_times_ms: dict[int, int] = {}
        self._sampled_times_ms = defaultdict[int, deque[int]](lambda: deque(maxlen=TIME_SAMPLE_COUNT))  # by series
        self._backlog_limits_ms: dict[int, int] = {}  # by partition index
        self._first_merged_epoch = math.inf  # from which records are ordered by order_merged_records

    def acquire_partitions(self, added: list[Partition]) -> None:
        for each in added:
            time_ms = self.series_times_ms.get(each.series, NO_WATERMARK_MS)
            self.series_times_ms[each.series] = max(time_ms, each.max_time_ms)

    def enable_merged_order(self, first_epoch: int) -> None:
        self._first_merged_epoch = min(self._first_merged_epoch, first_epoch)

    def get_watermarks_ms(
        self, partitions: list[Partition], tombstone_watermark_ms: int | None, idle: bool
    ) -> list[int]:
        """Return the watermarks of the idle partitions, or of the active ones.

        A watermark does not pass the arrival time of the next unread record, less max_delay_s. A producer whose clock
        is slightly ahead therefore makes no record late.
        """
        timeout_s, now_ms = self._source.idle_timeout_s, self.clock.get_time_ms()
        watermarks_ms = []
        for each in partitions:
            if (each.idle_s > timeout_s) == idle:
                arrival_ms = math.ceil(each.covered_at_s * 1000) or now_ms
                limit_ms = min(now_ms, arrival_ms, self._backlog_limits_ms.get(each.index, now_ms))
                watermarks_ms.append(min(each.watermark_ms, limit_ms - self._delay_ms))
        if idle and tombstone_watermark_ms is not None:
            watermarks_ms.append(min(tombstone_watermark_ms, now_ms - self._delay_ms))
        return watermarks_ms

    def order_records(self, partitions: list[Partition], result: SourceBatch, epoch: int) -> OrderedBatch | None:
        """Advance the partitions' event times, and return the records with their order."""
        counts, indexes = list(map(int, result.record_counts)), [partition.index for partition in partitions]
        times_ms, latest_times_ms, implausible_counts = self._measure_times(partitions, result)
        letter_counts = result.dead_letter_counts or _count_dead_letters(partitions, result.dead_letters)
        is_merged = epoch >= self._first_merged_epoch
        merge_times_ms = np.zeros(len(times_ms) if is_merged else 0, np.int64)
        for partition, count, end, latest_ms, implausible_count, letter_count in zip(
            partitions, counts, accumulate(counts), latest_times_ms, implausible_counts, letter_counts, strict=True
        ):
            partition.count_records(count + letter_count, implausible_count + letter_count)
            series_time_ms = self.series_times_ms[partition.series]
            if is_merged and self._source.merges_by_event_time:
                rows = slice(end - count, end)
                np.maximum.accumulate(np.maximum(times_ms[rows], max(0, series_time_ms)), out=merge_times_ms[rows])
            if latest_ms != NO_WATERMARK_MS:
                partition.max_time_ms, partition.idle_s = max(partition.max_time_ms, latest_ms), 0.0
                self.series_times_ms[partition.series] = max(series_time_ms, latest_ms)
                self.raise_watermark(partition, latest_ms)
                if partition.get_unread_offsets() > 0 and self._source.merges_by_event_time:
                    step = math.ceil(count / TIME_SAMPLE_COUNT)
                    sample_ms = times_ms[end - count + (count - 1) % step : end : step]
                    self._sampled_times_ms[partition.series].extend(sample_ms.tolist())
        if not len(times_ms):
            return None
        if is_merged:
            return order_merged_records(
                result.batch, self._source_index, indexes, counts, result.offsets, merge_times_ms
            )
        return order_source_records(result.batch, self._source_index, indexes, counts, result.offsets)

    def _measure_times(self, partitions: list[Partition], result: SourceBatch) -> tuple[Array, list[int], list[int]]:
        """Return the masked times of the records, and each range's latest time and number of implausible times."""
        times_ms, append_times_ms, now_ms = result.batch.times_ms, result.append_times_ms, self.clock.get_time_ms()
        counts = list(map(int, result.record_counts))
        latest_times_ms, implausible_counts = _find_latest_times(times_ms, counts), [0] * len(counts)
        if max(latest_times_ms) > now_ms + TOLERANCE_MS or (
            append_times_ms is not None and np.any(times_ms > append_times_ms + TOLERANCE_MS)
        ):
            times_ms = times_ms.copy()
            for index, end in enumerate(accumulate(counts)):
                rows = slice(end - counts[index], end)
                clock_ms = None if append_times_ms is None else append_times_ms[rows]
                times_ms[rows] = mask_implausible_times(times_ms[rows], clock_ms, partitions[index].max_time_ms, now_ms)
                implausible_counts[index] = int(np.count_nonzero(times_ms[rows] == NO_WATERMARK_MS))
            latest_times_ms = _find_latest_times(times_ms, counts)
        return times_ms, latest_times_ms, implausible_counts

    def limit_backlog_watermarks(self, unread: list[Partition], merger: EventTimeMerger) -> None:
        """Bound the event time of each series that has unread input by the records around its read position.

        In a backlog, a time can be hours ahead of the records that follow it and still be behind every clock.
        """
        self._backlog_limits_ms = {}
        for series, head in {partition.series: partition for partition in reversed(unread)}.items():
            next_times_ms = merger.get_next_times_ms(series)
            limit_ms = min(next_times_ms) if next_times_ms else find_latest_inlier(self._sampled_times_ms[series])
            self._backlog_limits_ms[head.index] = max(limit_ms, NO_WATERMARK_MS + self._delay_ms)

    def probe_successors(self, unread: list[Partition], has_read_times: bool) -> None:
        """Give the partitions that wait for an earlier one of their series the watermark of their next record.

        With has_read_times, that record's time will follow the series' latest one, so it need not be read.
        """
        heads = {partition.series: partition for partition in reversed(unread)}
        for partition in unread:
            if partition is heads[partition.series] or partition.offset is None:
                continue
            if has_read_times:
                self.raise_watermark(partition, self.series_times_ms[partition.series])
            elif partition.watermark_ms == NO_WATERMARK_MS:
                result = self._source.read([OffsetRange(partition.name, partition.offset, partition.offset + 1)])
                self.raise_watermark(partition, self._measure_times([partition], result)[1][0])

    def raise_watermark(self, partition: Partition, time_ms: int) -> None:
        partition.watermark_ms = max(partition.watermark_ms, time_ms - self._delay_ms)


def _find_latest_times(times_ms: Array, counts: list[int]) -> list[int]:
    """Return the maximum of each range, which has counts[i] consecutive elements of times_ms."""
    starts = [end - count for end, count in zip(accumulate(counts), counts, strict=True) if count]
    latest_times_ms = iter(np.maximum.reduceat(times_ms, starts).tolist() if starts else ())
    return [next(latest_times_ms) if count else NO_WATERMARK_MS for count in counts]


def _count_dead_letters(partitions: list[Partition], letters: Sequence[DeadLetter]) -> list[int]:
    counts = Counter(letter.partition for letter in letters)
    return [counts[partition.name] for partition in partitions]
