"""Stores a small change to a large value as a patch, so that a checkpoint uploads only that.

A key's row holds an earlier version of its value. Each patch is the value of another row, whose identity derives from
the key's and from the patch's level, 1, 2, and so on. Checkpoints, rollbacks and handovers treat it like any row.
See journal/value-patches.md.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import compress, count
from operator import ne
from typing import Protocol

import numpy as np
import xxhash
from numpy.typing import NDArray

from streamscale.engine.state.layout import LIVE, Records, Rows
from streamscale.engine.state.patches import apply_patch, compose_patches, compute_patch, decode_patch, encode_patch
from streamscale.engine.state.table import RowTable
from streamscale.graph.key_groups import Hashes, mix_integers
from streamscale.storage.base import CorruptObjectError

# A value with fewer bytes for each of its changes costs less CPU time to upload than to compare.
# Stored state depends on this: it must never rise.
MIN_PATCHED_BYTES = 1024
# A value is written whole once its patches, or the change of its length, exceed this fraction of the stored version.
_MAX_PATCH_FRACTION = 0.5
# A new patch absorbs the previous one unless that is over twice as long, so the levels are logarithmic in number.
_LEVEL_RATIO = 2
# A shorter patch is always absorbed: repeating it costs less than another row.
_MIN_LEVEL_BYTES = 128
# Each patch starts with the checksum of the value that results from it.
_CHECKSUM_BYTES = 8
_IDENTITY_SALT = np.uint64(0x7061746368726F77)


class _ValueStore(Protocol):
    def read_bytes(self, column: str, rows: Rows) -> list[bytes]: ...

    def write_bytes(self, column: str, rows: Rows, values: Sequence[bytes]) -> None: ...

    def delete(self, rows: Rows) -> None: ...

    def find_auxiliary_rows(self, hashes: Hashes, tags: Hashes) -> Rows: ...


class PatchedValues:
    """The values of some rows in a bytes column that is accessed in no other way. It allows one write."""

    def __init__(self, store: _ValueStore, table: RowTable, column: str, rows: Rows) -> None:
        self._store, self._table, self._column, self._rows = store, table, column, rows
        self.values = store.read_bytes(column, rows)
        self._patches = defaultdict[int, list[tuple[int, bytes]]](list)  # index -> the row and content of each level
        self._has_long_value = max(map(len, self.values), default=0) >= MIN_PATCHED_BYTES
        self._base_lengths = list(map(len, self.values)) if self._has_long_value else []
        if self._has_long_value:
            self._apply_patches()

    def write_values(self, values: Sequence[bytes], change_counts: NDArray[np.int64] | int | None = 1) -> None:
        """Store one value for each row. An unchanged one changes no row.

        change_counts has the number of calls that may have changed each value. None writes all of them whole.
        """
        is_changed = list(map(ne, self.values, values))
        if self._patches or (change_counts is not None and self._has_long_value):
            is_changed = self._write_patches(is_changed, values, change_counts)
        if all(is_changed):
            self._store.write_bytes(self._column, self._rows, values)
        elif any(is_changed):
            self._store.write_bytes(self._column, self._rows.compress(is_changed), list(compress(values, is_changed)))

    def _apply_patches(self) -> None:
        if not (levels := list(find_patch_rows(self._table, self._table.get_records(self._rows)))):
            return
        indexes, rows = map(np.concatenate, zip(*levels, strict=True))
        contents = self._store.read_bytes(self._column, rows)
        for index, row, content in zip(indexes.tolist(), rows.tolist(), contents, strict=True):
            self._patches[index].append((row, content))
            self.values[index] = value = apply_patch(self.values[index], decode_patch(content[_CHECKSUM_BYTES:]))
            if not content.startswith(xxhash.xxh3_64_digest(value)):
                raise CorruptObjectError(f"a patched value of column {self._column!r} does not match its checksum")

    def _write_patches(
        self, is_changed: list[bool], values: Sequence[bytes], change_counts: NDArray[np.int64] | int | None
    ) -> list[bool]:
        """Replace the patches of the changed values, and return which of those must be written whole."""
        is_whole, patched_indexes, levels, contents, obsolete_rows = is_changed.copy(), [], [], [], []
        min_lengths = np.inf if change_counts is None else np.maximum(change_counts, 1) * MIN_PATCHED_BYTES
        is_long = (np.array(self._base_lengths) >= min_lengths).tolist()
        for index in compress(count(), is_changed):
            level, content = self._build_patch(index, values[index]) if is_long[index] else (0, b"")
            obsolete_rows += [row for row, _ in self._patches[index][level:]]
            if level:
                patched_indexes.append(index)
                levels.append(level)
                contents.append(content)
                is_whole[index] = False
        if obsolete_rows:
            self._store.delete(np.array(obsolete_rows))
        if contents:
            records = self._table.get_records(self._rows.take(patched_indexes))
            rows = self._store.find_auxiliary_rows(*_derive_identities(records, np.array(levels)))
            self._store.write_bytes(self._column, rows, contents)
        return is_whole

    def _build_patch(self, index: int, value: bytes) -> tuple[int, bytes]:
        """Return the level and content of the value's last patch, or level 0 if it must be written whole."""
        base_length, lengths = self._base_lengths[index], [len(content) for _, content in self._patches[index]]
        max_bytes = _MAX_PATCH_FRACTION * base_length
        if abs(len(value) - base_length) > max_bytes:
            return 0, b""
        content = encode_patch(patch := compute_patch(self.values[index], value))
        while lengths and lengths[-1] <= max(_MIN_LEVEL_BYTES, _LEVEL_RATIO * len(content)):
            lengths.pop()
            previous = decode_patch(self._patches[index][len(lengths)][1][_CHECKSUM_BYTES:])
            content = encode_patch(patch := compose_patches(previous, patch))
        if sum(lengths) + len(content) > max_bytes:
            return 0, b""
        return len(lengths) + 1, xxhash.xxh3_64_digest(value) + content


def find_patch_rows(table: RowTable, records: Records) -> Iterator[tuple[NDArray[np.int64], Rows]]:
    """Yield, for each level, the indexes of the records that have a patch there, and the rows of those patches."""
    may_have_patch = np.zeros(len(records), bool)
    for name in table.layout.value_fields:
        may_have_patch |= records[name]["length"] >= MIN_PATCHED_BYTES
    (indexes,) = may_have_patch.nonzero()
    for level in count(1):
        if not len(indexes):
            return
        rows, found = table.index.find_rows(*_derive_identities(records.take(indexes), np.array([level])))
        is_live = found["status"] == LIVE
        if len(indexes := indexes.compress(is_live)):
            yield indexes, rows.compress(is_live)


def _derive_identities(records: Records, levels: NDArray[np.int64]) -> tuple[Hashes, Hashes]:
    """The upper half of each hash stays, and with it the key group. Stored state depends on this function."""
    tags = mix_integers(mix_integers(records["tag"] ^ _IDENTITY_SALT) + levels.astype(np.uint64))
    return records["hash"] ^ tags >> np.uint64(32), tags
