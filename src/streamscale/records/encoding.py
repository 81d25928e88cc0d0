"""Serialization of columns, for the network and for stored output.

Objects travel between a job's workers as pickles, which keep the job's own classes. Stored output is read without
the job's code, and never contains a pickle.
"""

import math
import pickle
from collections.abc import Callable, Sequence
from functools import lru_cache
from itertools import chain
from typing import Any, NamedTuple

import msgspec
import numpy as np
import xxhash

from streamscale.records.base_values import convert_numpy_value
from streamscale.records.batch import RECORD_COLUMN, Batch, concatenate_batches
from streamscale.records.columns import Array, MixedNumbers, build_object_array, is_mixed_column, list_values
from streamscale.records.instance_keys import UntypedKey
from streamscale.records.tagged_values import CACHED_VALUE_COUNT, decode_tagged, encode_tagged
from streamscale.records.value_copies import pickle_records
from streamscale.versions import OUTPUT_FORMAT

# Version 1 has no extension types. Versions 1 and 2 name RECORD_COLUMN "record". Version 4 adds blocks.
_OBJECT_DTYPE = np.dtype(object).str
_MIXED_NUMBERS_DTYPE = "numbers"
# MessagePack's type codes. Any other array has its length in the low bits of its only header byte.
_ARRAY_16, _ARRAY_32 = 0xDC, 0xDD
_ARRAY_HEADER_BYTES = {_ARRAY_16: 3, _ARRAY_32: 5}


class _JsonKey:
    """The text of a converted dictionary key. Unlike a str, it cannot replace another key with the same text."""

    def __init__(self, text: str) -> None:
        self.text = text


def _get_key_text(key: Any) -> str:
    if not isinstance(key, _JsonKey):
        raise TypeError(f"Encoding objects of type {type(key).__name__} is unsupported")
    return key.text


_JSON_ENCODER = msgspec.json.Encoder(enc_hook=_get_key_text)
_decode_raw_elements = msgspec.msgpack.Decoder(list[msgspec.Raw]).decode


class ColumnType(msgspec.Struct, frozen=True, array_like=True):
    dtype: str
    row_shape: tuple[int, ...]


class StoredBatch(msgspec.Struct, omit_defaults=True):
    """The columns are the keys, the event times, and then the named columns. A large part has blocks instead."""

    version: int
    names: list[str] = []
    types: list[ColumnType] = []
    buffers: list[memoryview] = []
    blocks: list[msgspec.Raw] = []  # see encode_block


class _Block(msgspec.Struct, array_like=True):
    batch: StoredBatch
    step_dtype: str
    row_steps: memoryview  # the differences between its records' rows in the part, starting from row 0


class _VerifiedBlock(msgspec.Struct, array_like=True):
    checksum: int  # XXH3-64 of content
    content: memoryview  # an encoded _Block


class StoredRows(NamedTuple):
    """Records of an output part, not yet decoded."""

    stored: StoredBatch
    rows: Array | None = None  # the row in the part of each; None if stored has all of them, in order


encode_value = msgspec.msgpack.Encoder(
    enc_hook=lambda value: value.value if type(value) is UntypedKey else convert_numpy_value(value)
).encode


def get_column_type(column: Array) -> ColumnType:
    if is_mixed_column(column):
        return ColumnType(_MIXED_NUMBERS_DTYPE, column.shape[1:])
    return _build_column_type(column.dtype, column.shape[1:])


@lru_cache(maxsize=256)
def _build_column_type(dtype: np.dtype[Any], row_shape: tuple[int, ...]) -> ColumnType:
    if dtype.names:
        raise TypeError(f"structured dtype {dtype} is not supported; use one column per field")
    return ColumnType(dtype.str, row_shape)


def encode_column_ranges(
    column: Array, ranges: Sequence[tuple[int, int]], encode_objects: Callable[[Any], bytes] = pickle_records
) -> list[memoryview]:
    """Return one buffer for each (start, end) range of rows."""
    if column.dtype == object:
        values = column.tolist()
        return [memoryview(encode_objects(values[start:end])) for start, end in ranges]
    data = np.ascontiguousarray(column).reshape(-1).view(np.uint8).data
    row_bytes = len(data) // max(len(column), 1)
    return [data[start * row_bytes : end * row_bytes] for start, end in ranges]


def decode_column(
    column_type: ColumnType, buffers: Sequence[memoryview], decode_objects: Callable[[memoryview], Any] = pickle.loads
) -> Array:
    """Return the concatenation of the rows in buffers, as a new writable array."""
    if _has_objects(column_type):
        values = list(map(decode_objects, buffers))
        for _ in range(1 + len(column_type.row_shape)):
            values = list(chain.from_iterable(values))
        column = build_object_array(values).reshape(-1, *column_type.row_shape)
        return column if column_type.dtype == _OBJECT_DTYPE else column.view(MixedNumbers)
    return np.frombuffer(bytearray().join(buffers), column_type.dtype).reshape(-1, *column_type.row_shape)


def list_columns(batch: Batch) -> list[Array]:
    return [batch.keys, batch.times_ms, *batch.columns.values()]


def encode_output_values(values: list[Any]) -> bytes:
    """Raise TypeError if a reader could not decode and print the result."""
    starts = range(0, len(values) or 1, CACHED_VALUE_COUNT)
    return _join_arrays([encode_tagged(values[each : each + CACHED_VALUE_COUNT], _verify_readable) for each in starts])


def _join_arrays(arrays: Sequence[bytes | memoryview]) -> bytes:
    """Return the MessagePack array of the elements of all arrays."""
    if len(arrays) == 1:
        return bytes(arrays[0])
    count, bodies = 0, []
    for array in arrays:
        header_bytes = _ARRAY_HEADER_BYTES.get(array[0], 1)
        count += int.from_bytes(array[1:header_bytes]) if header_bytes > 1 else array[0] & 0x0F
        bodies.append(memoryview(array)[header_bytes:])
    return b"".join([bytes([_ARRAY_32]), count.to_bytes(4), *bodies])


def _verify_readable(content: bytes) -> None:
    try:
        encode_json_lines(decode_tagged(content))
    except (TypeError, ValueError) as error:
        raise TypeError(f"cannot commit a record that could not be read as JSON: {error}") from error


def encode_batch(batch: Batch) -> bytes:
    """Return the content of an output part."""
    return join_stored_batches([build_stored_batch(batch)])


def build_stored_batch(batch: Batch) -> StoredBatch:
    return build_stored_ranges(batch, [(0, len(batch))])[0]


def build_stored_ranges(batch: Batch, ranges: Sequence[tuple[int, int]]) -> list[StoredBatch]:
    """Return one result for each (start, end) range of rows."""
    columns = list_columns(batch)
    for name, column in batch.columns.items():
        if column.dtype.kind in "mM":
            list_values(column)  # refuses, before the commit, a value that no reader could convert
        elif column.dtype.kind == "c" or column.dtype.type is np.longdouble:
            raise TypeError(f"output column {name!r} has dtype {column.dtype}, which has no standard type")
    buffers = [encode_column_ranges(column, ranges, encode_output_values) for column in columns]
    version, names, types = (
        OUTPUT_FORMAT.get_written_version(),
        list(batch.columns),
        list(map(get_column_type, columns)),
    )
    return [StoredBatch(version, names, types, list(each)) for each in zip(*buffers, strict=True)]


def have_same_columns(batches: Sequence[StoredBatch]) -> bool:
    return all((each.names, each.types) == (batches[0].names, batches[0].types) for each in batches[1:])


def join_stored_batches(batches: Sequence[StoredBatch]) -> bytes:
    """Return the content of an output part with the records of all batches."""
    if have_same_columns(batches):
        return encode_value(concatenate_stored_batches(batches))
    return encode_batch(concatenate_batches(list(map(decode_stored_batch, batches))))


def concatenate_stored_batches(batches: Sequence[StoredBatch]) -> StoredBatch:
    """batches must have the same columns."""
    first = batches[0]
    if len(batches) == 1:
        return first
    buffers = [
        memoryview(_join_arrays(parts) if _has_objects(column_type) else b"".join(parts))
        for column_type, parts in zip(first.types, zip(*[each.buffers for each in batches], strict=True), strict=True)
    ]
    return msgspec.structs.replace(first, buffers=buffers)


def encode_block(stored: StoredBatch, rows: Array) -> bytes:
    """Return a MessagePack value with some records of a part, and their ascending rows in it."""
    steps = rows.copy()
    steps[1:] -= rows[:-1]
    steps = steps.astype(np.min_scalar_type(steps.max()))
    content = encode_value(_Block(stored, steps.dtype.str, steps.data))
    return encode_value(_VerifiedBlock(xxhash.xxh3_64_intdigest(content), memoryview(content)))


def parse_blocks(contents: Sequence[bytes | msgspec.Raw]) -> StoredRows:
    """Join some blocks of one part. Raise ValueError if one is corrupt."""
    blocks = []
    for content in contents:
        verified = msgspec.msgpack.decode(content, type=_VerifiedBlock)
        if xxhash.xxh3_64_intdigest(verified.content) != verified.checksum:
            raise ValueError("a block does not match its checksum")
        blocks.append(msgspec.msgpack.decode(verified.content, type=_Block))
    _verify_version(blocks[0].batch)
    rows = [np.frombuffer(each.row_steps, each.step_dtype).cumsum(dtype=np.int64) for each in blocks]
    return StoredRows(concatenate_stored_batches([each.batch for each in blocks]), np.concatenate(rows))


def decode_batch(content: bytes | memoryview) -> Batch:
    """Return the records of an output part, in source order."""
    return decode_stored_batch(*parse_part(content))


def parse_part(content: bytes | memoryview) -> StoredRows:
    stored = msgspec.msgpack.decode(content, type=StoredBatch)
    _verify_version(stored)
    return parse_blocks(stored.blocks) if stored.blocks else StoredRows(stored)


def _verify_version(stored: StoredBatch) -> None:
    latest_version = OUTPUT_FORMAT.latest_version
    if not 1 <= stored.version <= latest_version:
        raise ValueError(f"output part has format version {stored.version}; expected 1 to {latest_version}")


def decode_keys_and_times(stored: StoredBatch) -> Batch:
    return decode_stored_batch(StoredBatch(stored.version, [], stored.types[:2], stored.buffers[:2]))


def decode_rows(stored: StoredBatch, rows: Array) -> Batch:
    """Return the records at the ascending indexes rows. Skipping an object takes a tenth of the time of decoding it."""
    if len(rows) < len(decode_column(stored.types[1], stored.buffers[1:2])):
        buffers = [_select_rows(*column, rows) for column in zip(stored.types, stored.buffers, strict=True)]
        stored = msgspec.structs.replace(stored, buffers=buffers)
    return decode_stored_batch(stored)


def _select_rows(column_type: ColumnType, buffer: memoryview, rows: Array) -> memoryview:
    if _has_objects(column_type):
        return memoryview(encode_value(list(map(_decode_raw_elements(buffer).__getitem__, rows.tolist()))))
    return encode_column_ranges(decode_column(column_type, [buffer])[rows], [(0, len(rows))])[0]


def decode_stored_batch(stored: StoredBatch, rows: Array | None = None) -> Batch:
    """rows is a permutation: the index of each stored record in the result."""
    columns = [
        decode_column(type_, [buffer], decode_tagged)
        for type_, buffer in zip(stored.types, stored.buffers, strict=True)
    ]
    if rows is not None:
        order = np.empty_like(rows)
        order[rows] = np.arange(len(rows))
        columns = [column.take(order, axis=0) for column in columns]
    names = [RECORD_COLUMN if name == "record" and stored.version < 3 else name for name in stored.names]
    return Batch(columns[0], columns[1], dict(zip(names, columns[2:], strict=True)))


def _has_objects(column_type: ColumnType) -> bool:
    return column_type.dtype in (_OBJECT_DTYPE, _MIXED_NUMBERS_DTYPE)


def encode_json_lines(records: list[Any]) -> bytes:
    """Encode output records. JSON has no NaN or infinity, so they become "NaN", "Infinity" and "-Infinity"."""
    try:
        # msgspec writes them as null.
        if b"null" not in (content := _JSON_ENCODER.encode_lines(records)):
            return content
    except TypeError:
        pass  # a dictionary key needs conversion
    return _JSON_ENCODER.encode_lines(list(map(_convert_for_json, records)))


def _convert_for_json(value: Any) -> Any:
    if isinstance(value, float) and not math.isfinite(value):
        return "NaN" if math.isnan(value) else "Infinity" if value > 0 else "-Infinity"
    if isinstance(value, dict):
        # A comprehension would add a frame per level, and halve the depth that can be printed.
        return dict(zip(map(_convert_json_key, value), list(map(_convert_for_json, value.values())), strict=True))
    if isinstance(value, list | tuple | set | frozenset):
        return list(map(_convert_for_json, value))
    return value


def _convert_json_key(key: Any) -> Any:
    if key is None or isinstance(key, bool | tuple | frozenset):
        return _JsonKey(_JSON_ENCODER.encode(_convert_for_json(key)).decode())
    return key
