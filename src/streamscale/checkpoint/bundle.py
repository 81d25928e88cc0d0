"""Bundles: the objects under state/ and output/. Each holds the parts of one or several checkpoints.

Layout: magic, version, header length, header checksum, the header (MessagePack), then the parts.
The header lets garbage collection decide, without a clock, whether a part can still be committed.
"""

import secrets
import struct
import time
from collections.abc import Sequence
from typing import Literal

import msgspec
import xxhash

from streamscale.buffers import Buffer, count_bytes
from streamscale.checkpoint.references import ObjectRange
from streamscale.storage.base import CorruptObjectError, ObjectStore
from streamscale.versions import BUNDLE_FORMAT

BundleKind = Literal["state", "output"]

# A name is a stripe, the time and a random part. The time lets the garbage collector list only new bundles. S3 limits
# the request rate of each key range, so the writes of one moment are spread over the stripes.
STRIPES = "wxyz"

_MAGIC = b"SSBN"
_PREAMBLE = struct.Struct("<4sIIQ")
_FIRST_READ_BYTES = 8192


class BundleOwner(msgspec.Struct, frozen=True, array_like=True):
    """The checkpoint for which a part was written."""

    job: str
    attempt: int
    epoch: int
    has_output: bool = False


class BundlePart(msgspec.Struct, frozen=True):
    job: str
    attempt: int
    epoch: int
    data: Buffer
    is_output: bool = False


def get_bundle_prefix(kind: BundleKind, stripe: str, time_s: float) -> str:
    """Output is kept for long, so each 256 s of it get a directory, which a listing of later names skips."""
    directory_index, second = divmod(max(0, int(time_s)), 256)
    return f"{kind}/{stripe}{directory_index:07x}{'/' if kind == 'output' else ''}{second:02x}"


def generate_bundle_path(kind: BundleKind) -> str:
    return get_bundle_prefix(kind, secrets.choice(STRIPES), time.time()) + secrets.token_hex(9)


def get_stripe(path: str) -> str:
    return path[path.index("/") + 1]


def write_bundle(
    store: ObjectStore, kind: BundleKind, parts: Sequence[BundlePart], path: str = ""
) -> list[ObjectRange]:
    """Store parts in one new object under kind/, and return the location of each.

    Retries must pass the same generate_bundle_path(kind): a failed write can apply, and its copy would leak.
    A bundle of kind "output" can also hold state, if its output parts have is_output set.
    """
    if not parts:
        return []
    owners = dict.fromkeys(BundleOwner(part.job, part.attempt, part.epoch, part.is_output) for part in parts)
    header = msgspec.msgpack.encode(list(owners))
    preamble = _PREAMBLE.pack(
        _MAGIC, BUNDLE_FORMAT.get_written_version(), len(header), xxhash.xxh3_64_intdigest(header)
    )
    path = path or generate_bundle_path(kind)
    store.reserve_space()
    store.put(path, [preamble, header, *(part.data for part in parts)])
    locations = []
    offset = len(preamble) + len(header)
    for part in parts:
        locations.append(ObjectRange(path, offset, count_bytes([part.data])))
        offset += locations[-1].length
    return locations


def read_bundle_owners(store: ObjectStore, path: str) -> list[BundleOwner]:
    """Return the distinct owners of the bundle's parts."""
    content = store.get_prefix(path, _FIRST_READ_BYTES)
    if len(content) < _PREAMBLE.size or not content.startswith(_MAGIC):
        raise CorruptObjectError(f"object {path} is not a bundle")
    _, version, header_length, checksum = _PREAMBLE.unpack_from(content)
    latest_version = BUNDLE_FORMAT.latest_version
    if not 1 <= version <= latest_version:
        raise CorruptObjectError(
            f"bundle {path} has format version {version}; this release reads up to {latest_version}"
        )
    header = content[_PREAMBLE.size : _PREAMBLE.size + header_length]
    if len(header) < header_length:
        header = store.get_range(path, _PREAMBLE.size, header_length)
    if xxhash.xxh3_64_intdigest(header) != checksum:
        raise CorruptObjectError(f"the header of bundle {path} does not match its checksum")
    owners = msgspec.msgpack.decode(header, type=list[BundleOwner])
    if path.startswith("output/") and not any(owner.has_output for owner in owners):
        return [msgspec.structs.replace(owner, has_output=True) for owner in owners]
    return owners
