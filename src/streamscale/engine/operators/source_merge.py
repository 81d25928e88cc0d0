"""Cuts a backlog in several series at one event time. See journal/source-identity.md."""

import heapq
import math
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import accumulate, islice, pairwise

import numpy as np

from streamscale.engine.batch import Array, Batch, concatenate_batches
from streamscale.engine.connectors.base import DeadLetter, OffsetRange, SourceBatch
from streamscale.engine.operators.source_partition import TIME_SAMPLE_COUNT, Partition, mask_implausible_times


@dataclass(slots=True)
class _Chunk:
    """Consecutive records of one partition that were read ahead."""

    partition: Partition
    batch: Batch
    offsets: Array
    append_times_ms: Array
    merge_times_ms: Array  # the running maximum of its series
    next_offset: int
    dead_letters: list[DeadLetter]

    def count_records_until(self, horizon: tuple[float, int]) -> int:
        """Return the number of records whose (merge time, partition index) is at most horizon."""
        time_ms, index = horizon
        return int(self.merge_times_ms.searchsorted(time_ms, "right" if self.partition.index <= index else "left"))

    def split_records(self, count: int) -> tuple["_Chunk", "_Chunk"]:
        head, tail = self.select_records(0, count), self.select_records(count, len(self.batch))
        head.next_offset = int(self.offsets[count])
        for letter in self.dead_letters:
            (head if (letter.offset or 0) < head.next_offset else tail).dead_letters.append(letter)
        return head, tail

    def select_records(self, start: int, end: int) -> "_Chunk":
        arrays = [array[start:end] for array in (self.offsets, self.append_times_ms, self.merge_times_ms)]
        batch = self.batch.take(np.arange(start, end))
        return _Chunk(self.partition, batch, arrays[0], arrays[1], arrays[2], self.next_offset, [])


@dataclass(slots=True)
class _Series:
    time_ms: int  # the merge time of the last record that was read
    chunks: deque[_Chunk] = field(default_factory=deque)
    # What follows the chunks in this epoch: each partition with its next offset.
    unread: deque[tuple[Partition, int]] = field(default_factory=deque)

    def get_horizon(self) -> tuple[float, int]:
        """Return a lower bound of (merge time, partition index) for the unread records."""
        return (self.time_ms, self.unread[0][0].index) if self.unread else (math.inf, 0)


class EventTimeMerger:
    """Reads ahead in the series that is furthest behind, and releases the records that no unread record precedes."""

    def __init__(
        self,
        read_ranges: Callable[[Sequence[tuple[Partition, OffsetRange]]], SourceBatch],
        estimate_records: Callable[[float], float],
    ) -> None:
        self._read_ranges = read_ranges
        self._estimate_records = estimate_records
        self._series: dict[int, _Series] = {}
        self._now_ms = 0

    def has_records(self) -> bool:
        return bool(self._series)

    def get_next_times_ms(self, series: int) -> list[int]:
        """Return the event times of up to TIME_SAMPLE_COUNT records that were read ahead."""
        chunks = self._series[series].chunks if series in self._series else ()
        times_ms = (time_ms for chunk in chunks for time_ms in chunk.batch.times_ms[:TIME_SAMPLE_COUNT].tolist())
        return list(islice(times_ms, TIME_SAMPLE_COUNT))

    def list_next_times(self) -> list[tuple[Partition, int]]:
        """Return the partition and a plausible time of each series' next record, if it was read ahead."""
        heads = (series.chunks[0] for series in self._series.values())
        return [(head.partition, int(min(head.merge_times_ms[0], head.batch.times_ms[0]))) for head in heads]

    def release_partitions(self, partitions: Sequence[Partition]) -> None:
        for partition in partitions:
            self._series.pop(partition.series, None)

    def take_records(
        self,
        unread: Sequence[Partition],
        series_times_ms: Mapping[int, int],
        record_limit: int,
        now_ms: int,
    ) -> tuple[list[Partition], SourceBatch] | None:
        """Return the first record_limit records of the merge, and the partition of each of their ranges."""
        self._now_ms = now_ms
        read_offsets = {chunk.partition.index: chunk.next_offset for chunk in self._list_chunks()}
        for partition in unread:
            series = self._series.setdefault(partition.series, _Series(series_times_ms[partition.series]))
            if (offset := read_offsets.get(partition.index, partition.offset or 0)) != partition.end_offset:
                series.unread.append((partition, offset))
        chunk_count = math.ceil(record_limit / max(1, len(self._series)))
        self._read_chunks([each for each in self._series.values() if each.unread and not each.chunks], chunk_count)
        while True:
            horizon = min(map(_Series.get_horizon, self._series.values()), default=(math.inf, 0))
            chunks = self._list_chunks()
            counts = [chunk.count_records_until(horizon) for chunk in chunks]
            letter_counts = (len(chunk.dead_letters) for chunk in chunks if not len(chunk.batch))
            missing_count = record_limit - sum(counts)
            # Dead letters bound the epoch too, but those that wait behind a later record must not prevent progress.
            if horizon[0] == math.inf or missing_count <= (sum(letter_counts) if self._has_ready_chunk(horizon) else 0):
                break
            self._advance_horizon(missing_count, chunk_count)
        taken = list(self._remove_chunks(_limit_counts(chunks, counts, record_limit)))
        undersampled = [
            each for key, each in self._series.items() if 0 < len(self.get_next_times_ms(key)) < TIME_SAMPLE_COUNT
        ]
        self._read_chunks([each for each in undersampled if each.unread], TIME_SAMPLE_COUNT)
        self._series = {key: _Series(each.time_ms, each.chunks) for key, each in self._series.items() if each.chunks}
        return ([chunk.partition for chunk in taken], _concatenate_chunks(taken)) if taken else None

    def _list_chunks(self) -> list[_Chunk]:
        return [chunk for series in self._series.values() for chunk in series.chunks]

    def _has_ready_chunk(self, horizon: tuple[float, int]) -> bool:
        heads = (series.chunks[0] for series in self._series.values() if series.chunks)
        return any(not len(head.batch) or head.count_records_until(horizon) for head in heads)

    def _advance_horizon(self, record_count: int, chunk_count: int) -> None:
        """Read about record_count records. The chunks of a series that stays behind double in size."""
        heap = [(series.get_horizon(), chunk_count, series) for series in self._series.values() if series.unread]
        heapq.heapify(heap)
        while heap and record_count > 0:
            _, count, series = heapq.heappop(heap)
            self._read_chunks([series], min(count, max(chunk_count, record_count)))
            record_count -= count
            if series.unread:
                heapq.heappush(heap, (series.get_horizon(), 2 * count, series))

    def _read_chunks(self, selected: list[_Series], record_count: int) -> None:
        if not selected:
            return
        length = max(1, math.ceil(record_count / self._estimate_records(1)))
        heads = [series.unread.popleft() for series in selected]
        result = self._read_ranges(
            [(each, OffsetRange(each.name, start, min(start + length, each.end_offset or 0))) for each, start in heads]
        )
        times_ms, letters = result.batch.times_ms, iter(result.dead_letters)
        append_times_ms = times_ms if result.append_times_ms is None else result.append_times_ms
        whole = _Chunk(heads[0][0], result.batch, np.asarray(result.offsets), append_times_ms, times_ms, 0, [])
        for index, (start, end) in enumerate(pairwise(accumulate(map(int, result.record_counts), initial=0))):
            series, (partition, offset), next_offset = selected[index], heads[index], result.next_offsets[index]
            chunk = replace(whole.select_records(start, end), partition=partition, next_offset=next_offset)
            chunk.dead_letters += islice(letters, result.dead_letter_counts[index])
            if end > start:
                plausible_ms = mask_implausible_times(
                    chunk.batch.times_ms, chunk.append_times_ms, series.time_ms, self._now_ms
                )
                chunk.merge_times_ms = np.maximum.accumulate(np.maximum(plausible_ms, series.time_ms))
                series.time_ms = int(chunk.merge_times_ms[-1])
            if next_offset == offset:
                series.unread.clear()  # The merge does not wait for a partition that returns nothing.
                continue
            series.chunks.append(chunk)
            if next_offset < (partition.end_offset or 0):
                series.unread.appendleft((partition, next_offset))

    def _remove_chunks(self, counts: list[int]) -> Iterator[_Chunk]:
        """Yield the first counts[i] records of each chunk i of _list_chunks."""
        remaining_counts = iter(counts)
        for series in self._series.values():
            for count in list(islice(remaining_counts, len(series.chunks))):
                if count == len(series.chunks[0].batch):
                    yield series.chunks.popleft()
                    continue
                if count:
                    head, series.chunks[0] = series.chunks[0].split_records(count)
                    yield head
                break


def _limit_counts(chunks: list[_Chunk], counts: list[int], record_limit: int) -> list[int]:
    if sum(counts) <= record_limit:
        return counts
    times_ms = np.concatenate([chunk.merge_times_ms[:count] for chunk, count in zip(chunks, counts, strict=True)])
    order = np.lexsort([np.repeat([chunk.partition.index for chunk in chunks], counts), times_ms])
    chunk_indexes = np.repeat(np.arange(len(chunks)), counts)[order[:record_limit]]
    return list(map(int, np.bincount(chunk_indexes, minlength=len(chunks))))


def _concatenate_chunks(chunks: list[_Chunk]) -> SourceBatch:
    return SourceBatch(
        concatenate_batches([chunk.batch for chunk in chunks if len(chunk.batch)] or [chunks[0].batch]),
        np.concatenate([chunk.offsets for chunk in chunks]),
        [len(chunk.batch) for chunk in chunks],
        [chunk.next_offset for chunk in chunks],
        [letter for chunk in chunks for letter in chunk.dead_letters],
        [len(chunk.dead_letters) for chunk in chunks],
        np.concatenate([chunk.append_times_ms for chunk in chunks]),
    )
