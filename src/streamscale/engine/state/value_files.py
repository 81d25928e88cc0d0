"""Reads values from their references, from local files and from segments. Any thread may call these functions."""

import mmap
import os
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import wait
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from streamscale.buffers import Buffer
from streamscale.engine.state.background import BackgroundIo
from streamscale.engine.state.layout import (
    MAX_INLINE_BYTES,
    OFFSET_BITS,
    OFFSET_MASK,
    VALUE_REFERENCE,
    Records,
    view_opaque,
)
from streamscale.engine.state.sources import MAX_GAP_BYTES, ByteSource, compute_checksums
from streamscale.storage.base import CorruptObjectError

# A larger column is unlikely to stay in the page cache.
MAX_MAPPED_BYTES = 1 << 30
_FIRST_CHUNK_LENGTH = 512
_CHUNK_GROWTH_FACTOR = 32
# NumPy gathers values without a Python call for each, but copies them three times and has a fixed cost per file.
_MIN_GATHERED_COUNT = 400
_MAX_GATHERED_BYTES = 1000
_INLINE_VALUE = np.dtype(
    {"names": ["value"], "formats": [f"S{MAX_INLINE_BYTES}"], "itemsize": VALUE_REFERENCE.itemsize}
)


class ValueFile:
    """A block of a stored segment, with the bookkeeping that only the compute thread uses."""

    is_local = False

    def __init__(self, file_id: int, source: ByteSource) -> None:
        self.file_id = file_id
        self.source = source
        self.size_bytes = 0
        self.fetch_cost_bytes = 0  # of the reads of single values from a block
        # A superset of the rows that refer to the file and that no copy covers.
        self.rows: list[NDArray[np.uint32]] = []
        self.copy_count = 0  # unfinished copies from or to the file
        # Set once no row refers to the file: the newest undo interval that may.
        self.last_undo_epoch: int | None = None

    def read_verified(self, references: Records) -> list[bytes]:
        """references must be sorted by location."""
        values = self.source.read_coalesced(references["location"] & OFFSET_MASK, references["length"].astype(np.int64))
        self.source.verify_checksums(values, references["checksum"])
        return values

    def read_concatenated(self, references: Records) -> memoryview:
        """Return the verified values, concatenated. Adjacent ones are not copied separately."""
        offsets, lengths = references["location"] & OFFSET_MASK, references["length"].astype(np.int64)
        (run_starts,) = np.append(True, offsets[1:] != (offsets + lengths)[:-1]).nonzero()
        source, ends = self.source, lengths.cumsum().tolist()
        content = memoryview(b"".join(source.read_coalesced(offsets[run_starts], np.add.reduceat(lengths, run_starts))))
        source.verify_checksums(map(content.__getitem__, map(slice, [0, *ends], ends)), references["checksum"])
        return content

    def announce_reads(self, references: Records) -> None:
        """Start the disk reads for read_verified, so that those of all files run in parallel."""


class LocalFile(ValueFile):
    """An append-only file. It stays open while any thread refers to it, even after its deletion."""

    is_local = True

    def __init__(self, file_id: int, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
        super().__init__(file_id, ByteSource(f"local state file {path}", partial(_read_file_ranges, self.descriptor)))
        self._mapping: mmap.mmap | bytes = b""
        # Read-ahead would multiply the bytes that a single value takes from the disk.
        os.posix_fadvise(self.descriptor, 0, 0, os.POSIX_FADV_RANDOM)
        weakref.finalize(self, os.close, self.descriptor)

    def write_values(self, location: int, values: Sequence[Buffer]) -> None:
        content, offset = memoryview(values[0] if len(values) == 1 else b"".join(values)), location & OFFSET_MASK
        while content:
            written_bytes = os.pwrite(self.descriptor, content, offset)
            content, offset = content[written_bytes:], offset + written_bytes

    def sync_data(self) -> None:
        os.fdatasync(self.descriptor)

    def get_mapping(self, end: int) -> mmap.mmap | bytes:
        """Return the file's content up to the offset end at least."""
        if end > len(mapping := self._mapping):
            if end > os.fstat(self.descriptor).st_size:
                raise CorruptObjectError(f"{self.source.description} is corrupt: it ends before byte {end}")
            mapping = self._mapping = mmap.mmap(self.descriptor, 0, access=mmap.ACCESS_READ)
            mapping.madvise(mmap.MADV_RANDOM)
        return mapping

    def announce_reads(self, references: Records) -> None:
        offsets = references["location"] & OFFSET_MASK
        ends = offsets + references["length"]
        has_gap = offsets[1:] - ends[:-1] > MAX_GAP_BYTES
        run_starts = [offsets.item(0), *offsets[1:][has_gap].tolist()]
        for start, end in zip(run_starts, [*ends[:-1][has_gap].tolist(), ends.item(-1)], strict=True):
            os.posix_fadvise(self.descriptor, start, end - start, os.POSIX_FADV_WILLNEED)


def build_references(values: Sequence[bytes]) -> tuple[Records, Sequence[bytes]]:
    """Return references that lack only the locations of values in files, and values with b"" for the inline ones."""
    references = np.zeros(len(values), VALUE_REFERENCE)
    references["length"] = lengths = np.fromiter(map(len, values), np.int64, len(values))
    inline_count = np.count_nonzero(is_inline := lengths <= MAX_INLINE_BYTES)
    if inline_count < len(values):
        references["checksum"] = compute_checksums(values)
    if not inline_count:
        return references, values
    if inline_count == len(values):
        inline_values, values = values, [b""] * len(values)
    else:
        inline_values = [value for value in values if len(value) <= MAX_INLINE_BYTES]
        values = [value if len(value) > MAX_INLINE_BYTES else b"" for value in values]
    references.view(_INLINE_VALUE)["value"][is_inline] = np.fromiter(inline_values, _INLINE_VALUE[0], inline_count)
    return references, values


def read_values(files: Mapping[int, ValueFile], background: BackgroundIo, references: Records) -> list[bytes]:
    is_inline = references["location"] <= OFFSET_MASK
    if (inline_count := np.count_nonzero(is_inline)) == len(references):
        return _read_inline_values(references)
    if inline_count:
        inline_values = iter(_read_inline_values(references.compress(is_inline)))
        other_values = iter(read_values(files, background, references.compress(~is_inline)))
        return [next(inline_values if each else other_values) for each in is_inline.tolist()]
    values: list[bytes] = []
    # Mappings save a system call per value, but their page faults are serial and hold the GIL. The chunks start
    # small, so that few values are read that way once the page cache has lost them.
    is_mappable = sum([file.size_bytes for file in files.values() if file.is_local]) <= MAX_MAPPED_BYTES
    while is_mappable and len(values) < len(references) and not background.has_recent_disk_read():
        chunk = references[len(values) : _CHUNK_GROWTH_FACTOR * len(values) + _FIRST_CHUNK_LENGTH]
        with background.measure_disk_reads(len(chunk)):
            if (chunk_values := _read_mapped_values(files, chunk)) is None:
                break
        values += chunk_values
    if len(values) < len(references):
        with background.measure_disk_reads(len(references) - len(values)):
            values += _read_sorted_values(files, background, references[len(values) :])
    return values


def _read_mapped_values(files: Mapping[int, ValueFile], references: Records) -> list[bytes] | None:
    """Return None if a value is not in a local file or does not match its checksum."""
    locations, lengths = references["location"], references["length"]
    file_ids, offsets = locations >> OFFSET_BITS, locations & OFFSET_MASK
    ends, length = offsets + lengths, int(lengths[0])
    max_ends = np.zeros(max(files) + 1, np.int64)
    np.maximum.at(max_ends, file_ids, ends)
    mappings = {}
    for file_id, max_end in enumerate(max_ends.tolist()):
        if max_end:
            if not isinstance(file := files[file_id], LocalFile):
                return None
            mappings[file_id] = file.get_mapping(max_end)
    if len(lengths) < _MIN_GATHERED_COUNT or length > _MAX_GATHERED_BYTES or np.count_nonzero(lengths != length):
        ranges = zip(file_ids.tolist(), offsets.tolist(), ends.tolist(), strict=True)
        values = [mappings[file_id][start:end] for file_id, start, end in ranges]
    else:
        array = np.empty(len(references), (np.void, length))
        for file_id, indexes in group_by_file(locations):
            # An element of this view starts at every byte.
            view = np.ndarray(len(mappings[file_id]) - length + 1, array.dtype, mappings[file_id], strides=(1,))
            array[indexes] = view[offsets.take(indexes)]
        values = array.tolist()
    return None if np.count_nonzero(compute_checksums(values) != references["checksum"]) else values


def _read_sorted_values(files: Mapping[int, ValueFile], background: BackgroundIo, references: Records) -> list[bytes]:
    locations = references["location"].copy()
    references = references.take(order := locations.argsort())
    locations = locations.take(order)
    readers: list[Callable[[], list[bytes]]] = []
    downloads = []
    for part in split_at_changes(locations >> OFFSET_BITS):
        if (file := files[int(locations[part.start]) >> OFFSET_BITS]).is_local:
            file.announce_reads(references[part])
            readers.append(partial(file.read_verified, references[part]))
        else:
            downloads.append(background.submit_read(partial(file.read_verified, references[part])))
            readers.append(downloads[-1].result)
    if downloads:
        with background.measure_download_wait():
            wait(downloads)
    values: list[bytes] = []
    for read in readers:
        values += read()
    unsorted = np.empty(len(values), object)
    unsorted[order] = np.fromiter(values, object, len(values))
    result: list[bytes] = unsorted.tolist()
    return result


def _read_inline_values(references: Records) -> list[bytes]:
    lengths = references["length"]
    common_length = int(np.bincount(lengths, minlength=1).argmax()) or 1
    view = np.ndarray(len(lengths), (np.void, common_length), references, strides=references.strides)
    values: list[bytes] = view.tolist()
    if len(indexes := (lengths != common_length).nonzero()[0]):
        content, size = view_opaque(references).tobytes(), references.itemsize
        for index, length in zip(indexes.tolist(), lengths.take(indexes).tolist(), strict=True):
            values[index] = content[index * size : index * size + length]
    return values


def group_by_file(locations: NDArray[np.int64]) -> Iterator[tuple[int, NDArray[np.int64]]]:
    """Yield each file ID but 0, with the indexes of its locations."""
    file_ids = locations >> OFFSET_BITS
    # NumPy sorts integers of up to 16 bits in linear time.
    file_ids = file_ids.astype(np.min_scalar_type(file_ids.max(initial=0)))
    order = file_ids.argsort(kind="stable")
    for part in split_at_changes(file_ids := file_ids[order]):
        if file_id := int(file_ids[part.start]):
            yield file_id, order[part]


def split_at_changes(labels: NDArray[Any]) -> list[slice]:
    """Return a slice for each distinct value of the ascending labels."""
    if len(labels) and labels[0] == labels[-1]:
        return [slice(0, len(labels))]
    bounds = [0, *((labels[1:] != labels[:-1]).nonzero()[0] + 1).tolist(), len(labels)]
    return [slice(start, stop) for start, stop in pairwise(bounds) if stop > start]


def _read_file_ranges(descriptor: int, ranges: Sequence[tuple[int, int]]) -> list[bytes]:
    return [os.pread(descriptor, length, offset) for offset, length in ranges]


def split_by_size(sizes: NDArray[np.int64], target_bytes: int) -> list[slice]:
    """Split sizes into consecutive slices, each of which exceeds target_bytes by less than its last element."""
    if len(sizes) and sizes.sum() <= target_bytes:
        return [slice(0, len(sizes))]
    return split_at_changes((np.cumsum(sizes) - sizes) // target_bytes)
