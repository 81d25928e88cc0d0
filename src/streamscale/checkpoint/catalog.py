"""The live state segments of one job, under the supersede rule of SegmentInfo. No I/O.

Sets of key groups are Python integers with one bit per key group, so an intersection is one operation.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import groupby

import numpy as np

from streamscale.checkpoint.references import SegmentRef
from streamscale.graph.assignment import KeyGroupMask


@dataclass(slots=True)
class _Entry:
    segment: SegmentRef
    live_bits: int  # the key groups for which no later segment supersedes this one


class SegmentCatalog:
    """SegmentCatalog(catalog.list_segments()) is an equal catalog, so that list is the stored form."""

    def __init__(self, segments: Iterable[SegmentRef] = ()) -> None:
        # Operator -> since_epoch -> entries. A plain delta supersedes nothing and visits no entry.
        self._entries: dict[str, dict[int, list[_Entry]]] = {}
        self.add_segments(segments)

    def add_segments(self, segments: Iterable[SegmentRef]) -> None:
        """Add all segments of one or more checkpoints that are later than those added before."""
        for (_, operator), checkpoint_segments in groupby(sorted(segments, key=_get_sort_key), _get_sort_key):
            added: dict[int, list[_Entry]] = {}
            for segment in checkpoint_segments:
                mask = np.bincount(segment.info.get_key_groups()) > 0
                added.setdefault(segment.info.since_epoch, []).append(_Entry(segment, _pack_mask(mask)))
            buckets = self._entries.setdefault(operator, {})
            _remove_superseded(buckets, added)
            for since_epoch, entries in added.items():
                buckets.setdefault(since_epoch, []).extend(entries)

    def list_segments(self) -> list[SegmentRef]:
        """Return every live segment, oldest first."""
        entries = (entry for operator in self._entries for entry in self._iterate_entries(operator))
        return sorted((entry.segment for entry in entries), key=_get_sort_key)

    def select_segments(self, operator: str, key_groups: KeyGroupMask, after_epoch: int = 0) -> list[SegmentRef]:
        """Return the segments later than after_epoch that are live for any of key_groups, oldest first."""
        return [entry.segment for entry in self._select_entries(operator, key_groups, after_epoch)]

    def select_live_masks(self, operator: str, key_groups: KeyGroupMask) -> list[tuple[SegmentRef, KeyGroupMask]]:
        """Return the result of select_segments, each with the subset of key_groups for which it is live."""
        return [
            (entry.segment, _unpack_mask(entry.live_bits, len(key_groups)))
            for entry in self._select_entries(operator, key_groups, 0)
        ]

    def get_paths(self) -> set[str]:
        """Return the paths of the objects that hold a live segment."""
        return {entry.segment.location.path for operator in self._entries for entry in self._iterate_entries(operator)}

    def _iterate_entries(self, operator: str) -> Iterator[_Entry]:
        for entries in self._entries.get(operator, {}).values():
            yield from entries

    def _select_entries(self, operator: str, key_groups: KeyGroupMask, after_epoch: int) -> list[_Entry]:
        bits = _pack_mask(key_groups)
        selected = [
            _Entry(entry.segment, common_bits)
            for entry in self._iterate_entries(operator)
            if entry.segment.info.epoch > after_epoch and (common_bits := entry.live_bits & bits)
        ]
        return sorted(selected, key=lambda entry: entry.segment.info.epoch)


def _remove_superseded(buckets: dict[int, list[_Entry]], added: dict[int, list[_Entry]]) -> None:
    superseded_bits = 0
    earliest = min(added)
    for since_epoch in sorted(added.keys() | [since_epoch for since_epoch in buckets if since_epoch >= earliest]):
        for entry in added.get(since_epoch, ()):
            superseded_bits |= entry.live_bits
        if since_epoch in buckets:
            for entry in buckets[since_epoch]:
                if common_bits := entry.live_bits & superseded_bits:
                    entry.live_bits ^= common_bits
            buckets[since_epoch] = [entry for entry in buckets[since_epoch] if entry.live_bits]
            if not buckets[since_epoch]:
                del buckets[since_epoch]


def _get_sort_key(segment: SegmentRef) -> tuple[int, str]:
    return segment.info.epoch, segment.info.operator


def _pack_mask(mask: KeyGroupMask) -> int:
    return int.from_bytes(np.packbits(mask, bitorder="little").tobytes(), "little")


def _unpack_mask(bits: int, key_group_count: int) -> KeyGroupMask:
    packed = np.frombuffer(bits.to_bytes((key_group_count + 7) // 8, "little"), np.uint8)
    return np.unpackbits(packed, count=key_group_count, bitorder="little").view(np.bool_)
