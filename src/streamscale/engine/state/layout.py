"""The row format, which is the same in the local table and in segments."""

import struct
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from streamscale.errors import InvalidInputError

Rows = NDArray[np.int64]
Records = NDArray[np.void]

# Row statuses. A tombstone remains until a committed base segment makes the deletion permanent.
FREE, LIVE, TOMBSTONE = 0, 1, 2

# A "bytes" column holds this reference. Its own epoch keeps an unchanged value out of a changed row's delta.
VALUE_REFERENCE = np.dtype([("checksum", "<u8"), ("location", "<i8"), ("length", "<u4"), ("epoch", "<u4")])
unpack_reference = struct.Struct("<QqI").unpack_from  # its checksum, location and length
# A location is (file ID << OFFSET_BITS) | offset.
OFFSET_BITS = 40
OFFSET_MASK = (1 << OFFSET_BITS) - 1
# With file ID 0 the value is inline: it takes the place of the checksum and the offset.
MAX_INLINE_BYTES = 13
_ROW_HEADER = [("hash", "<u8"), ("tag", "<u8"), ("epoch", "<u4"), ("key_group", "<u2"), ("status", "<u2")]


def get_field_name(column: str) -> str:
    return f"column:{column}"


def view_opaque(array: NDArray[Any]) -> NDArray[Any]:
    """Hide the fields of a structured array. NumPy then copies whole elements, which is several times faster."""
    return array.view((np.void, array.itemsize)) if array.dtype.names else array


class RowLayout:
    def __init__(self, schema: dict[str, str], key_group_count: int) -> None:
        fields: dict[str, np.dtype[Any]] = {}
        for column, type_name in sorted(schema.items()):
            dtype = VALUE_REFERENCE if type_name == "bytes" else np.dtype(type_name).newbyteorder("<")
            if dtype.hasobject or dtype.itemsize == 0:
                raise InvalidInputError(f"state column {column!r} has type {type_name!r}, which has no fixed size")
            fields[get_field_name(column)] = dtype
        self.key_group_count = key_group_count
        self.dtype = np.dtype([*_ROW_HEADER, *sorted(fields.items(), key=lambda field: field[1].itemsize % 8 != 0)])
        self.value_fields = [name for name, dtype in fields.items() if dtype is VALUE_REFERENCE]
        self.field_offsets: dict[str, int] = {name: field[1] for name, field in (self.dtype.fields or {}).items()}
        description = ";".join(f"{name}={dtype.base.str}{dtype.shape}" for name, dtype in fields.items())
        self.fingerprint = xxhash.xxh3_64_intdigest(f"{key_group_count};{description}".encode())

    def compute_sizes(self, records: Records) -> NDArray[np.int64]:
        """Return the bytes of each row together with its values."""
        sizes = np.full(len(records), self.dtype.itemsize)
        for name in self.value_fields:
            sizes += records[name]["length"]
        return sizes
