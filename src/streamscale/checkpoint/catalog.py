"""The live state segments of one job, under the supersede rule of SegmentInfo. No I/O.

Sets of key groups are Python integers with one bit per key group, so an intersection is one operation.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import lru_cache, reduce
from itertools import chain, groupby
from operator import attrgetter, or_

import msgspec
import numpy as np

from streamscale.checkpoint.references import SegmentRef
from streamscale.graph.assignment import KeyGroupMask

# Fully superseded entries are removed when the entries have grown by this factor. Queries skip them until then.
_PRUNE_GROWTH_FACTOR = 1.5
# A worker's deltas often list the same key groups. Sharing their integers saves CPU time and up to 2 kB for each.
_CACHED_KEY_GROUP_LIST_COUNT = 8192
_MAX_SHIFTED_KEY_GROUP_COUNT = 8  # more are packed faster by NumPy

_get_sort_key = attrgetter("info.epoch", "info.operator")


class _Entry(msgspec.Struct, gc=False):
    segment: SegmentRef
    key_group_bits: int


@dataclass(slots=True)
class _Bucket:
    """An operator's segments with the same since_epoch and epoch, to which the supersede rule applies alike."""

    epoch: int
    entries: list[_Entry]
    live_bits: int  # the key groups for which no later segment supersedes these
    is_pruned: bool = True  # every entry has a live key group

    def supersede_key_groups(self, bits: int) -> None:
        if bits := bits & self.live_bits:
            self.live_bits, self.is_pruned = self.live_bits ^ bits, False

    def select_entries(self, bits: int) -> list[_Entry]:
        """Return the entries that are live for any key group of bits."""
        bits &= self.live_bits
        if self.is_pruned and bits == self.live_bits:
            return self.entries
        return [entry for entry in self.entries if entry.key_group_bits & bits] if bits else []


class SegmentCatalog:
    """SegmentCatalog(catalog.list_segments()) is an equal catalog, so that list is the stored form."""

    def __init__(self, segments: Iterable[SegmentRef] = ()) -> None:
        # Operator -> since_epoch -> buckets. A plain delta supersedes nothing and visits no bucket.
        self._buckets: dict[str, dict[int, list[_Bucket]]] = {}
        self.entry_count = 0  # includes superseded segments that are not pruned yet
        self._pruned_entry_count = 0
        self.add_segments(segments)

    def add_segments(self, segments: Iterable[SegmentRef]) -> None:
        """Add all segments of one or more checkpoints that are later than those added before.

        A compaction that was uploaded in the background has an earlier epoch than its checkpoint.
        """
        for (epoch, operator), checkpoint_segments in groupby(sorted(segments, key=_get_sort_key), _get_sort_key):
            entries = defaultdict[int, list[_Entry]](list)  # by since_epoch
            for segment in checkpoint_segments:
                entries[segment.info.since_epoch].append(_Entry(segment, _pack_key_groups(segment.info.key_groups)))
            self.entry_count += sum(map(len, entries.values()))
            added = {
                since_epoch: _Bucket(epoch, each, reduce(or_, [entry.key_group_bits for entry in each]))
                for since_epoch, each in entries.items()
            }
            buckets = self._buckets.setdefault(operator, {})
            _remove_superseded(buckets, added, epoch)
            for since_epoch, bucket in added.items():
                if bucket.live_bits:
                    buckets.setdefault(since_epoch, []).append(bucket)
        if self.entry_count > _PRUNE_GROWTH_FACTOR * self._pruned_entry_count:
            self._prune_entries()

    def list_segments(self) -> list[SegmentRef]:
        """Return every live segment, oldest first."""
        return sorted(self._prune_entries(), key=_get_sort_key)

    def select_segments(self, operator: str, key_groups: KeyGroupMask, after_epoch: int = 0) -> list[SegmentRef]:
        """Return the segments later than after_epoch that are live for any of key_groups, oldest first."""
        bits, buckets = _pack_mask(key_groups), self._sort_buckets(operator, after_epoch)
        return [entry.segment for bucket in buckets for entry in bucket.select_entries(bits)]

    def select_live_masks(self, operator: str, key_groups: KeyGroupMask) -> list[tuple[SegmentRef, KeyGroupMask]]:
        """Return the result of select_segments, each with the subset of key_groups for which it is live."""
        return [
            (entry.segment, _unpack_mask(entry.key_group_bits, len(key_groups)))
            for entry in self._intersect_entries(operator, key_groups)
        ]

    def select_live_fractions(
        self, operator: str, key_groups: KeyGroupMask
    ) -> tuple[list[tuple[SegmentRef, float]], KeyGroupMask]:
        """Like select_live_masks, with each mask as a fraction of its segment's key groups. Also return their union."""
        fractions, union_bits = [], 0
        for entry in self._intersect_entries(operator, key_groups):
            fractions.append((entry.segment, entry.key_group_bits.bit_count() / entry.segment.info.key_group_count))
            union_bits |= entry.key_group_bits
        return fractions, _unpack_mask(union_bits, len(key_groups))

    def get_paths(self) -> set[str]:
        """Return the paths of the objects that hold a live segment."""
        return {segment.location.path for segment in self._prune_entries()}

    def _iterate_buckets(self, operator: str) -> Iterator[_Bucket]:
        return chain.from_iterable(self._buckets.get(operator, {}).values())

    def _sort_buckets(self, operator: str, after_epoch: int) -> list[_Bucket]:
        buckets = [bucket for bucket in self._iterate_buckets(operator) if bucket.epoch > after_epoch]
        return sorted(buckets, key=attrgetter("epoch"))

    def _intersect_entries(self, operator: str, key_groups: KeyGroupMask) -> list[_Entry]:
        bits = _pack_mask(key_groups)
        return [
            _Entry(entry.segment, common_bits)
            for bucket in self._sort_buckets(operator, 0)
            if (live_bits := bucket.live_bits & bits)
            for entry in bucket.entries
            if (common_bits := entry.key_group_bits & live_bits)
        ]

    def _prune_entries(self) -> list[SegmentRef]:
        """Remove the fully superseded entries, and return the segments of the others."""
        segments: list[SegmentRef] = []
        for bucket in chain.from_iterable(map(self._iterate_buckets, self._buckets)):
            bucket.entries, bucket.is_pruned = bucket.select_entries(bucket.live_bits), True
            segments += [entry.segment for entry in bucket.entries]
        self.entry_count = self._pruned_entry_count = len(segments)
        return segments


def _remove_superseded(buckets: dict[int, list[_Bucket]], added: dict[int, _Bucket], epoch: int) -> None:
    """Supersede the segments whose range of epochs is a proper subset of that of an added one, which ends at epoch."""
    superseded_bits = 0
    earliest = min(added)
    for since_epoch in sorted(added.keys() | [since_epoch for since_epoch in buckets if since_epoch >= earliest]):
        longer_bits = superseded_bits
        if since_epoch in added:
            superseded_bits |= added[since_epoch].live_bits
            added[since_epoch].supersede_key_groups(longer_bits)
        if since_epoch in buckets:
            for bucket in buckets[since_epoch]:
                if bucket.epoch <= epoch:
                    bucket.supersede_key_groups(superseded_bits if bucket.epoch < epoch else longer_bits)
            buckets[since_epoch] = [bucket for bucket in buckets[since_epoch] if bucket.live_bits]
            if not buckets[since_epoch]:
                del buckets[since_epoch]


@lru_cache(_CACHED_KEY_GROUP_LIST_COUNT)
def _pack_key_groups(encoded: bytes) -> int:
    key_groups = np.frombuffer(encoded, "<u2")
    if len(key_groups) <= _MAX_SHIFTED_KEY_GROUP_COUNT:
        return sum([1 << int(key_group) for key_group in set(key_groups.tolist())])
    mask = np.zeros(int(key_groups.max()) + 1, bool)
    mask[key_groups] = True
    return _pack_mask(mask)


def _pack_mask(mask: KeyGroupMask) -> int:
    return int.from_bytes(np.packbits(mask, bitorder="little").tobytes(), "little")


def _unpack_mask(bits: int, key_group_count: int) -> KeyGroupMask:
    packed = np.frombuffer(bits.to_bytes((key_group_count + 7) // 8, "little"), np.uint8)
    return np.unpackbits(packed, count=key_group_count, bitorder="little").view(np.bool_)
