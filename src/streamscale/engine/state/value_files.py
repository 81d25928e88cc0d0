"""Reads values from their references, from local files and from segments. Any thread may call these functions."""

import mmap
import os
import resource
import time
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
from streamscale.engine.state.layout import MAX_INLINE_BYTES, OFFSET_BITS, OFFSET_MASK, VALUE_REFERENCE, Records
from streamscale.engine.state.sources import MAX_GAP_BYTES, ByteSource, compute_checksums
from streamscale.storage.base import CorruptObjectError

# Whether reads reach the disk is checked after each so many values.
_READ_CHUNK_LENGTH = 1024
# One call reads this much of a segment at most, so that it makes few requests and a slow one can be repeated.
_DOWNLOAD_SPAN_BYTES = 2 << 20
_INLINE_VALUE = np.dtype(
    {"names": ["value"], "formats": [f"S{MAX_INLINE_BYTES}"], "itemsize": VALUE_REFERENCE.itemsize}
)


class ValueFile:
    """A segment or a handover chunk, with the bookkeeping that only the compute thread uses."""

    is_local = False

    def __init__(self, file_id: int, source: ByteSource) -> None:
        self.file_id = file_id
        self.source = source
        self.size_bytes = 0
        # A superset of the rows that refer to the file and that no copy covers.
        self.rows: list[NDArray[np.uint32]] = []
        self.copy_count = 0  # unfinished copies from or to the file
        # Set once no row refers to the file: the newest undo interval that may.
        self.last_undo_epoch: int | None = None

    def read_verified(self, references: Records) -> list[bytes]:
        """references must be sorted by location."""
        values = self._read_values(references["location"] & OFFSET_MASK, references["length"].astype(np.int64))
        self.source.verify_checksums(values, references["checksum"])
        return values

    def _read_values(self, offsets: NDArray[np.int64], lengths: NDArray[np.int64]) -> list[bytes]:
        return self.source.read_coalesced(offsets, lengths)


class LocalFile(ValueFile):
    """An append-only file. It stays open while any thread refers to it, even after its deletion."""

    is_local = True

    def __init__(self, file_id: int, path: Path, background: BackgroundIo) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
        super().__init__(file_id, ByteSource(f"local state file {path}", partial(_read_file_ranges, self.descriptor)))
        self._background = background
        self._mapping: mmap.mmap | bytes = b""
        weakref.finalize(self, os.close, self.descriptor)

    def write_values(self, location: int, values: Sequence[Buffer]) -> None:
        content, offset = memoryview(b"".join(values)), location & OFFSET_MASK
        while content:
            written_bytes = os.pwrite(self.descriptor, content, offset)
            content, offset = content[written_bytes:], offset + written_bytes

    def _read_values(self, offsets: NDArray[np.int64], lengths: NDArray[np.int64]) -> list[bytes]:
        """Cached values are copied from a mapping. Its page faults would be serial and hold the GIL for others."""
        values: list[bytes] = []
        for start in range(0, len(offsets), _READ_CHUNK_LENGTH):
            chunk, block_count = slice(start, start + _READ_CHUNK_LENGTH), _count_read_blocks()
            blocked_s = time.monotonic() - time.thread_time()
            read_chunk = self._read_uncached if self._background.has_recent_disk_read() else self._read_cached
            values += read_chunk(offsets[chunk], lengths[chunk])
            if _count_read_blocks() > block_count:
                self._background.record_disk_read(time.monotonic() - time.thread_time() - blocked_s)
        return values

    def _read_uncached(self, offsets: NDArray[np.int64], lengths: NDArray[np.int64]) -> list[bytes]:
        if len(offsets) * MAX_GAP_BYTES < offsets[-1] - offsets[0]:
            # Announced reads run in parallel.
            for offset, length in zip(offsets.tolist(), lengths.tolist(), strict=True):
                os.posix_fadvise(self.descriptor, offset, length, os.POSIX_FADV_WILLNEED)
        return self.source.read_coalesced(offsets, lengths)

    def _read_cached(self, offsets: NDArray[np.int64], lengths: NDArray[np.int64]) -> list[bytes]:
        mapping = self._mapping
        if (end := int(offsets[-1] + lengths[-1])) > len(mapping):
            if end > os.fstat(self.descriptor).st_size:
                raise CorruptObjectError(f"{self.source.description} is corrupt: it ends before byte {end}")
            mapping = self._mapping = mmap.mmap(self.descriptor, 0, access=mmap.ACCESS_READ)
        return _slice_buffer(mapping, offsets, lengths)


def _slice_buffer(buffer: mmap.mmap | bytes, offsets: NDArray[np.int64], lengths: NDArray[Any]) -> list[bytes]:
    if np.count_nonzero(lengths != (length := int(lengths[0]))) or not length:
        return [buffer[start:end] for start, end in zip(offsets.tolist(), (offsets + lengths).tolist(), strict=True)]
    # An element of this array starts at every byte.
    elements = np.ndarray(len(buffer) - length + 1, f"V{length}", buffer, strides=(1,))
    values: list[bytes] = elements[offsets].tolist()
    return values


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
    references.view(_INLINE_VALUE)["value"][is_inline] = np.array(list(map(bytes, inline_values)), _INLINE_VALUE[0])
    return references, values


def read_values(files: Mapping[int, ValueFile], background: BackgroundIo, references: Records) -> list[bytes]:
    locations = references["location"].copy()
    if not np.count_nonzero(locations >> OFFSET_BITS):
        return _read_inline_values(references)
    references = references[order := locations.argsort()]
    locations = locations.take(order)
    readers: list[Callable[[], list[bytes]]] = []
    downloads = []
    for part in split_at_changes(locations >> OFFSET_BITS):
        if not (file_id := int(locations[part.start]) >> OFFSET_BITS):
            readers.append(partial(_read_inline_values, references[part]))
        elif not (file := files[file_id]).source.is_in_checkpoint_store:
            readers.append(partial(file.read_verified, references[part]))
        else:
            for span in split_at_changes(locations[part] // _DOWNLOAD_SPAN_BYTES):
                downloads.append(background.submit_read(partial(file.read_verified, references[part][span])))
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
    if not len(references):
        return []
    offsets = np.arange(len(references)) * references.itemsize
    return _slice_buffer(references.view(f"V{references.itemsize}").tobytes(), offsets, references["length"])


def group_by_file(locations: NDArray[np.int64]) -> Iterator[tuple[int, NDArray[np.int64]]]:
    """Yield each file ID but 0, with the indexes of its locations."""
    file_ids = locations >> OFFSET_BITS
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


def _count_read_blocks() -> int:
    return resource.getrusage(resource.RUSAGE_THREAD).ru_inblock


def _read_file_ranges(descriptor: int, ranges: Sequence[tuple[int, int]]) -> list[bytes]:
    return [os.pread(descriptor, length, offset) for offset, length in ranges]
