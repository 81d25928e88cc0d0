"""Selects the state segments that each worker loads in a restore or a prefetch round."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from streamscale.checkpoint.references import SegmentRef
from streamscale.cluster.coordinator.context import JobContext
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.balancing import find_moved_key_groups

_NO_LOADER = -1


class OperatorReads(NamedTuple):
    """The segments of one operator that workers load. A loader is an index into the assignment's sorted slots."""

    group: str
    loaders: NDArray[np.int64]  # by key group; negative if no worker loads it
    segments: list[SegmentRef]
    # One element for each segment and each of its loaders.
    segment_indexes: NDArray[np.int64]
    segment_loaders: NDArray[np.int64]


def distribute_segments(context: JobContext, assignment: Assignment) -> dict[Slot, list[SegmentRef]]:
    """Map each slot that has state in assignment to its live segments."""
    return group_reads_by_slot(select_reads(context, assignment, None, 0), assignment)


def select_reads(
    context: JobContext, assignment: Assignment, previous: Assignment | None, after_epoch: int
) -> list[OperatorReads]:
    """Select the live segments after after_epoch of the key groups whose slot differs from that in previous."""
    slot_ids = {slot: index for index, slot in enumerate(sorted(assignment.get_slots()))}
    reads = []
    for operator in context.deployment.stateful_operators:
        group = context.record.graph.group_names[operator]
        loaders = np.array([slot_ids[slot] for slot in assignment.placement[group]])[assignment.get_owners(group)]
        if previous is not None:
            loaders[~find_moved_key_groups(previous, assignment, group)] = _NO_LOADER
        segments = context.select_segments(operator, loaders != _NO_LOADER, after_epoch)
        reads.append(OperatorReads(group, loaders, segments, *_match_loaders(segments, loaders)))
    return reads


def group_reads_by_slot(reads: list[OperatorReads], assignment: Assignment) -> dict[Slot, list[SegmentRef]]:
    """Map each slot that loads a key group to its segments, which may be none."""
    slots = sorted(assignment.get_slots())
    segments: dict[int, list[SegmentRef]] = {}
    for each in reads:
        for slot_id in np.unique(each.loaders).tolist():
            segments.setdefault(slot_id, [])
        for index, slot_id in zip(each.segment_indexes.tolist(), each.segment_loaders.tolist(), strict=True):
            segments[slot_id].append(each.segments[index])
    return {slots[slot_id]: selected for slot_id, selected in segments.items() if slot_id != _NO_LOADER}


def _match_loaders(
    segments: list[SegmentRef], loaders: NDArray[np.int64]
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the distinct (segment index, loader of one of its key groups) pairs, in ascending order."""
    # Most of a worker's segments list the same key groups, so each distinct list is matched once.
    list_indexes: dict[bytes, int] = {}
    segment_lists = np.array(
        [list_indexes.setdefault(segment.info.key_groups, len(list_indexes)) for segment in segments], np.int64
    )
    slot_ids, slot_count = loaders[np.frombuffer(b"".join(list_indexes), "<u2")], max(1, loaders.max() + 1)
    list_starts = np.arange(len(list_indexes) + 1) * slot_count
    pairs = slot_ids + np.repeat(list_starts[:-1], [len(each) // 2 for each in list_indexes])
    pairs = np.sort(pairs[slot_ids != _NO_LOADER])
    pairs = pairs[np.diff(pairs, prepend=-1) != 0]
    bounds = pairs.searchsorted(list_starts)
    counts = np.diff(bounds)[segment_lists]
    pair_indexes = np.arange(counts.sum()) + np.repeat(bounds[segment_lists] - counts.cumsum() + counts, counts)
    return np.repeat(np.arange(len(segments)), counts), pairs[pair_indexes] % slot_count
