"""Reads ahead in the series of an event-time source, and releases their records in the order of the merge."""

import heapq
import math
import time
from collections import deque
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import accumulate, islice, pairwise

import numpy as np

from streamscale.api.connectors import DeadLetter, OffsetRange, SourceBatch
from streamscale.engine.event_time.series_times import LOOKAHEAD_COUNT, SeriesTimes
from streamscale.engine.sources.cut import START_POSITION, MergePosition
from streamscale.engine.sources.partition import Partition
from streamscale.records.batch import Array, Batch, concatenate_batches, slice_batch
from streamscale.records.sizes import estimate_batch_bytes

# With a small record limit, which large records have, each series reads less than LOOKAHEAD_COUNT records ahead.
_MIN_LOOKAHEAD_COUNT = 14
_MAX_LOOKAHEAD_EPOCH_COUNT = 4
# A jump in event time gets LOOKAHEAD_COUNT successors at any record limit, while the reader holds less than this.
# Otherwise its records are taken with fewer, and the watermark waits for the rest.
_MAX_JUMP_LOOKAHEAD_BYTES = 32 << 20
_LAST_PARTITION_INDEX = 2**62
# How long the merge waits for an unavailable series, even if it is not known to have unread records.
_UNAVAILABLE_TIMEOUT_S = 10.0


@dataclass(slots=True)
class _Chunk:
    """Consecutive records of one partition that were read ahead."""

    partition: Partition
    batch: Batch
    offsets: Array
    next_offset: int
    dead_letters: list[DeadLetter]

    def split_records(self, count: int) -> tuple["_Chunk", "_Chunk"]:
        head = _Chunk(self.partition, slice_batch(self.batch, 0, count), self.offsets[:count], self.offsets[count], [])
        # A slice would keep the records of head alive.
        tail_batch = self.batch.take(np.arange(count, len(self.batch)))
        tail = _Chunk(self.partition, tail_batch, self.offsets[count:], self.next_offset, [])
        for letter in self.dead_letters:
            (head if (letter.offset or 0) < head.next_offset else tail).dead_letters.append(letter)
        return head, tail


@dataclass(slots=True)
class _Series:
    times: SeriesTimes  # its pending records are those of chunks
    chunks: deque[_Chunk] = field(default_factory=deque)
    # What follows the chunks as of the last poll: each partition with its next offset.
    unread: deque[tuple[Partition, int]] = field(default_factory=deque)
    stalled_at_s: float | None = None  # since when its reads have returned nothing

    def estimate_bytes(self) -> int:
        return sum([estimate_batch_bytes(chunk.batch) for chunk in self.chunks])

    def count_dead_letters(self) -> int:
        return sum([len(chunk.dead_letters) for chunk in self.chunks])

    def count_records_until(self, end: MergePosition, source_index: int) -> Iterator[tuple[_Chunk, int]]:
        """Yield the chunks up to the first that has a record after end, each with its number of records up to end."""
        (time_ms, rank), previous_count = end.merge_key, 0
        for chunk in self.chunks:
            is_after_end = (source_index, chunk.partition.index) > end[1:]
            total_count = self.times.count_pending_until((time_ms, rank - is_after_end))
            count = min(len(chunk.batch), max(0, total_count - previous_count))
            yield chunk, count
            if count < len(chunk.batch):
                return
            previous_count += count


class EventTimeMerger:
    def __init__(
        self,
        source_index: int,
        stall_timeout_s: float,
        series_times: dict[int, SeriesTimes],
        read_ranges: Callable[[Sequence[tuple[Partition, OffsetRange]]], SourceBatch],
        estimate_records: Callable[[float], float],
    ) -> None:
        """read_ranges appends the times of the records to series_times."""
        self._source_index = source_index
        self._stall_timeout_s = stall_timeout_s
        self._series_times = series_times
        self._read_ranges = read_ranges
        self._estimate_records = estimate_records
        self._series: dict[int, _Series] = {}
        self._unavailable_since_s: dict[int, float] = {}  # monotonic times, by series
        self._lookahead_count = 0
        self._previous_end = START_POSITION

    def release_partitions(self, partitions: Sequence[Partition]) -> None:
        """Forget what was read ahead in the series of partitions."""
        for partition in partitions:
            if series := self._series.pop(partition.series, None):
                series.times.discard_pending()
                series.times.awaits_successors = False

    def has_records(self, partition: Partition) -> bool:
        chunks = self._series[partition.series].chunks if partition.series in self._series else ()
        return any(chunk.partition is partition for chunk in chunks)

    def read_ahead(
        self, unread: Sequence[Partition], unavailable_series: Collection[int], record_limit: int, may_defer_jumps: bool
    ) -> MergePosition | None:
        """Return the last position up to which all records are read and fit record_limit, or None if all of them do.

        may_defer_jumps is False if a delayed watermark would change the position of results among records.
        It does not apply to a series that may have a fast clock, whose later records would be late.
        """
        for series in self._series.values():
            series.times.awaits_successors = False
        behind = self._list_unread_series(unread)
        now_s = time.monotonic()
        self._unavailable_since_s = {index: self._unavailable_since_s.get(index, now_s) for index in unavailable_series}
        for series in self._series.values():
            series.stalled_at_s = series.stalled_at_s if series.unread else None
        chunk_count = max(1, math.ceil(record_limit / max(1, len(self._series))))
        self._lookahead_count = min(LOOKAHEAD_COUNT, _MIN_LOOKAHEAD_COUNT + _MAX_LOOKAHEAD_EPOCH_COUNT * chunk_count)
        if self._estimate_records(sum([each.get_unread_offsets() for each in unread])) <= record_limit:
            self._read_chunks(behind, record_limit)
        else:
            self._read_chunks([each for each in behind if not each.chunks], chunk_count + self._lookahead_count)
        end = self._read_until_limit(behind, record_limit, chunk_count)
        while end and self._lookahead_count < LOOKAHEAD_COUNT and self._read_jump_successors(behind, end):
            end = self._read_until_limit(behind, record_limit, chunk_count)
        for series in behind:
            if may_defer_jumps or series.times.may_have_fast_clock:
                series.times.awaits_successors = bool(series.unread or series.stalled_at_s)
        return end

    def read_arrivals(self, unread: Sequence[Partition], record_limit: int, end: MergePosition) -> None:
        """Continue the series that read_ahead exhausted up to end, which other readers deliver in any case.

        record_limit bounds only records that precede the previous cut, since those are out of order already.
        """
        unfinished = {index for index, each in self._series.items() if each.unread or each.stalled_at_s}
        selected = self._list_unread_series([each for each in unread if each.series not in unfinished])
        chunk_count = math.ceil(record_limit / max(1, len(selected)))
        previous_key = self._previous_end.merge_key
        while selected:
            self._read_chunks(selected, chunk_count)
            selected = [
                each for each in selected if each.unread and previous_key < each.times.get_last_key(0) <= end.merge_key
            ]
            chunk_count *= 2

    def get_latest_position(self) -> MergePosition:
        last_keys = [each.times.get_last_key(0) for each in self._series.values() if each.chunks]
        return MergePosition(max(last_keys), self._source_index, _LAST_PARTITION_INDEX) if last_keys else START_POSITION

    def take_records(self, end: MergePosition) -> tuple[list[Partition], SourceBatch] | None:
        """Remove the records up to end. Return them, and the partition of each of their ranges."""
        taken, self._previous_end = [], max(self._previous_end, end)
        for series in self._series.values():
            for chunk, count in list(series.count_records_until(end, self._source_index)):
                if count == len(chunk.batch):
                    taken.append(series.chunks.popleft())
                elif count:
                    head, series.chunks[0] = chunk.split_records(count)
                    taken.append(head)
        return ([chunk.partition for chunk in taken], _concatenate_chunks(taken)) if taken else None

    def _read_until_limit(self, behind: list[_Series], record_limit: int, chunk_count: int) -> MergePosition | None:
        while horizon := min([self._get_horizon(each) for each in behind if each.unread], default=None):
            if (missing_count := record_limit - self._count_records_until(horizon)) <= 0:
                break
            self._advance_horizon(missing_count, chunk_count)
        now_s = time.monotonic()
        stalled_horizons = [
            self._get_horizon(series)
            for series in self._series.values()
            if series.stalled_at_s and now_s - series.stalled_at_s < self._stall_timeout_s
        ]
        stalled_horizons += [
            MergePosition(self._series_times[index].get_last_key(0), self._source_index, _LAST_PARTITION_INDEX)
            for index, since_s in self._unavailable_since_s.items()
            if now_s - since_s < _UNAVAILABLE_TIMEOUT_S
        ]
        return min(filter(None, [horizon, self._find_limit_position(record_limit), *stalled_horizons]), default=None)

    def _read_jump_successors(self, behind: list[_Series], end: MergePosition) -> bool:
        """Read further in each series whose jump the cut at end or its watermark would follow; False if none."""
        selected, has_read = behind, False
        while selected := [each for each in selected if each.unread and each.times.has_provisional_jump(end.merge_key)]:
            # Dead letters count too, or else a run of them would be read whole.
            selected = [each for each in selected if each.count_dead_letters() < LOOKAHEAD_COUNT]
            free_bytes = _MAX_JUMP_LOOKAHEAD_BYTES - sum([each.estimate_bytes() for each in self._series.values()])
            step_bytes = sum([each.estimate_bytes() / each.times.pending_count for each in selected])
            if not 0 < step_bytes <= free_bytes:
                for each in selected:
                    each.times.defer_jumps()
                break
            self._read_chunks(selected, min(LOOKAHEAD_COUNT, int(free_bytes / step_bytes)))
            has_read = True
        return has_read

    def _list_unread_series(self, unread: Sequence[Partition]) -> list[_Series]:
        indexes = {partition.series for partition in unread}
        self._series = {
            index: each for index, each in self._series.items() if each.chunks or each.stalled_at_s or index in indexes
        }
        read_offsets: dict[int, int] = {}
        for series in self._series.values():
            series.unread.clear()
            read_offsets |= {chunk.partition.index: chunk.next_offset for chunk in series.chunks}
        for partition in unread:
            if partition.series not in self._series:
                self._series[partition.series] = _Series(self._series_times[partition.series])
            if (offset := read_offsets.get(partition.index, partition.offset or 0)) != partition.end_offset:
                self._series[partition.series].unread.append((partition, offset))
        return [series for series in self._series.values() if series.unread]

    def _get_horizon(self, series: _Series) -> MergePosition:
        """Return a position that precedes the unread records of series, and the records that they could move."""
        last = series.chunks[-1] if series.chunks else None
        lacks_successors = series.stalled_at_s or (last and len(last.dead_letters) > len(last.batch))
        key = series.times.get_last_key(0 if lacks_successors else self._lookahead_count)
        return MergePosition(key, self._source_index, _LAST_PARTITION_INDEX)

    def _count_records_until(self, end: MergePosition) -> int:
        """Dead letters count too."""
        return sum(
            count + len(chunk.dead_letters) * (count == len(chunk.batch))
            for series in self._series.values()
            for chunk, count in series.count_records_until(end, self._source_index)
        )

    def _find_limit_position(self, record_limit: int) -> MergePosition | None:
        """Return the position of the last record that fits record_limit, or None if all that were read do."""
        if sum([series.times.pending_count for series in self._series.values()]) <= record_limit:
            return None
        if not record_limit:
            return START_POSITION
        chunks = [chunk for series in self._series.values() for chunk in series.chunks]
        times_ms, ranks = np.concatenate([series.times.pending_keys for series in self._series.values()], axis=1)
        time_ms = np.partition(times_ms, record_limit - 1)[record_limit - 1]
        indexes = np.repeat([chunk.partition.index for chunk in chunks], [len(chunk.batch) for chunk in chunks])
        (rows,) = (times_ms == time_ms).nonzero()
        row = rows[np.lexsort([indexes[rows], ranks[rows]])[record_limit - 1 - np.count_nonzero(times_ms < time_ms)]]
        return MergePosition((int(time_ms), int(ranks[row])), self._source_index, int(indexes[row]))

    def _advance_horizon(self, record_count: int, chunk_count: int) -> None:
        """Read about record_count records. The chunks of a series that stays behind double in size."""
        heap = [(self._get_horizon(each), index, chunk_count) for index, each in self._series.items() if each.unread]
        heapq.heapify(heap)
        while heap and record_count > 0:
            _, index, count = heapq.heappop(heap)
            self._read_chunks([series := self._series[index]], min(count, max(chunk_count, record_count)))
            record_count -= count
            if series.unread:
                heapq.heappush(heap, (self._get_horizon(series), index, 2 * count))

    def _read_chunks(self, selected: list[_Series], record_count: int) -> None:
        if not selected:
            return
        length = max(1, math.ceil(record_count / self._estimate_records(1)))
        heads = [series.unread.popleft() for series in selected]
        result = self._read_ranges(
            [(each, OffsetRange(each.name, start, min(start + length, each.end_offset or 0))) for each, start in heads]
        )
        offsets, letters = np.asarray(result.offsets), iter(result.dead_letters)
        for index, (start, end) in enumerate(pairwise(accumulate(map(int, result.record_counts), initial=0))):
            series, (partition, offset), next_offset = selected[index], heads[index], int(result.next_offsets[index])
            if next_offset == offset:
                series.unread.clear()
                series.stalled_at_s = series.stalled_at_s or time.monotonic()
                continue
            batch, dead_letters = (
                slice_batch(result.batch, start, end),
                islice(letters, result.dead_letter_counts[index]),
            )
            series.chunks.append(_Chunk(partition, batch, offsets[start:end], next_offset, list(dead_letters)))
            series.stalled_at_s = None
            if next_offset < (partition.end_offset or 0):
                series.unread.appendleft((partition, next_offset))


def _concatenate_chunks(chunks: list[_Chunk]) -> SourceBatch:
    return SourceBatch(
        concatenate_batches([chunk.batch for chunk in chunks if len(chunk.batch)] or [chunks[0].batch]),
        np.concatenate([chunk.offsets for chunk in chunks]),
        [len(chunk.batch) for chunk in chunks],
        [chunk.next_offset for chunk in chunks],
        [letter for chunk in chunks for letter in chunk.dead_letters],
    )
