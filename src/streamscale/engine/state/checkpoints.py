"""Encodes a store's checkpoints. A large compaction is uploaded in the background, and a later one commits it."""

from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future
from typing import NamedTuple

import numpy as np

from streamscale.checkpoint.references import ObjectRange, SegmentInfo, SegmentRef
from streamscale.engine.state.background import BackgroundIo
from streamscale.engine.state.compaction import CompactionPlanner
from streamscale.engine.state.exports import Epochs, build_compaction_export, build_delta_export, copy_rows
from streamscale.engine.state.lent_values import LenderError
from streamscale.engine.state.segments import SegmentDraft, ValueReader, encode_segment
from streamscale.engine.state.table import RowTable
from streamscale.engine.state.undo import ChangedRows
from streamscale.graph.assignment import KeyGroupMask

# A smaller compaction replaces its checkpoint's delta. It delays the commit by milliseconds, and saves a request.
MAX_INLINE_COMPACTION_BYTES = 512 << 10
_INITIAL_UPLOAD_EPOCH_COUNT = 64

# Blocks until a segment is stored. The segment may be committed by any checkpoint up to the given epoch.
Upload = Callable[[int, bytes], ObjectRange]
# The content of a segment to upload, or the location of one that is stored.
WrittenSegment = tuple[SegmentInfo, bytes | ObjectRange]


class _BackgroundCompaction(NamedTuple):
    key_groups: KeyGroupMask
    # Garbage collection may delete the segments once the job has committed this epoch without them.
    last_epoch: int
    segments: Future[list[SegmentRef]]


class CheckpointWriter:
    """One for each restore."""

    def __init__(self, operator: str, table: RowTable, background: BackgroundIo) -> None:
        self.planner = CompactionPlanner(operator, table)
        # Each segment with the epoch of the checkpoint that lists it.
        self.uncommitted_segments: list[tuple[int, SegmentRef]] = []
        self._operator = operator
        self._table = table
        self._background = background
        self._compaction: _BackgroundCompaction | None = None
        self._upload_epoch_count = _INITIAL_UPLOAD_EPOCH_COUNT

    def write_checkpoint(
        self,
        since_epoch: int,
        epoch: int,
        changes: ChangedRows,
        owned: KeyGroupMask,
        allow_new_bases: bool,
        upload: Upload,
        min_since_epochs: Epochs,
        may_compact: bool,
    ) -> Iterator[WrittenSegment]:
        """Yield the segments of the checkpoint at epoch. min_since_epochs limits the compaction of each key group."""
        delta_key_groups = np.ones_like(owned)
        if self._compaction is not None:
            yield from self._finish_compaction(self._compaction, epoch)
        may_compact = may_compact and self._compaction is None and len(changes.rows) > 0
        unrestricted = owned & (min_since_epochs == 0)
        if may_compact and (
            compaction := self.planner.plan_compaction(unrestricted, len(changes.rows), allow_new_bases)
        ):
            restricted = owned & ~unrestricted & (min_since_epochs <= compaction.since_epoch)
            compaction = compaction._replace(key_groups=compaction.key_groups | restricted)
            export = build_compaction_export(self._table, epoch, compaction, self.planner.base_epochs)
            drafts = list(copy_rows(self._table, export))
            size_bytes = len(export.rows) * self.planner.row_bytes + sum(draft.value_bytes for draft in drafts)
            if size_bytes > MAX_INLINE_COMPACTION_BYTES:
                last_epoch, readers = epoch + self._upload_epoch_count, self._table.create_value_readers()
                segments = self._background.submit_upload(
                    lambda: self._upload_drafts(drafts, readers, last_epoch, upload)
                )
                self._compaction = _BackgroundCompaction(compaction.key_groups, last_epoch, segments)
            else:
                delta_key_groups = ~compaction.key_groups
                yield from self._encode_drafts(iter(drafts), epoch, is_delta=False)
        if len(changes.rows) and (delta := build_delta_export(changes, delta_key_groups, since_epoch, epoch)):
            yield from self._encode_drafts(copy_rows(self._table, delta), epoch, is_delta=True)

    def get_pending_epochs(self) -> Epochs:
        """Return, by key group, the last checkpoint that may list a compaction which is being uploaded, or 0."""
        if self._compaction is None:
            return np.zeros(self._table.layout.key_group_count, np.int64)
        return self._compaction.key_groups * self._compaction.last_epoch

    def release_key_groups(self, key_groups: KeyGroupMask) -> None:
        """Abandon a compaction of key groups that are handed over: only their owner may add segments."""
        if self._compaction is not None and (self._compaction.key_groups & key_groups).any():
            self._compaction = None

    def _encode_drafts(self, drafts: Iterator[SegmentDraft], epoch: int, is_delta: bool) -> Iterator[WrittenSegment]:
        segments, readers = [], self._table.create_value_readers()
        for draft in drafts:
            info, content = encode_segment(self._operator, self._table.layout, draft, readers)
            if is_delta:
                self.planner.record_delta_size(info.row_count, len(content) - draft.value_bytes, draft.value_bytes)
            segments.append(create_local_reference(info, content))
            yield info, content
        self._record_segments(segments, epoch)

    def _upload_drafts(
        self, drafts: list[SegmentDraft], readers: Mapping[str, ValueReader], last_epoch: int, upload: Upload
    ) -> list[SegmentRef]:
        """Runs on a background thread."""
        encoded = (encode_segment(self._operator, self._table.layout, draft, readers) for draft in drafts)
        return [SegmentRef(info, upload(last_epoch, content)) for info, content in encoded]

    def _finish_compaction(self, compaction: _BackgroundCompaction, epoch: int) -> list[WrittenSegment]:
        if not compaction.segments.done():
            return []
        self._compaction = None
        if isinstance(compaction.segments.exception(), LenderError):
            return []  # The loan of a key group whose values it needed may have ended.
        segments = compaction.segments.result()
        if epoch > compaction.last_epoch:
            self._upload_epoch_count *= 2
            return []
        self._record_segments(segments, epoch)
        return [(segment.info, segment.location) for segment in segments]

    def _record_segments(self, segments: list[SegmentRef], epoch: int) -> None:
        self.planner.record_written(segments, epoch)
        self.uncommitted_segments += [(epoch, segment) for segment in segments]


def create_local_reference(info: SegmentInfo, content: bytes) -> SegmentRef:
    """Describe a segment whose path is not known here. Only its info and length are used."""
    return SegmentRef(info, ObjectRange("", 0, len(content)))
