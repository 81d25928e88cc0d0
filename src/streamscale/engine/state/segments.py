"""The segment format, used for checkpoints and for handover chunks.

Layout: header, a RowPacking for each class of rows, one index entry per key group, the checksum of all these, the
packed rows by key group and class, the values. The index has a checksum for each key group's rows, and each row has
one for each of its values. Any subset can therefore be read and verified alone.

Version 1 has one class of rows, which are not packed. Version 2 has the layout of version 3, but none of the rows of
patched_values.py, which its readers would ignore.
"""

import struct
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from streamscale.checkpoint.references import REQUEST_COST_BYTES, SegmentInfo
from streamscale.engine.state.layout import OFFSET_BITS, VALUE_REFERENCE, Records, RowLayout, view_opaque
from streamscale.engine.state.packing import RowPacking, decode_packing, find_packing, get_packing_bytes, unmix_hashes
from streamscale.engine.state.sources import ByteSource, compute_checksums, create_memory_source
from streamscale.graph.assignment import KeyGroupMask
from streamscale.graph.key_groups import get_key_groups, mix_integers
from streamscale.storage.base import CorruptObjectError
from streamscale.versions import SEGMENT_FORMAT

# Requests that run concurrently add load on the store, but no latency.
_EXTRA_REQUEST_COST_RATIO = 0.25
# The location of the segment's first value.
INCLUDED = 1 << OFFSET_BITS
# The location of a value that an earlier segment holds. The rest of its reference is zero.
UNCHANGED = -1
_UNCHANGED_REFERENCE = view_opaque(np.array([(0, UNCHANGED, 0, 0)], VALUE_REFERENCE))

_MAGIC = b"SSSG"
_VERSION = SEGMENT_FORMAT.latest_version
# Magic, version, layout fingerprint, since_epoch, epoch, number of index entries.
_HEADER = struct.Struct("<4sIQIII")
# By version. Rows in which no value changed form their own class, because all of their references are equal.
_CLASS_COUNTS = {1: 1, 2: 2, 3: 2}
_INDEX_ENTRIES = {
    version: np.dtype([("key_group", "<u2"), ("row_counts", "<u4", (class_count,)), ("checksum", "<u8")])
    for version, class_count in _CLASS_COUNTS.items()
}
_VERSION_1_REFERENCE = np.dtype([("location", "<i8"), ("checksum", "<u8"), ("length", "<u4"), ("epoch", "<u4")])
_CHECKSUM_BYTES = 8

ValueReader = Callable[[Records], list[bytes]]


class SegmentDraft(NamedTuple):
    """A copy of the rows of one segment, sorted by key group. The segment lists key groups without rows too."""

    since_epoch: int
    epoch: int
    key_groups: NDArray[np.int64]
    records: Records
    is_included: dict[str, NDArray[np.bool_]]  # by value field, for each row
    value_bytes: int


class SegmentRows(NamedTuple):
    info: SegmentInfo
    source: ByteSource
    records: Records
    values_offset: int


class _Header(NamedTuple):
    info: SegmentInfo
    version: int
    packings: list[RowPacking]
    entries: NDArray[Any]
    size_bytes: int


def encode_segment(
    operator: str, layout: RowLayout, draft: SegmentDraft, readers: Mapping[str, ValueReader]
) -> tuple[SegmentInfo, bytes]:
    """Any thread may call it. It changes draft.records."""
    records, values = draft.records, _extract_values(draft, readers)
    row_key_groups = records["key_group"].copy()
    records["hash"], records["key_group"] = unmix_hashes(records["hash"]), 0
    has_value = np.zeros(len(records), bool)
    for is_included in draft.is_included.values():
        has_value |= is_included

    version = SEGMENT_FORMAT.get_written_version()
    entries = np.zeros(len(draft.key_groups), _INDEX_ENTRIES[version])
    header = _HEADER.pack(_MAGIC, version, layout.fingerprint, draft.since_epoch, draft.epoch, len(entries))
    blocks = [b""] * len(entries)
    for class_index, is_member in enumerate([~has_value, has_value]):
        members, member_key_groups = records, row_key_groups
        if np.count_nonzero(is_member) < len(records):
            members, member_key_groups = records.compress(is_member), row_key_groups.compress(is_member)
        packing = find_packing(members)
        header += packing.encode()
        if len(members):
            ends = member_key_groups.searchsorted(draft.key_groups.astype(np.uint16), "right")
            entries["row_counts"][:, class_index] = ends
            entries["row_counts"][1:, class_index] = ends[1:] - ends[:-1]
            rows, offsets = packing.pack_rows(members), [0, *(ends * packing.row_bytes).tolist()]
            blocks = [block + rows[offsets[index] : offsets[index + 1]] for index, block in enumerate(blocks)]
    entries["key_group"], entries["checksum"] = draft.key_groups, compute_checksums(blocks)
    header += entries.tobytes()
    checksum = xxhash.xxh3_64_intdigest(header)
    info = SegmentInfo(operator, draft.since_epoch, draft.epoch, entries["key_group"].tobytes(), len(records), checksum)
    return info, b"".join([header, checksum.to_bytes(_CHECKSUM_BYTES, "little"), *blocks, *values])


def _extract_values(draft: SegmentDraft, readers: Mapping[str, ValueReader]) -> list[bytes]:
    """Return the included values that are not inline, and convert the references to their stored form."""
    values: list[bytes] = []
    location = INCLUDED
    for name, is_included in draft.is_included.items():
        references = draft.records[name]
        if len(indexes := (is_included & (references["location"] >= INCLUDED)).nonzero()[0]):
            values += readers[name](view_opaque(references)[indexes].view(VALUE_REFERENCE))
            lengths = references["length"][indexes].astype(np.int64)
            references["location"][indexes] = location + lengths.cumsum() - lengths
            location += int(lengths.sum())
        np.copyto(view_opaque(references), _UNCHANGED_REFERENCE, where=~is_included)
    return values


def decode_info(operator: str, content: bytes, layout: RowLayout, description: str) -> SegmentInfo:
    """Verify and describe the segment of which content is at least the part before the rows."""
    return _decode_header(operator, content, layout, description).info


def _decode_header(operator: str, content: bytes, layout: RowLayout, description: str) -> _Header:
    if len(content) < _HEADER.size or not content.startswith(_MAGIC):
        raise CorruptObjectError(f"{description} is corrupt: it has no segment header")
    _, version, fingerprint, since_epoch, epoch, entry_count = _HEADER.unpack_from(content)
    if version not in _CLASS_COUNTS:
        raise CorruptObjectError(f"{description} has format version {version}; this release reads 1 to {_VERSION}")
    if fingerprint != layout.fingerprint:
        raise CorruptObjectError(
            f"{description} is corrupt, or has another state schema or key group count than {operator!r}"
        )
    index_end = _get_header_bytes(version, entry_count, layout) - _CHECKSUM_BYTES
    checksum = xxhash.xxh3_64_intdigest(content[:index_end])
    if content[index_end : index_end + _CHECKSUM_BYTES] != checksum.to_bytes(_CHECKSUM_BYTES, "little"):
        raise CorruptObjectError(f"{description} is corrupt: its header does not match its checksum")
    index_start = index_end - entry_count * _INDEX_ENTRIES[version].itemsize
    entries = np.frombuffer(content[index_start:index_end], _INDEX_ENTRIES[version])
    if version == 1:
        packings = [RowPacking(np.zeros(layout.dtype.itemsize, np.uint8), np.ones(layout.dtype.itemsize, bool))]
    else:
        starts = range(_HEADER.size, index_start, get_packing_bytes(layout.dtype))
        packings = [decode_packing(content[start : start + starts.step], layout.dtype) for start in starts]
    row_count = int(entries["row_counts"].sum())
    info = SegmentInfo(operator, since_epoch, epoch, entries["key_group"].tobytes(), row_count, checksum)
    return _Header(info, version, packings, entries, index_end + _CHECKSUM_BYTES)


def _get_header_bytes(version: int, entry_count: int, layout: RowLayout) -> int:
    packing_bytes = 0 if version == 1 else _CLASS_COUNTS[version] * get_packing_bytes(layout.dtype)
    return _HEADER.size + packing_bytes + entry_count * _INDEX_ENTRIES[version].itemsize + _CHECKSUM_BYTES


def is_cheaper_read_whole(info: SegmentInfo, key_groups: KeyGroupMask, size_bytes: int) -> bool:
    """Return whether one read of size_bytes of a segment costs less than a read for each run of key_groups in it."""
    is_needed = key_groups[info.get_key_groups()]
    run_count = np.count_nonzero(np.diff(is_needed, prepend=False) & is_needed)
    max_unneeded_bytes = REQUEST_COST_BYTES * min(1.0, run_count * _EXTRA_REQUEST_COST_RATIO)
    return bool((1 - is_needed.mean()) * size_bytes <= max_unneeded_bytes)


def read_rows(
    source: ByteSource, size_bytes: int, info: SegmentInfo, key_groups: KeyGroupMask, layout: RowLayout
) -> SegmentRows:
    """Read and verify the rows of key_groups, without their values. Any thread may call it."""
    # The version and the size of the packed rows are in the header, so these are upper bounds.
    prefix_bytes = _get_header_bytes(_VERSION, info.key_group_count, layout)
    rows_end = min(size_bytes, prefix_bytes + info.row_count * layout.dtype.itemsize)
    reads_all_rows = is_cheaper_read_whole(info, key_groups, rows_end)
    (prefix,) = source.read_ranges([(0, rows_end if reads_all_rows else min(prefix_bytes, size_bytes))])
    header = _decode_header(info.operator, prefix, layout, source.description)
    if header.info != info:
        raise CorruptObjectError(f"{source.description} is corrupt: it is not the segment that the manifest names")
    entries = header.entries
    class_ends = (entries["row_counts"] * np.array([packing.row_bytes for packing in header.packings])).cumsum(axis=1)
    lengths = class_ends[:, -1]
    offsets = header.size_bytes + lengths.cumsum() - lengths
    is_selected = key_groups[entries["key_group"]]
    row_source = create_memory_source(source.description, prefix) if reads_all_rows else source
    blocks = row_source.read_coalesced(offsets[is_selected], lengths[is_selected])
    source.verify_checksums(blocks, entries["checksum"][is_selected])
    parts, starts = [], [0] * len(blocks)
    for class_index, packing in enumerate(header.packings):
        ends = class_ends[is_selected, class_index].tolist()
        content = b"".join([block[start:end] for block, start, end in zip(blocks, starts, ends, strict=True)])
        row_count = int(entries["row_counts"][is_selected, class_index].sum())
        parts.append(packing.unpack_rows(content, row_count, layout.dtype).view(np.uint8))
        starts = ends
    records = np.concatenate(parts).view(layout.dtype)
    if header.version == 1:
        _convert_version_1_references(records, layout)
    else:
        records["hash"] = hashes = mix_integers(records["hash"])
        records["key_group"] = get_key_groups(hashes, layout.key_group_count)
    return SegmentRows(info, source, records, header.size_bytes + int(lengths.sum()))


def _convert_version_1_references(records: Records, layout: RowLayout) -> None:
    for name in layout.value_fields:
        stored = records[name].view(_VERSION_1_REFERENCE).copy()
        locations = np.where(stored["location"] == UNCHANGED, UNCHANGED, INCLUDED + stored["location"])
        has_value = stored["length"] > 0
        records[name]["location"], records[name]["checksum"] = locations * has_value, stored["checksum"] * has_value
