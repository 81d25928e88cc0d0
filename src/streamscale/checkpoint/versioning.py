"""The envelope of stored records: a format version and a checksum, followed by msgpack."""

import struct
from typing import NamedTuple, TypeVar

import msgspec
import xxhash

_HEADER = struct.Struct("<HQ")

Value = TypeVar("Value")


class StoredFormatError(ValueError):
    """A stored record is corrupt, or was written in a format version that this release cannot read."""


class UnknownVersionError(StoredFormatError):
    pass


class Header(NamedTuple):
    version: int
    checksum: int


def encode_versioned(value: object, version: int) -> bytes:
    body = msgspec.msgpack.encode(value)
    return _HEADER.pack(version, xxhash.xxh3_64_intdigest(body)) + body


def decode_header(data: bytes) -> Header:
    if len(data) < _HEADER.size:
        raise StoredFormatError(f"a stored record is truncated to {len(data)} bytes")
    return Header(*_HEADER.unpack_from(data))


def decode_versioned(data: bytes, value_type: type[Value], max_version: int) -> Value:
    """Decode format versions 1 to max_version. A field that a later version added must have a default."""
    name, header = value_type.__name__, decode_header(data)
    body = memoryview(data)[_HEADER.size :]
    if xxhash.xxh3_64_intdigest(body) != header.checksum:
        raise StoredFormatError(f"stored {name} does not match its checksum")
    if not 1 <= header.version <= max_version:
        raise UnknownVersionError(
            f"stored {name} has format version {header.version}; this release reads up to {max_version}"
        )
    try:
        return msgspec.msgpack.decode(body, type=value_type)
    except msgspec.DecodeError as error:
        raise StoredFormatError(f"stored {name} is invalid: {error}") from error
