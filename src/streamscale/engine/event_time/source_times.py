"""The event times of the partitions that a worker reads: their watermarks, and the order of their records."""

import math
from collections.abc import Iterable, Mapping
from itertools import accumulate

import numpy as np

from streamscale.api.connectors import OffsetRange, Source, SourceBatch
from streamscale.connectors.event_clock import TOLERANCE_S, EventClock
from streamscale.engine.event_time.series_times import IMPLAUSIBLE_TIME_MS, LOOKAHEAD_COUNT, SeriesTimes
from streamscale.engine.sources.cut import CombinedCut
from streamscale.engine.sources.partition import Partition, restore_series_state
from streamscale.protocol.worker import NO_WATERMARK_MS, IdleRule, SourceTime
from streamscale.records.batch import Array
from streamscale.records.ordering import OrderedBatch, order_merged_records, order_source_records

_TOLERANCE_MS = round(TOLERANCE_S * 1000)
_MIN_OUTAGE_MS = 1000
# After a longer time without a poll, only a record younger than this shows that its series no longer lags.
_MAX_POLL_INTERVAL_MS = 5000


class EventTimeTracker:
    def __init__(self, source: Source, source_index: int) -> None:
        self.series_times: dict[int, SeriesTimes] = {}
        self._merged_until_ms: int | None = None  # the merge time at which the related sources were last cut
        self._reported_times_ms: tuple[int, int | None] = (NO_WATERMARK_MS, None)  # SourceTime.latest_ms and active_ms
        self._source = source
        self._source_index = source_index
        self._delay_ms = round(source.max_delay_s * 1000)
        self._clock = EventClock()
        self._epoch = 0
        self._idle_rule = IdleRule()
        self._append_watermark_ms: int | None = None
        self._own_watermarks_ms: Mapping[str, int] = {}  # see Source.get_watermarks_ms
        self._tombstone_watermark_ms: int | None = None
        # The last tombstone of each series that is not idle. It holds the watermark until the series' next partition.
        self._active_tombstones: list[Partition] = []
        self._unsaved: dict[int, Partition] = {}
        self._read_ahead: dict[
            int, Partition
        ] = {}  # by series: the last partition that this epoch has read for a merge
        self._first_unpacked_epoch = math.inf  # from which the partition indexes do not fit order_source_records

    @property
    def has_append_times(self) -> bool:
        """Whether the source itself dates its records, so that none is ahead of the others."""
        return self._append_watermark_ms is not None

    @property
    def has_first_backlog(self) -> bool:
        return any(each.activity.is_in_first_backlog for each in self.series_times.values())

    def start_epoch(self, epoch: int, idle_rule: IdleRule, early_watermark_ms: int | None = None) -> None:
        """Call it before the epoch's first poll, or pass the append watermark that preceded that poll."""
        if epoch != self._epoch + 1:
            self._merged_until_ms = idle_rule.merged_until_ms
        self._epoch, self._idle_rule = epoch, idle_rule
        self._source.set_min_time_ms(idle_rule.min_time_ms)
        self._append_watermark_ms = (
            self._source.get_append_watermark_ms() if early_watermark_ms is None else early_watermark_ms
        )
        self._active_tombstones = [each for each in self._active_tombstones if not self._is_idle(each)]

    def record_poll(self, partition: Partition, is_blocked: bool) -> None:
        """Start the idle timeout of a series that is new or blocked."""
        activity = self.series_times[partition.series].activity
        if (is_blocked or not activity.active_epoch) and partition.offset is not None and not self.has_append_times:
            activity.active_epoch, self._unsaved[partition.index] = activity.active_epoch or self._epoch, partition
            if is_blocked:
                activity.blocked_epoch = self._epoch

    def acquire_partitions(self, added: list[Partition]) -> None:
        members: dict[int, list[Partition]] = {}
        for each in added:
            self._raise_watermark(each, each.max_time_ms)
            members.setdefault(each.series, []).append(each)
        for series in members.keys() - self.series_times.keys():
            state = restore_series_state(members[series])
            self.series_times[series] = SeriesTimes(state, self._source.max_delay_s, self._source.idle_timeout_s)

    def save_series_states(self, partitions: list[Partition]) -> None:
        if self._source.merges_by_event_time or not self.has_append_times:
            for each in partitions:
                each.series_state = self.series_times[each.series].export_state()

    def release_partitions(self, moved: list[Partition]) -> None:
        self.save_series_states(moved)
        for each in moved:
            self.series_times.pop(each.series, None)

    def set_tombstones(self, tombstones: list[Partition]) -> None:
        watermarks_ms = [
            each.watermark_ms if self.has_append_times else min(each.watermark_ms, self._get_end_watermark_ms(each))
            for each in tombstones
        ]
        self._tombstone_watermark_ms = max(watermarks_ms, default=None)
        if not self.has_append_times:
            last = {each.series: each for each in tombstones if each.max_time_ms != NO_WATERMARK_MS}
            self._active_tombstones = [each for each in last.values() if not self._is_idle(each)]

    def allow_any_partition_count(self, first_epoch: int) -> None:
        self._first_unpacked_epoch = min(self._first_unpacked_epoch, first_epoch)

    def add_records(self, partitions: list[Partition], result: SourceBatch) -> None:
        """Advance the event times of partitions, which are those of the ranges of result."""
        counts, now_ms = list(map(int, result.record_counts)), self._clock.get_time_ms()
        times_ms, latest_times_ms, implausible_counts = _measure_times(result, self._get_max_clock_ms())
        for index, (partition, count, end) in enumerate(zip(partitions, counts, accumulate(counts), strict=True)):
            letter_count, latest_ms = result.dead_letter_counts[index], latest_times_ms[index]
            partition.count_records(count + letter_count, implausible_counts[index] + letter_count)
            series = self.series_times[partition.series]
            previous_time_ms = series.latest_time_ms
            if count and self._source.merges_by_event_time:
                self._measure_lag(partition, times_ms[end - count : end], now_ms)
                series.append_times(times_ms[end - count : end])
                self._read_ahead[partition.series] = partition
            elif count and not self.has_append_times:
                series.append_times(times_ms[end - min(count, 2 * LOOKAHEAD_COUNT) : end])
                series.take_records(series.pending_count)
            if latest_ms != NO_WATERMARK_MS:
                partition.max_time_ms, series.activity.active_epoch = max(partition.max_time_ms, latest_ms), self._epoch
                self._raise_watermark(partition, latest_ms)
                if result.append_times_ms is not None:
                    self._measure_unobserved_lag(series, min(now_ms, int(result.append_times_ms[end - 1])))
                polled_at_ms = round(partition.covered_at_s * 1000)
                series.activity.record_arrival(previous_time_ms, series.latest_time_ms, polled_at_ms, now_ms)

    def order_records(self, partitions: list[Partition], result: SourceBatch) -> OrderedBatch | None:
        """Return the epoch's records, which add_records has seen, with their order."""
        if not len(result.batch):
            return None
        counts, indexes = list(map(int, result.record_counts)), [partition.index for partition in partitions]
        location = result.batch, self._source_index, indexes, counts, result.offsets
        if not self._source.merges_by_event_time:
            if self._epoch < self._first_unpacked_epoch:
                return order_source_records(*location)
            return order_merged_records(*location, *np.zeros((2, len(result.batch)), np.int64))
        parts = [
            self.series_times[each.series].take_records(count) for each, count in zip(partitions, counts, strict=True)
        ]
        merge_times_ms, ranks = map(np.concatenate, zip(*parts, strict=True))
        return order_merged_records(*location, merge_times_ms, ranks)

    def select_active_partitions(self, partitions: list[Partition]) -> list[Partition]:
        """Return the last tombstones and those of partitions, for the series that are not idle."""
        return self._active_tombstones + [each for each in partitions if not self._is_idle(each)]

    def find_lowest_time_ms(self, partitions: list[Partition]) -> int | None:
        """Return the lowest time up to which the series of partitions were read."""
        return min([self.series_times[each.series].latest_time_ms for each in partitions], default=None)

    def find_unread_since_s(self, partition: Partition) -> float:
        """Return a Unix time before which no unread record of partition arrived, or 0.

        No poll sees the input of an outage arrive, but a record arrives after its event, and after its predecessors.
        """
        time_ms = partition.min_arrival_time_ms
        if self._source.merges_by_event_time:
            series = self.series_times[partition.series]
            time_ms = series.get_confirmed_time_ms() - series.activity.clock_lead_ms
        # A time after the poll that saw the next record is that of a fast clock.
        is_plausible = bool(partition.unread_polls) and time_ms <= partition.unread_polls[0][1] * 1000
        return max(partition.covered_at_s or partition.find_saved_coverage_s(), time_ms / 1000 * is_plausible)

    def list_active_series(self, partitions: list[Partition]) -> list[SeriesTimes]:
        return [
            self.series_times[index] for index in {each.series for each in self.select_active_partitions(partitions)}
        ]

    def find_max_watermark_ms(self, partitions: list[Partition]) -> int | None:
        """Return ReaderSteps.max_watermark_ms.

        It exceeds SourceTime.active_ms only after a cut within the records of one poll, and makes none of those late.
        """
        now_ms, watermarks_ms = self._clock.get_time_ms(), []
        for each in self.select_active_partitions(partitions):
            arrived_at_ms = 0
            if each.unread_polls and (lowest_ms := self.series_times[each.series].find_lowest_pending_time_ms()):
                arrived_at_ms = min(math.ceil(each.unread_polls[0][1] * 1000), lowest_ms + self._delay_ms)
            watermarks_ms.append(self._measure_watermark_ms(each, now_ms, arrived_at_ms))
        return min(watermarks_ms, default=None)

    def probe_successors(self, unread: list[Partition]) -> None:
        heads = {partition.series: partition for partition in reversed(unread)}
        for partition in unread:
            if partition is not heads[partition.series]:
                self._probe_successor(partition, heads[partition.series])

    def record_cut(self, cut: CombinedCut) -> None:
        self._merged_until_ms = cut.end.merge_key[0]

    def record_first_backlog(self, partitions: Iterable[Partition], is_first_backlog: bool) -> None:
        """Save JumpWait.is_first_backlog with each series that has records, for its next reader."""
        changed = {
            index: each.activity
            for index, each in self.series_times.items()
            if each.activity.is_in_first_backlog != is_first_backlog and each.latest_time_ms
        }
        for activity in changed.values():
            activity.is_in_first_backlog = is_first_backlog
        for each in partitions if changed else ():
            if each.series in changed and each.offset is not None:
                self._unsaved[each.index] = each

    def take_unsaved_partitions(self) -> dict[int, Partition]:
        """Return by index those whose SeriesState has changed without a new offset since the previous call."""
        unsaved, self._unsaved = self._unsaved, {}
        return unsaved

    def finish_epoch(self, partitions: list[Partition], unread: list[Partition]) -> None:
        """unread are those of partitions that still have a backlog."""
        for partition in unread:
            self.series_times[partition.series].activity.active_epoch = self._epoch
            if not (self._source.merges_by_event_time or partition.min_arrival_time_ms) and partition.save_polls():
                self._unsaved[partition.index] = partition
        for series, partition in self._read_ahead.items():
            if self.series_times[series].find_pending_jump_ms():
                self._unsaved[partition.index] = partition
        self._read_ahead.clear()
        self.probe_successors(unread)
        previous_ms, self._own_watermarks_ms = self._own_watermarks_ms, self._source.get_watermarks_ms()
        for partition in partitions if previous_ms else ():
            if self._own_watermarks_ms.get(partition.name, NO_WATERMARK_MS) > previous_ms.get(partition.name, math.inf):
                self.series_times[partition.series].activity.active_epoch = self._epoch
        if (watermark_ms := self._append_watermark_ms) is not None:
            for partition in partitions:
                if partition.offset == partition.end_offset:
                    partition.watermark_ms = watermark_ms
            if self._tombstone_watermark_ms is not None:
                self._tombstone_watermark_ms = watermark_ms

    def has_unreported_watermark(self, partitions: list[Partition]) -> bool:
        """Return whether time alone has moved a watermark: it confirms a jump, or passes a record that was ahead."""
        if self.has_append_times:  # The coordinator predicts those.
            return False
        report = self._measure_watermarks(partitions)
        return (report.latest_ms, report.active_ms) != self._reported_times_ms

    def build_report(self, partitions: list[Partition]) -> SourceTime:
        report = self._measure_watermarks(partitions)
        self._reported_times_ms = report.latest_ms, report.active_ms
        return report

    def _measure_watermarks(self, partitions: list[Partition]) -> SourceTime:
        now_ms, has_append_times = self._clock.get_time_ms(), self.has_append_times
        report = SourceTime(self._source.idle_timeout_s, NO_WATERMARK_MS, max_delay_ms=self._delay_ms)
        report.has_append_times, report.merged_until_ms = has_append_times, self._merged_until_ms
        if self._tombstone_watermark_ms is not None:
            report.latest_ms = min(self._tombstone_watermark_ms, now_ms - self._delay_ms)
        # Of a series' partitions with equal watermarks, the report names the last.
        for each in reversed(self._active_tombstones + partitions):
            watermark_ms, activity = self._measure_watermark_ms(each, now_ms), self.series_times[each.series].activity
            end_ms = watermark_ms if has_append_times else min(watermark_ms, self._get_end_watermark_ms(each))
            report.latest_ms = max(report.latest_ms, end_ms)
            report.last_active_epoch = max(report.last_active_epoch, activity.active_epoch)
            if self._is_idle(each):
                continue
            if activity.active_epoch and not has_append_times:
                report.oldest_active_epoch = min(
                    activity.timeout_start_epoch, report.oldest_active_epoch or self._epoch
                )
            is_blocked = 0 < activity.blocked_epoch == self._epoch
            report.has_blocked_partition |= is_blocked
            if watermark_ms >= self._idle_rule.trailing_ms or activity.may_have_steady_lag or is_blocked:
                report.outage_ms = watermark_ms if report.outage_ms is None else min(report.outage_ms, watermark_ms)
            if report.active_ms is None or watermark_ms < report.active_ms:
                report.active_ms, report.partition = watermark_ms, each.name
            report.has_steady_lag |= activity.may_have_steady_lag
        report.has_input = report.last_active_epoch == self._epoch
        report.partition = report.partition and self._source.describe_partition(report.partition)
        return report

    def _measure_watermark_ms(self, partition: Partition, now_ms: int, arrived_at_ms: int = 0) -> int:
        """A partition that is read to its end has the watermark of its series.

        No watermark passes the arrival time of the next unread record, less max_delay_s. A producer whose clock is
        slightly ahead therefore makes no record late.
        """
        if partition.name in self._own_watermarks_ms:
            return self._own_watermarks_ms[partition.name]
        arrived_at_ms = max(arrived_at_ms, math.ceil(partition.covered_at_s * 1000) or now_ms)
        limit_ms = now_ms if partition.is_deleted else min(now_ms, arrived_at_ms)
        if not self.has_append_times:
            if not (limit_ms := min(limit_ms, self.series_times[partition.series].get_confirmed_time_ms())):
                return NO_WATERMARK_MS
            if partition.offset is not None and not partition.get_unread_offsets():
                return limit_ms - self._delay_ms
        return min(partition.watermark_ms, limit_ms - self._delay_ms)

    def _get_end_watermark_ms(self, partition: Partition) -> int:
        """Return the watermark of the partition's series at the arrival of its last record.

        That of a producer whose clock is ahead rises further during an outage, and would leave the others behind.
        """
        series = self.series_times[partition.series]
        time_ms = series.latest_time_ms - series.activity.clock_lead_ms - self._delay_ms
        return self._own_watermarks_ms.get(partition.name, time_ms)

    def _get_max_clock_ms(self) -> int:
        """Return the latest time that this node's clock, or one that set a watermark, has shown."""
        return max(self._clock.get_max_time_ms(), self._idle_rule.min_time_ms)

    def _is_idle(self, partition: Partition) -> bool:
        start_epoch = self.series_times[partition.series].activity.timeout_start_epoch
        return 0 < start_epoch < self._idle_rule.first_active_epoch and not self.has_append_times

    def _measure_lag(self, partition: Partition, times_ms: Array, now_ms: int) -> None:
        """Note whether the records with times_ms arrived after later ones of other series."""
        series = self.series_times[partition.series]
        activity, previous_delay_ms = series.activity, series.activity.arrival_delay_ms
        if self._merged_until_ms is None or not series.latest_time_ms or series.pending_count:
            return
        # Beyond this time, a watermark would have made one of the records late.
        deadline_ms = max(int(times_ms.min()) + self._delay_ms, series.latest_time_ms)
        # A restored partition knows only when its last record arrived.
        arrived_at_ms = now_ms if previous_delay_ms is None else series.latest_time_ms + previous_delay_ms
        unpolled_ms = max(0, now_ms - (round(partition.covered_at_s * 1000) or arrived_at_ms))
        if unpolled_ms <= _MAX_POLL_INTERVAL_MS or previous_delay_ms is None or previous_delay_ms >= _TOLERANCE_MS:
            activity.unobserved_since_ms = 0
        elif not activity.unobserved_since_ms:
            activity.unobserved_since_ms = activity.lagging_since_ms or now_ms - unpolled_ms
        if deadline_ms < self._merged_until_ms:
            since_ms = max(1, now_ms - unpolled_ms - activity.unpolled_ms)
            activity.lagging_since_ms = activity.lagging_since_ms or since_ms
            activity.has_steady_lag = now_ms - activity.lagging_since_ms > self._source.idle_timeout_s * 1000
        else:
            activity.unpolled_ms = unpolled_ms
            if min(unpolled_ms, now_ms - int(times_ms.max())) <= _MAX_POLL_INTERVAL_MS:
                activity.lagging_since_ms, activity.has_steady_lag = 0, False

    def _measure_unobserved_lag(self, series: SeriesTimes, appended_at_ms: int) -> None:
        """A backlog merges in order, so only the append time of its last record shows that the series lagged."""
        activity, timeout_ms = series.activity, self._source.idle_timeout_s * 1000
        usual_delay_ms = 0 if activity.lagging_since_ms else activity.arrival_delay_ms or 0
        if appended_at_ms - usual_delay_ms <= series.latest_time_ms + max(self._delay_ms, _MIN_OUTAGE_MS):
            activity.unobserved_since_ms = activity.unobserved_since_ms and appended_at_ms
        activity.has_unobserved_lag = 0 < activity.unobserved_since_ms < appended_at_ms - timeout_ms

    def _probe_successor(self, partition: Partition, head: Partition) -> None:
        """Give a partition that waits for head, an earlier one of its series, the watermark of its next record."""
        if self.has_append_times:
            self._raise_watermark(partition, head.max_time_ms)
        elif partition.watermark_ms == NO_WATERMARK_MS and partition.offset is not None:
            result = self._source.read([OffsetRange(partition.name, partition.offset, partition.offset + 1)])
            self._raise_watermark(partition, _measure_times(result, self._get_max_clock_ms())[1][0])

    def _raise_watermark(self, partition: Partition, time_ms: int) -> None:
        partition.watermark_ms = max(partition.watermark_ms, time_ms - self._delay_ms)


def _measure_times(result: SourceBatch, now_ms: int) -> tuple[Array, list[int], list[int]]:
    """Return the masked times of the records, and each range's latest time and number of implausible times."""
    times_ms, append_times_ms = result.batch.times_ms, result.append_times_ms
    counts = list(map(int, result.record_counts))
    starts = [end - count for end, count in zip(accumulate(counts), counts, strict=True) if count]
    maxima_ms = iter(np.maximum.reduceat(times_ms, starts).tolist() if starts else ())
    latest_times_ms = [next(maxima_ms) if count else NO_WATERMARK_MS for count in counts]
    implausible_counts = [0] * len(counts)
    if max(latest_times_ms) > now_ms + _TOLERANCE_MS or (
        append_times_ms is not None and np.any(times_ms > append_times_ms + _TOLERANCE_MS)
    ):
        times_ms = times_ms.copy()
        for index, end in enumerate(accumulate(counts)):
            rows = slice(end - counts[index], end)
            clock_ms = None if append_times_ms is None else append_times_ms[rows]
            is_implausible = _select_implausible_times(times_ms[rows], clock_ms, now_ms)
            latest_times_ms[index] = int(times_ms[rows].max(initial=NO_WATERMARK_MS, where=~is_implausible))
            implausible_counts[index] = int(np.count_nonzero(is_implausible))
            times_ms[rows][is_implausible] = IMPLAUSIBLE_TIME_MS
    return times_ms, latest_times_ms, implausible_counts


def _select_implausible_times(times_ms: Array, append_times_ms: Array | None, now_ms: int) -> Array:
    """Return a mask of those of one partition's times_ms that are too far ahead of now_ms or of their append times.

    An append time can itself be wrong, so it counts only if at least half of the remaining records precede theirs.
    """
    is_implausible = times_ms > now_ms + _TOLERANCE_MS
    if append_times_ms is not None:
        is_confirmed = np.where(times_ms <= append_times_ms, 1, -1)[::-1].cumsum()[::-1] >= 0
        is_implausible |= is_confirmed & (times_ms > append_times_ms + _TOLERANCE_MS)
    return is_implausible
