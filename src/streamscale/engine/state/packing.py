"""Compresses a segment's rows by leaving out the bytes that are equal in all of them. See journal/segment-format.md."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from streamscale.engine.state.layout import Records
from streamscale.graph.key_groups import Hashes

# Rows are reduced this many at a time, so that NumPy's inner loop is long.
_FOLD_ROW_COUNT = 64


class RowPacking(NamedTuple):
    template: NDArray[np.uint8]  # any one of the rows
    is_varying: NDArray[np.bool_]  # for each of its bytes

    @property
    def row_bytes(self) -> int:
        return int(np.count_nonzero(self.is_varying))

    def pack_rows(self, records: Records) -> memoryview:
        rows = records.view(np.uint8).reshape(-1, records.itemsize)
        return rows.take(self.is_varying.nonzero()[0], axis=1).reshape(-1).data

    def unpack_rows(self, content: bytes, row_count: int, dtype: np.dtype[Any]) -> Records:
        rows = np.tile(self.template, (row_count, 1))
        rows[:, self.is_varying] = np.frombuffer(content, np.uint8).reshape(row_count, self.row_bytes)
        return rows.reshape(-1).view(dtype)

    def encode(self) -> bytes:
        return self.template.tobytes() + np.packbits(self.is_varying).tobytes()


def get_packing_bytes(dtype: np.dtype[Any]) -> int:
    return dtype.itemsize + (dtype.itemsize + 7) // 8


def decode_packing(content: bytes, dtype: np.dtype[Any]) -> RowPacking:
    array = np.frombuffer(content, np.uint8)
    return RowPacking(array[: dtype.itemsize], np.unpackbits(array[dtype.itemsize :], count=dtype.itemsize).view(bool))


def find_packing(records: Records) -> RowPacking:
    rows = records.view(np.uint8).reshape(-1, records.itemsize)
    if len(rows) <= 1:
        return RowPacking(rows.sum(axis=0, dtype=np.uint8), np.zeros(records.itemsize, bool))
    return RowPacking(rows[0], _reduce_rows(np.bitwise_or, rows) != _reduce_rows(np.bitwise_and, rows))


def _reduce_rows(operation: np.ufunc, rows: NDArray[np.uint8]) -> Any:
    if folded_count := len(rows) - len(rows) % _FOLD_ROW_COUNT:
        folded = operation.reduce(rows[:folded_count].reshape(-1, _FOLD_ROW_COUNT * rows.shape[1]))
        rows = np.concatenate([folded.reshape(_FOLD_ROW_COUNT, -1), rows[folded_count:]])
    return operation.reduce(rows)


def unmix_hashes(hashes: Hashes) -> Hashes:
    """Invert mix_integers. The hash of an integer key becomes the key, whose high bytes rarely vary."""
    values, shifted = hashes.copy(), np.empty(len(hashes), np.uint64)
    for shift, multiplier in ((31, 0x94D049BB133111EB), (27, 0xBF58476D1CE4E5B9), (30, 1)):
        values ^= np.right_shift(values, np.uint64(shift), out=shifted)
        values ^= np.right_shift(values, np.uint64(2 * shift), out=shifted)
        values *= np.uint64(pow(multiplier, -1, 2**64))
    values -= np.uint64(0x9E3779B97F4A7C15)
    return values
