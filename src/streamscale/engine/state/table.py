"""The rows of one operator on one worker, with their index, values and size accounting."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from streamscale.engine.state.arrays import RecordArray, SpillingArray
from streamscale.engine.state.background import BackgroundIo
from streamscale.engine.state.disk_quota import DiskQuota
from streamscale.engine.state.due_index import BLOCK_ROW_COUNT, DueIndex
from streamscale.engine.state.index import HashIndex
from streamscale.engine.state.layout import LIVE, TOMBSTONE, Records, RowLayout, Rows, view_opaque
from streamscale.engine.state.segments import ValueReader
from streamscale.engine.state.values import ValueLog
from streamscale.engine.state.warm_copies import WarmCopies
from streamscale.graph.assignment import KeyGroupMask
from streamscale.graph.key_groups import Hashes, get_key_groups


class RowTable:
    """Rows are stored whole, so a key costs one cache miss and a snapshot of some rows is one gather."""

    def __init__(self, layout: RowLayout, directory: Path, background: BackgroundIo, quota: DiskQuota) -> None:
        self.layout = layout
        self.key_group_bytes = np.zeros(layout.key_group_count, np.int64)
        self.row_count = 0  # live rows and tombstones
        self.key_group_row_counts = np.zeros(layout.key_group_count, np.int64)
        self.live_row_count = 0
        self._records = RecordArray(layout.dtype, BLOCK_ROW_COUNT, directory / "rows")
        # A selection scans these instead of the rows: each row's key group plus 1, or 0 if it is free, and an epoch
        # of the checkpoint interval in which it last changed.
        self._row_labels = SpillingArray(np.uint16, BLOCK_ROW_COUNT, directory / "key-groups")
        self._row_epochs = SpillingArray(np.uint32, BLOCK_ROW_COUNT, directory / "epochs")
        self.index = HashIndex(self._records, directory)
        self.warm_copies = WarmCopies(layout, directory, background, quota)
        self.value_logs = {
            name: ValueLog(self._records, name, directory / f"values-{index}", background, quota, self.warm_copies)
            for index, name in enumerate(layout.value_fields)
        }
        # The identity of a free row matches no key. Zeros would: an integer key can hash to (0, 0).
        self._free_record = np.zeros(1, layout.dtype)
        self._free_record["tag"] = 1
        self._records.put(np.zeros(1, np.int64), self._free_record)
        self._end_row = 1
        self._free_rows: list[Rows] = []
        self._due_indexes: dict[str, DueIndex] = {}  # by field

    def find_rows(self, hashes: Hashes, tags: Hashes) -> Rows:
        """Return the row of each identity, or NO_ROW. Accesses to exactly these rows are then sequential."""
        rows, records = self.index.find_rows(hashes, tags)
        self._records.cache_elements(rows, records)
        return rows

    def cache_rows(self, rows: Rows) -> None:
        self._records.cache_elements(rows, self.get_records(rows))

    def read_field(self, name: str, rows: Rows) -> NDArray[Any]:
        return self._records.read_field(name, rows)

    def get_records(self, rows: Rows) -> Records:
        return self._records.take(rows)

    def reserve_rows(self, added_count: int) -> None:
        """Grow the index and the row array at once, which is cheaper than in steps."""
        self.index.reserve_slots(added_count, self.row_count)
        if 1 + self.row_count + added_count > len(self._records):
            self._grow_records(1 + self.row_count + added_count)

    def allocate_rows(self, hashes: Hashes, tags: Hashes) -> Rows:
        """Return an indexed row for each identity. The caller must fill them with replace_records."""
        self.reserve_rows(len(hashes))
        end_row = max(self._end_row, 1 + self.row_count + len(hashes))
        parts: list[Rows] = [np.arange(self._end_row, end_row)]
        reused_count = len(hashes) - len(parts[0])
        while reused_count:
            free_rows = self._free_rows.pop()
            parts.append(free_rows[:reused_count])
            if len(free_rows) > reused_count:
                self._free_rows.append(free_rows[reused_count:])
            reused_count -= len(parts[-1])
        rows = np.concatenate(parts)
        self._end_row = end_row
        self.row_count += len(rows)
        key_groups = get_key_groups(hashes, self.layout.key_group_count)
        np.add.at(self.key_group_row_counts, key_groups, 1)
        self._row_labels.put(rows, (key_groups + 1).astype(np.uint16))
        self.index.insert_rows(rows, hashes, tags)
        return rows

    def insert_records(self, records: Records) -> Rows:
        """Add rows whose identities the table lacks."""
        rows = self.allocate_rows(records["hash"].copy(), records["tag"])
        self.replace_records(rows, records, np.zeros(len(records), records.dtype))
        return rows

    def free_rows(self, rows: Rows) -> None:
        if len(rows):
            self.replace_records(rows, self._free_record.repeat(len(rows)))
            np.subtract.at(self.key_group_row_counts, self._row_labels.take(rows).astype(np.int64) - 1, 1)
            self._row_labels.put(rows, np.zeros(len(rows), np.uint16))
            self._free_rows.append(rows.copy())
            self.row_count -= len(rows)

    def replace_records(self, rows: Rows, records: Records, previous: Records | None = None) -> None:
        """Pass the present content of rows as previous, if it is known."""
        previous = self.get_records(rows) if previous is None else previous
        was_live, is_live = previous["status"] == LIVE, records["status"] == LIVE
        self.live_row_count += int(np.count_nonzero(is_live)) - int(np.count_nonzero(was_live))
        size_changes = is_live * self.layout.compute_sizes(records) - was_live * self.layout.compute_sizes(previous)
        if size_changes.any():
            key_groups = np.where(is_live, records["key_group"], previous["key_group"])
            np.add.at(self.key_group_bytes, key_groups.astype(np.int64), size_changes)
        for name, value_log in self.value_logs.items():
            value_log.update_references(rows, previous[name], records[name])
        self._records.put(rows, records)
        self._row_epochs.put(rows, records["epoch"])
        for due_index in self._due_indexes.values():
            due_index.record_change(rows, previous, records)

    def reset_rows(self, rows: Rows, hashes: Hashes, tags: Hashes, epoch: int, status: int) -> None:
        """Set the identity and status of rows, with zeros and empty values in all columns."""
        records = np.zeros(len(rows), self.layout.dtype)
        records["hash"], records["tag"], records["epoch"], records["status"] = hashes, tags, epoch, status
        records["key_group"] = get_key_groups(hashes, self.layout.key_group_count)
        self.replace_records(rows, records)

    def replace_references(self, name: str, rows: Rows, references: Records) -> None:
        """Set a value field of live rows."""
        records = self.get_records(rows)
        size_changes = references["length"].astype(np.int64) - records[name]["length"]
        np.add.at(self.key_group_bytes, records["key_group"].astype(np.int64), size_changes)
        self.value_logs[name].update_references(rows, records[name], references)
        view_opaque(records[name])[:] = view_opaque(references)
        self._records.put(rows, records)

    def write_field(self, name: str, rows: Rows, values: Any) -> None:
        previous = self.get_records(rows) if name in self._due_indexes else None
        self._records.write_field(name, rows, values)
        if previous is not None:
            self._due_indexes[name].record_change(rows, previous, self.get_records(rows))

    def record_change_epoch(self, rows: Rows, epoch: int) -> None:
        """Call it for rows whose epoch field is set for the first time after a checkpoint."""
        self._row_epochs.put(rows, np.full(len(rows), epoch, np.uint32))

    def select_rows(self, key_groups: KeyGroupMask, after_epoch: int = 0) -> Rows:
        """Return the live rows and tombstones of key_groups that changed after the checkpoint at after_epoch."""
        (selected_labels,) = np.append(False, key_groups & (self.key_group_row_counts > 0)).nonzero()
        if not len(selected_labels):
            return selected_labels
        first_label, last_label = int(selected_labels[0]), int(selected_labels[-1])
        is_selected, parts = key_groups[first_label - 1 : last_label], []
        chunks = (array.scan_chunks(self._end_row) for array in (self._row_labels, self._row_epochs))
        for (start, labels), (_, epochs) in zip(*chunks, strict=True):
            # A lower label wraps around. The comparison is several times faster than a lookup for each row.
            distances = labels - first_label
            is_in_range = distances < len(is_selected)
            (indexes,) = (is_in_range & (epochs > after_epoch) if after_epoch else is_in_range).nonzero()
            parts.append(start + indexes.compress(is_selected.take(distances.take(indexes))))
        return np.concatenate(parts)

    def create_value_readers(self) -> dict[str, ValueReader]:
        """Return, by value field, a function with which any thread can read the current values at any later time."""
        return {name: value_log.create_reader() for name, value_log in self.value_logs.items()}

    def count_remote_bytes(self) -> int:
        return sum(value_log.count_remote_bytes() for value_log in self.value_logs.values())

    def purge_tombstones(self, epochs: NDArray[np.int64]) -> None:
        """Free each key group's tombstones up to its element of epochs."""
        if self.row_count > self.live_row_count:
            chunks = self._records.scan_chunks(self._end_row)
            rows = np.concatenate([start + (records["status"] == TOMBSTONE).nonzero()[0] for start, records in chunks])
            self.free_rows(rows[self.read_field("epoch", rows) <= epochs[self.read_field("key_group", rows)]])

    def open_due_index(self, name: str, key_groups: KeyGroupMask) -> DueIndex:
        """Return an index of the int64 field name. It follows the table until one of other key_groups is opened."""
        index = self._due_indexes.get(name)
        if index is None or np.count_nonzero(index.key_groups != key_groups):
            index = self._due_indexes[name] = DueIndex(self._records, name, key_groups)
        return index

    def scan_field(self, name: str, key_groups: KeyGroupMask) -> Iterator[NDArray[Any]]:
        """Yield a field of the live rows of key_groups, in chunks."""
        for _, records in self._records.scan_chunks(self._end_row):
            yield records[name][(records["status"] == LIVE) & key_groups.take(records["key_group"], mode="clip")]

    def _grow_records(self, row_count: int) -> None:
        block_count = int(1.125 * row_count) // BLOCK_ROW_COUNT + 1
        for array in (self._records, self._row_labels, self._row_epochs):
            array.grow(block_count * BLOCK_ROW_COUNT)
