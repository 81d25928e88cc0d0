"""Reads the partitions of each series one after another, for a source that does not merge by event time."""

from collections import deque
from collections.abc import Callable, Sequence

import numpy as np

from streamscale.api.connectors import OffsetRange, SourceBatch
from streamscale.engine.sources.partition import Partition
from streamscale.records.batch import concatenate_batches

_PartitionRange = tuple[Partition, OffsetRange]


def read_in_series_order(
    ranges: Sequence[_PartitionRange], read_ranges: Callable[[Sequence[_PartitionRange]], SourceBatch]
) -> tuple[list[Partition], SourceBatch] | None:
    """Return the records, and the partition of each of their ranges.

    A read may return a prefix. The next range of a series is read only once the previous one is complete or yields
    nothing more, as a file with a half-written last line does.
    """
    queues: dict[int, deque[_PartitionRange]] = {}
    for partition, offset_range in ranges:
        queues.setdefault(partition.series, deque()).append((partition, offset_range))
    partitions, results = [], []
    while heads := [queue.popleft() for queue in queues.values() if queue]:
        results.append(read_ranges(heads))
        for (partition, (name, start, end)), offset in zip(heads, map(int, results[-1].next_offsets), strict=True):
            partitions.append(partition)
            if (queue := queues[partition.series]) and start != offset < end:
                queue.appendleft((partition, OffsetRange(name, offset, end)))
    if len(results) < 2:
        return (partitions, results[0]) if results else None
    return partitions, SourceBatch(
        concatenate_batches([each.batch for each in results if len(each.batch)] or [results[0].batch]),
        np.concatenate([np.asarray(each.offsets, np.int64) for each in results]),
        [count for each in results for count in each.record_counts],
        [offset for each in results for offset in each.next_offsets],
        [letter for each in results for letter in each.dead_letters],
    )
