"""The envelope of stored records: a format version and a checksum, followed by msgpack."""

import struct
from typing import TypeVar

import msgspec
import xxhash

_HEADER = struct.Struct("<HQ")

Value = TypeVar("Value")


class StoredFormatError(ValueError):
    """A stored record is corrupt, or was written in a format version that this release cannot read."""


def encode_versioned(value: object, version: int) -> bytes:
    body = msgspec.msgpack.encode(value)
    return _HEADER.pack(version, xxhash.xxh3_64_intdigest(body)) + body


def decode_versioned(data: bytes, value_type: type[Value], expected_version: int) -> Value:
    name = value_type.__name__
    if len(data) < _HEADER.size:
        raise StoredFormatError(f"stored {name} is truncated to {len(data)} bytes")
    version, checksum = _HEADER.unpack_from(data)
    if version != expected_version:
        raise StoredFormatError(f"stored {name} has format version {version}; this release reads {expected_version}")
    body = memoryview(data)[_HEADER.size :]
    if xxhash.xxh3_64_intdigest(body) != checksum:
        raise StoredFormatError(f"stored {name} does not match its checksum")
    return msgspec.msgpack.decode(body, type=value_type)
