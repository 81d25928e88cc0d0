"""Decides which key groups each checkpoint rewrites, so that their segment chains stay short. No I/O.

Compaction never reads segments. It exports from the table everything that changed after an earlier epoch,
which supersedes the segments written since then. A merge covers only recent deltas. A rewrite covers a key
group's whole chain, and is paced by the store's own delta rate. See journal/store-bandwidth.md and segment-chain.md.
"""

from collections import deque
from collections.abc import Sequence
from random import Random
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from streamscale.checkpoint.catalog import SegmentCatalog
from streamscale.checkpoint.references import ObjectRange, SegmentInfo, SegmentRef
from streamscale.engine.state.table import RowTable
from streamscale.graph.assignment import KeyGroupMask

# A compaction covers at most this many bytes or this many deltas' bytes, but at least one key group.
MIN_BUDGET_BYTES = 4 << 20
_BUDGET_DELTA_COUNT = 3
# On average, rewrites add this fraction of the deltas' bytes, or the store's share of the operator's minimum.
# The rate grows with the factor by which a restore exceeds its limits, up to _MAX_RATE_FACTOR.
REWRITE_RATIO = 0.5
MIN_OPERATOR_REWRITE_BYTES = 1 << 20
_MAX_RATE_FACTOR = 3.0
# Limits on what a restore reads, as multiples of the live state, with allowances for tiny state.
MAX_BYTES_RATIO = 2.0
MAX_ROWS_RATIO = 4.0
SLACK_BYTES = 16 << 10
SLACK_ROW_COUNT = 1024
# A merge covers this many deltas on average over the workers, or fewer if no more fit in MIN_BUDGET_BYTES.
MERGE_COUNT = 10
_MIN_FULL_MERGE_COUNT = 8
# Limits of a merge beyond MIN_BUDGET_BYTES. Above this fraction of the live state, new bases keep the chain short.
_MAX_MERGE_FRACTION = 0.125
_MAX_MERGE_BYTES = 64 << 20

# A segment since epoch 1 supersedes every segment except the base, whose since_epoch is 0.
_SINCE_BASE = 1
_INDEX_BYTES_PER_KEY_GROUP = 18


class Compaction(NamedTuple):
    since_epoch: int
    key_groups: KeyGroupMask


class _Rewrite(NamedTuple):
    compaction: Compaction
    size_bytes: float


class _RestoreCost(NamedTuple):
    """What a restore of the owned key groups would read."""

    live_sizes: NDArray[np.int64]  # by key group
    bytes_factor: float  # the bytes as a multiple of their limit
    rows_factor: float
    segments_factor: float
    delta_bytes: float  # in all segments but the bases
    deltas: list[tuple[int, float]]  # the since_epoch and bytes of each mergeable segment, newest first
    is_fragmented: bool


class CompactionPlanner:
    def __init__(self, operator: str, table: RowTable) -> None:
        key_group_count = table.layout.key_group_count
        # For each key group: the epoch of its latest base, and the epoch up to which it lacks tombstones.
        self.base_epochs = np.zeros(key_group_count, np.int64)
        self.purged_epochs = np.zeros(key_group_count, np.int64)
        # The stored size of a row, and that of its changed values, in the latest delta.
        self.row_bytes = float(table.layout.dtype.itemsize)
        self._delta_value_bytes = 0.0
        self._operator = operator
        self._table = table
        self._cumulative_epochs = np.zeros(key_group_count, np.int64)
        self._is_restoring = True  # until the restore that created this planner has downloaded all values
        # After a rescale or a rollback, all workers of a wide job are due to compact at once. Each starts a rewrite
        # once it has saved this fraction of its bytes, and owes the rest, so that their total rate is even.
        self._phase = Random().random()
        self._credit_bytes = 0.0
        self._skips_checkpoint = False  # the one after a handover commits the rescale, so it must be short
        self._catalog = SegmentCatalog()
        self._inherited: list[SegmentRef] = []
        # Each handover chunk, with the key groups for which its sender's deltas are not yet superseded.
        self._handovers: list[tuple[SegmentRef, KeyGroupMask]] = []
        # The epoch of the checkpoint that lists each base, the base's own epoch, and its key groups.
        self._unpurged_bases: deque[tuple[int, int, NDArray[np.uint16]]] = deque()

    def record_delta_size(self, row_count: int, row_bytes: int, value_bytes: int) -> None:
        self.row_bytes = min(row_bytes / row_count, self._table.layout.dtype.itemsize)
        self._delta_value_bytes = value_bytes / row_count

    def record_written(self, segments: Sequence[SegmentRef], checkpoint_epoch: int) -> None:
        self._catalog.add_segments(segments)
        for segment in segments:
            key_groups = segment.info.get_key_groups()
            self._update_epochs(segment, key_groups)
            if segment.info.since_epoch == 0:
                self._unpurged_bases.append((checkpoint_epoch, segment.info.epoch, key_groups))
            for chunk, pending in self._handovers:
                if segment.info.since_epoch <= max(chunk.info.since_epoch, _SINCE_BASE):
                    pending[key_groups] = False

    def record_loaded(self, segments: Sequence[tuple[SegmentRef, KeyGroupMask]]) -> None:
        for segment, key_groups in segments:
            self._inherited.append(segment)
            self._update_epochs(segment, key_groups)
            if segment.info.since_epoch == 0:
                self.purged_epochs[key_groups] = segment.info.epoch

    def record_handover(self, chunks: Sequence[tuple[SegmentRef, KeyGroupMask]]) -> None:
        """Schedule a rewrite of each chunk. The sender's deltas are not in _catalog, so no other limit covers them."""
        self._handovers += [(chunk, key_groups.copy()) for chunk, key_groups in chunks]
        self._skips_checkpoint = True

    def record_return(self, chunk: SegmentRef, key_groups: KeyGroupMask) -> None:
        """Like record_handover. Returns are frequent, so they share one rewrite, which delays no checkpoint."""
        self._handovers.append((chunk, key_groups.copy()))

    def record_kept_loan(self, key_groups: KeyGroupMask) -> None:
        """Like record_handover of whole key groups. _catalog lacks the segments from before their loan."""
        table, chunks = self._table, []
        for base_epoch in np.unique(self.base_epochs[key_groups]).tolist():
            mask = key_groups & (self.base_epochs == base_epoch)
            listed, row_count = np.flatnonzero(mask).astype("<u2"), int(table.key_group_row_counts[mask].sum())
            info = SegmentInfo(self._operator, 0, base_epoch, listed.tobytes(), row_count)
            chunks.append((SegmentRef(info, ObjectRange("", 0, int(table.key_group_bytes[mask].sum()))), mask))
        self._inherited += [chunk for chunk, _ in chunks]
        self.record_handover(chunks)

    def set_chain_epochs(self, key_groups: KeyGroupMask, base_epochs: ArrayLike, purged_epochs: ArrayLike) -> None:
        """Adopt what the previous holder of key_groups knew. Bases that were written here before no longer count."""
        self.retain_key_groups(~key_groups)
        self.base_epochs[key_groups], self.purged_epochs[key_groups] = base_epochs, purged_epochs

    def retain_key_groups(self, key_groups: KeyGroupMask) -> None:
        """Forget all other key groups."""
        for epochs in (self.base_epochs, self.purged_epochs, self._cumulative_epochs):
            epochs[~key_groups] = 0
        for _, pending in self._handovers:
            pending &= key_groups
        self._unpurged_bases = deque(
            (checkpoint_epoch, epoch, listed[key_groups[listed]])
            for checkpoint_epoch, epoch, listed in self._unpurged_bases
        )

    def advance_purged_epochs(self, committed_epoch: int) -> bool:
        """Raise purged_epochs to the bases that have committed, and return whether there were any."""
        has_advanced = False
        while self._unpurged_bases and self._unpurged_bases[0][0] <= committed_epoch:
            _, epoch, key_groups = self._unpurged_bases.popleft()
            self.purged_epochs[key_groups], has_advanced = epoch, True
        return has_advanced

    def plan_compaction(self, owned: KeyGroupMask, delta_row_count: int, allow_new_bases: bool) -> Compaction | None:
        self._is_restoring = self._is_restoring and self._table.count_remote_bytes() > 0
        if self._is_restoring:
            # Superseding a segment lets garbage collection delete it, but lazy restore still reads from it.
            return None
        if self._skips_checkpoint:
            self._skips_checkpoint = False
            return None
        if (cost := self._estimate_restore_cost(owned)) is None:
            return None
        delta_bytes = round(delta_row_count * (self.row_bytes + self._delta_value_bytes))
        owned_fraction = int(np.count_nonzero(owned)) / len(owned)
        rate_bytes = max(REWRITE_RATIO * delta_bytes, MIN_OPERATOR_REWRITE_BYTES * owned_fraction)
        rate_bytes *= min(_MAX_RATE_FACTOR, max(1.0, cost.bytes_factor, cost.rows_factor, cost.segments_factor))
        self._credit_bytes += rate_bytes
        if (rewrite := self._select_rewrite(owned, cost, delta_bytes, allow_new_bases)) is None:
            self._credit_bytes = min(0.0, self._credit_bytes)
            if (1 - cost.rows_factor) * self._get_max_row_count() < MERGE_COUNT * delta_row_count and (
                self._table.row_count * self.row_bytes <= MIN_BUDGET_BYTES
            ):
                return None  # a cumulative delta would soon supersede a merged one
        elif (missing_bytes := self._phase * rewrite.size_bytes - self._credit_bytes) <= 0:
            self._credit_bytes = min(0.0, self._credit_bytes - rewrite.size_bytes)
            return rewrite.compaction
        elif missing_bytes < MERGE_COUNT * rate_bytes and not cost.live_sizes[~rewrite.compaction.key_groups].any():
            return None  # the rewrite would soon supersede a merged delta
        since_epoch = _find_merge_epoch(cost.deltas, delta_bytes, MERGE_COUNT * (0.5 + self._phase))
        if since_epoch is None:
            since_epoch = _find_large_merge_epoch(cost.deltas, int(cost.live_sizes.sum()), self._phase)
        return None if since_epoch is None else Compaction(since_epoch, cost.live_sizes > 0)

    def _get_max_row_count(self) -> float:
        return MAX_ROWS_RATIO * self._table.row_count + SLACK_ROW_COUNT

    def _estimate_restore_cost(self, owned: KeyGroupMask) -> _RestoreCost | None:
        """Return None if owned has no segments."""
        if self._inherited:
            segments = [*self._catalog.select_segments(self._operator, owned), *self._inherited]
            self._catalog, self._inherited = SegmentCatalog(dict.fromkeys(segments)), []
        live_segments, stored_key_groups = self._catalog.select_live_fractions(self._operator, owned)
        if not live_segments:
            return None
        stored_bytes = row_count = delta_bytes = 0.0
        deltas = []
        for segment, fraction in live_segments:
            size_bytes = fraction * segment.location.length
            stored_bytes += size_bytes
            row_count += fraction * segment.info.row_count
            delta_bytes += size_bytes * (segment.info.since_epoch > 0)
            if segment.info.since_epoch > _SINCE_BASE:
                deltas.append((segment.info.since_epoch, size_bytes))
        table = self._table
        saved_bytes = table.live_row_count * (table.layout.dtype.itemsize - self.row_bytes)
        stored_fraction = 1 - saved_bytes / max(1, int(table.key_group_bytes.sum()))
        sizes = np.ceil(table.key_group_bytes * owned * stored_fraction).astype(np.int64)
        sizes += _INDEX_BYTES_PER_KEY_GROUP * stored_key_groups
        live_bytes = int(sizes.sum())
        bytes_factor = stored_bytes / (MAX_BYTES_RATIO * live_bytes + SLACK_BYTES)
        rows_factor = row_count / self._get_max_row_count()
        deltas.sort(reverse=True)
        max_segment_count = MERGE_COUNT + 4 * live_bytes / MIN_BUDGET_BYTES
        # Each former owner of a key group leaves a base and a cumulative delta, which no merged delta supersedes.
        is_fragmented = len(live_segments) - len(deltas) > max_segment_count
        segments_factor = len(live_segments) / max_segment_count
        return _RestoreCost(sizes, bytes_factor, rows_factor, segments_factor, delta_bytes, deltas, is_fragmented)

    def _select_rewrite(
        self, owned: KeyGroupMask, cost: _RestoreCost, delta_bytes: int, allow_new_bases: bool
    ) -> _Rewrite | None:
        budget_bytes = max(MIN_BUDGET_BYTES, _BUDGET_DELTA_COUNT * delta_bytes)
        # Frequent moves must not take the credit that new bases need. Those cover the moved key groups in turn.
        needs_bases = allow_new_bases and cost.bytes_factor > 1
        if self._handovers and not needs_bases and (rewrite := self._select_handovers(owned, budget_bytes)):
            return rewrite
        table, sizes, live_bytes = self._table, cost.live_sizes, int(cost.live_sizes.sum())
        has_many_tombstones = table.row_count > 2 * table.live_row_count + SLACK_ROW_COUNT and not self._unpurged_bases
        # Back-to-back rescales fragment a small store faster than it could write bases between them.
        allow_new_bases = allow_new_bases or (cost.is_fragmented and live_bytes <= MIN_BUDGET_BYTES)
        if allow_new_bases and (cost.bytes_factor > 1 or has_many_tombstones or cost.is_fragmented):
            selected = _select_oldest(self.base_epochs, sizes, budget_bytes)
            return _Rewrite(Compaction(0, selected), int(sizes[selected].sum()))
        if cost.rows_factor > 1:
            # Counter updates beside large values: rewrite the changed rows, and keep the values in the base.
            value_fraction = self._delta_value_bytes / (self.row_bytes + self._delta_value_bytes)
            changed_bytes = table.row_count * self.row_bytes + value_fraction * (cost.delta_bytes + delta_bytes)
            changed_fraction = min(1.0, max(1.0, changed_bytes) / live_bytes)
            selected = _select_oldest(self._cumulative_epochs, sizes, budget_bytes / changed_fraction)
            return _Rewrite(Compaction(_SINCE_BASE, selected), changed_fraction * int(sizes[selected].sum()))
        return None

    def _select_handovers(self, owned: KeyGroupMask, budget_bytes: int) -> _Rewrite | None:
        self._handovers = [(chunk, pending) for chunk, pending in self._handovers if pending.any()]
        # The others were prefetched for a rescale that has not switched yet.
        handovers = [(chunk, mask) for chunk, pending in self._handovers if (mask := pending & owned).any()]
        if not handovers:
            return None
        handovers.sort(key=lambda handover: handover[0].info.since_epoch)
        since_epoch, key_groups, size_bytes = handovers[0][0].info.since_epoch, np.zeros_like(owned), 0
        for chunk, pending in handovers:
            # A rewrite covers the chunks that began later too, if that at most doubles the epochs that it spans.
            is_similar = 2 * chunk.info.since_epoch <= since_epoch + chunk.info.epoch
            if (chunk.info.since_epoch == since_epoch or is_similar) and size_bytes < budget_bytes:
                key_groups |= pending
                # A whole key group's chunk also has the values of its base, which are not rewritten.
                row_bytes = self.row_bytes + self._delta_value_bytes
                size_bytes += min(chunk.location.length, round(chunk.info.row_count * row_bytes))
        return _Rewrite(Compaction(max(since_epoch, _SINCE_BASE), key_groups), size_bytes)

    def _update_epochs(self, segment: SegmentRef, key_groups: KeyGroupMask | NDArray[np.uint16]) -> None:
        if segment.info.since_epoch == 0:
            self.base_epochs[key_groups] = segment.info.epoch
        if segment.info.since_epoch <= _SINCE_BASE:
            self._cumulative_epochs[key_groups] = segment.info.epoch


def _select_oldest(epochs: NDArray[np.int64], sizes: NDArray[np.int64], budget_bytes: float) -> KeyGroupMask:
    candidates = np.flatnonzero(sizes)
    candidates = candidates[np.argsort(epochs[candidates], kind="stable")]
    selected = np.zeros(len(sizes), bool)
    selected[candidates[: max(1, int(np.count_nonzero(np.cumsum(sizes[candidates]) <= budget_bytes)))]] = True
    return selected


def _find_merge_epoch(deltas: Sequence[tuple[int, float]], delta_bytes: float, min_count: float) -> int | None:
    """Return the since_epoch of the longest run of small deltas, newest first, in which none dominates.

    A byte is rewritten only into a segment four times as large, so the write amplification is logarithmic.
    """
    merge_epoch = None
    total_bytes = largest_bytes = delta_bytes
    for segment_count, (since_epoch, size_bytes) in enumerate(deltas, start=2):
        total_bytes, largest_bytes = total_bytes + size_bytes, max(largest_bytes, size_bytes)
        if total_bytes > MIN_BUDGET_BYTES:
            break
        is_full = segment_count >= _MIN_FULL_MERGE_COUNT and total_bytes + largest_bytes > MIN_BUDGET_BYTES
        if (segment_count >= min_count or is_full) and 4 * largest_bytes <= total_bytes:
            merge_epoch = since_epoch
    return merge_epoch


def _find_large_merge_epoch(deltas: Sequence[tuple[int, float]], live_bytes: int, phase: float) -> int | None:
    """Like _find_merge_epoch, for deltas that are too large for it but small relative to live_bytes.

    New bases are due after n deltas that total live_bytes. Merging k at a time uploads each once more, and leaves
    k + n / k segments, which is least if k * k is about n.
    """
    max_bytes = min(_MAX_MERGE_FRACTION * live_bytes, _MAX_MERGE_BYTES)
    merge_epoch = None
    total_bytes = largest_bytes = 0.0
    for segment_count, (since_epoch, size_bytes) in enumerate(deltas, start=1):
        total_bytes, largest_bytes = total_bytes + size_bytes, max(largest_bytes, size_bytes)
        if total_bytes > max_bytes:
            break
        min_bytes = (1 + phase) / 4 * min(live_bytes / segment_count, max_bytes)
        if total_bytes >= max(min_bytes, MIN_BUDGET_BYTES, MERGE_COUNT * largest_bytes):
            merge_epoch = since_epoch
    return merge_epoch
