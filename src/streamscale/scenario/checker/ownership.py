"""Checks that each key group has one writer in a checkpoint."""

from collections import defaultdict

import numpy as np

from streamscale.checkpoint.manifest import Checkpoint
from streamscale.checkpoint.references import SegmentRef, concatenate_key_groups

# A worker splits its changes only beyond 16 MiB, and synthetic state does not compress to less than this.
MIN_SPLIT_SEGMENT_BYTES = 1 << 20


def count_shared_key_groups(checkpoint: Checkpoint) -> int:
    """Count the key groups whose changes several workers wrote. The log's history lacks segments, so call it live."""
    writes = defaultdict(list)
    for segment in checkpoint.segments:
        # A compaction that was uploaded in the background has an earlier epoch.
        writes[segment.info.operator, segment.info.epoch].append(segment)
    return sum(map(_count_shared, writes.values()))


def _count_shared(segments: list[SegmentRef]) -> int:
    key_groups, lengths = concatenate_key_groups(segments)
    segment_indexes = np.arange(len(segments)).repeat(lengths)
    may_be_split = max(segment.location.length for segment in segments) >= MIN_SPLIT_SEGMENT_BYTES
    return sum(
        not (may_be_split and _is_split([segments[index] for index in segment_indexes[key_groups == each]], each))
        for each in np.flatnonzero(np.bincount(key_groups) > 1).tolist()
    )


def _is_split(segments: list[SegmentRef], key_group: int) -> bool:
    """Return whether the segments can be consecutive parts of one worker's rows, which are sorted by key group."""
    ranges = [segment.info.get_key_groups()[[0, -1]].tolist() for segment in segments]
    return (
        len({segment.info.since_epoch for segment in segments}) == 1
        and all(key_group in bounds for bounds in ranges)
        and sum(first < key_group for first, _ in ranges) <= 1
        and sum(last > key_group for _, last in ranges) <= 1
    )
