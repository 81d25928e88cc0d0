"""Selects the rows and values that a checkpoint or a handover encodes as segments."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from streamscale.engine.state.compaction import Compaction
from streamscale.engine.state.layout import LIVE, OFFSET_MASK, Rows
from streamscale.engine.state.segments import SegmentDraft
from streamscale.engine.state.table import RowTable
from streamscale.engine.state.undo import ChangedRows
from streamscale.engine.state.value_files import split_by_size
from streamscale.graph.assignment import KeyGroupMask

SEGMENT_BYTES = 16 << 20

Epochs = NDArray[np.int64]  # by key group


class Export(NamedTuple):
    """What to encode. The segments list all of key_groups, those without rows included."""

    since_epoch: int
    epoch: int
    key_groups: KeyGroupMask
    rows: Rows
    row_key_groups: NDArray[np.uint16]
    # For each key group, the epoch up to which the reader already has the values.
    known_epochs: Epochs


def copy_rows(table: RowTable, export: Export) -> Iterator[SegmentDraft]:
    """Yield drafts of about SEGMENT_BYTES. The exported rows must not change until the last one."""
    order = export.row_key_groups.argsort(kind="stable")
    max_row_count = max(1, SEGMENT_BYTES // table.layout.dtype.itemsize)
    first_key_group = 0
    for start in range(0, max(1, len(order)), max_row_count):
        records = table.get_records(export.rows.take(order[start : start + max_row_count]))
        row_key_groups = export.row_key_groups.take(order[start : start + max_row_count])
        known_epochs = export.known_epochs.take(row_key_groups)
        is_included, value_sizes = {}, np.zeros(len(records), np.int64)
        for name in table.layout.value_fields:
            references = records[name]
            # A new row's empty values have epoch 0, but replace those that its key had before a deletion.
            is_included[name] = (references["epoch"] > known_epochs) | (references["length"] == 0)
            if np.count_nonzero(is_included[name]):
                value_sizes += references["length"] * (is_included[name] & (references["location"] > OFFSET_MASK))
        for part in split_by_size(value_sizes + records.itemsize, SEGMENT_BYTES) or [slice(0, 0)]:
            is_last = start + part.stop == len(order)
            stop = len(export.key_groups) if is_last else int(row_key_groups[part.stop - 1]) + 1
            key_groups = first_key_group + export.key_groups[first_key_group:stop].nonzero()[0]
            masks, value_bytes = {name: mask[part] for name, mask in is_included.items()}, int(value_sizes[part].sum())
            yield SegmentDraft(export.since_epoch, export.epoch, key_groups, records[part], masks, value_bytes)
            if not is_last:
                first_key_group = min(stop, int(export.row_key_groups[order[start + part.stop]]))


def build_delta_export(changes: ChangedRows, key_groups: KeyGroupMask, since_epoch: int, epoch: int) -> Export | None:
    """Return the export of those changed rows that are in key_groups, or None if there are none."""
    rows, row_key_groups = changes
    if not key_groups.all():
        is_exported = key_groups.take(row_key_groups)
        rows, row_key_groups = rows.compress(is_exported), row_key_groups.compress(is_exported)
    if not len(rows):
        return None
    changed = np.bincount(row_key_groups, minlength=len(key_groups)) > 0
    return Export(since_epoch, epoch, changed, rows, row_key_groups, np.full(len(changed), since_epoch))


def plan_handover_exports(
    table: RowTable, moved: KeyGroupMask, since_epoch: int, epoch: int, purged_epochs: Epochs
) -> list[Export]:
    # A key group without all tombstones after since_epoch is sent whole. Its chunk carries the epoch of
    # the stored base, from which the receiver's compaction continues.
    is_whole = moved & ((purged_epochs > since_epoch) | (since_epoch == 0))
    parts = [(since_epoch, epoch, moved & ~is_whole)]
    parts += [(0, base, is_whole & (purged_epochs == base)) for base in set(purged_epochs[is_whole].tolist())]
    exports = []
    for since, until, mask in parts:
        if mask.any():
            rows = table.select_rows(mask, since)
            exports.append(
                Export(since, until, mask, rows, table.read_field("key_group", rows), np.full(len(mask), since))
            )
    return exports


def build_compaction_export(table: RowTable, epoch: int, compaction: Compaction, base_epochs: Epochs) -> Export:
    since_epoch, key_groups = compaction
    rows = table.select_rows(key_groups, since_epoch)
    if since_epoch == 0:
        known_epochs = np.zeros(len(key_groups), np.int64)
        is_exported = table.read_field("status", rows) == LIVE
    else:
        known_epochs = np.maximum(base_epochs, since_epoch)
        is_exported = table.read_field("epoch", rows) > known_epochs[table.read_field("key_group", rows)]
    rows = rows.compress(is_exported)
    return Export(since_epoch, epoch, key_groups, rows, table.read_field("key_group", rows), known_epochs)
