"""Growable arrays that move from process memory to a checksummed, memory-mapped file once they are large."""

import math
import mmap
import os
import resource
import sys
import time
from collections.abc import Iterator
from operator import mul
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from streamscale.engine.state.layout import Rows, view_opaque
from streamscale.graph.key_groups import mix_integers
from streamscale.storage.base import CorruptObjectError

MAX_IN_MEMORY_BYTES = 64 << 20
# Bounds the verified copies that a read of one field or a scan makes.
_CHUNK_LENGTH = 16384
# For this long after a gather has read from the disk, each gather first requests all of its pages.
_UNCACHED_HORIZON_S = 10.0


class SpillingArray:
    """Elements are verified after they are read from the file, so no later change of the file reaches a result."""

    def __init__(self, dtype: DTypeLike, length: int, path: Path) -> None:
        self._data: NDArray[Any] = np.zeros(0, dtype)
        # One for each element, once they are in a file.
        self._checksums: NDArray[np.uint32] | None = None
        self._mappings: list[tuple[mmap.mmap, int]] = []  # of the data and the checksums, with their element sizes
        self._disk_read_time_s = -math.inf
        self._path = path
        self._word_dtype = np.dtype(f"u{math.gcd(4, self._data.itemsize)}")
        word_count = self._data.itemsize // self._word_dtype.itemsize
        self._multipliers = mix_integers(np.arange(word_count)).astype(np.uint32) | 1
        self._multiplier_values: list[int] = self._multipliers.tolist()
        self._word_format: Any = self._word_dtype.char
        self.grow(length)

    def __len__(self) -> int:
        return len(self._data)

    @property
    def size_bytes(self) -> int:
        return self._data.nbytes

    def take(self, indexes: Rows) -> NDArray[Any]:
        if self._checksums is None:
            return self._data.take(indexes)
        block_count = count_read_blocks()
        if time.monotonic() - self._disk_read_time_s < _UNCACHED_HORIZON_S:
            self._request_pages(indexes)
        elements = self._data.take(indexes)
        self._verify_elements(elements, self._checksums.take(indexes))
        if count_read_blocks() > block_count:
            self._disk_read_time_s = time.monotonic()
        return elements

    def read_element(self, index: int) -> bytes:
        """Like take for one index, at a tenth of its cost."""
        content = self._data[index : index + 1].tobytes()
        if self._checksums is not None:
            checksum = sum(map(mul, memoryview(content).cast(self._word_format), self._multiplier_values))
            if checksum & 0xFFFFFFFF != self._checksums.item(index):
                raise CorruptObjectError(f"local state file {self._path} is corrupt: it does not match its checksums")
        return content

    def read_integer(self, index: int) -> int:
        """Like read_element, for an array of unsigned integers."""
        if self._checksums is None:
            return int(self._data.item(index))
        return int.from_bytes(self.read_element(index), sys.byteorder)

    def put(self, indexes: Rows, elements: NDArray[Any]) -> None:
        """Of several elements with the same index, the last one remains."""
        self._data.put(indexes, elements)
        if self._checksums is not None:
            self._checksums.put(indexes, self._compute_checksums(elements))

    def read_field(self, name: str, indexes: Rows) -> NDArray[Any]:
        field = self._data[name]
        if self._checksums is None:
            return view_opaque(field)[indexes].view(field.dtype)
        values = np.empty(len(indexes), field.dtype)
        for start in range(0, len(indexes), _CHUNK_LENGTH):
            chunk = slice(start, start + _CHUNK_LENGTH)
            view_opaque(values)[chunk] = view_opaque(self.take(indexes[chunk])[name])
        return values

    def write_field(self, name: str, indexes: Rows, values: Any) -> None:
        if self._checksums is None:
            self._data[name][indexes] = values
        else:
            elements = self.take(indexes)
            elements[name] = values
            self.put(indexes, elements)

    def scan_chunks(self, length: int) -> Iterator[tuple[int, NDArray[Any]]]:
        """Yield the first length elements as views, each with its first index. Each is verified after its use."""
        for start in range(0, length, _CHUNK_LENGTH):
            elements = self._data[start : min(start + _CHUNK_LENGTH, length)]
            for mapping, element_bytes in self._mappings:
                offset = start * element_bytes // mmap.PAGESIZE * mmap.PAGESIZE
                mapping.madvise(mmap.MADV_WILLNEED, offset, (start + len(elements)) * element_bytes - offset)
            yield start, elements
            if self._checksums is not None:
                self._verify_elements(elements, self._checksums[start : start + len(elements)])

    def grow(self, length: int) -> None:
        """Extend the array to length elements with zeros, whose checksum is zero."""
        if length * self._data.itemsize <= MAX_IN_MEMORY_BYTES:
            # realloc remaps the pages of a large array instead of copying them.
            self._data.resize(length, refcheck=False)
            return
        is_new = self._checksums is None
        checksums = self._compute_checksums(self._data) if self._checksums is None else self._checksums
        self._path.parent.mkdir(parents=True, exist_ok=True)
        data_mapping = _map_file(self._path, self._data, length, is_new)
        checksum_mapping = _map_file(self._path.with_suffix(".checksums"), checksums, length, is_new)
        self._mappings = [(data_mapping, self._data.itemsize), (checksum_mapping, checksums.itemsize)]
        self._data = np.frombuffer(data_mapping, self._data.dtype)
        self._checksums = np.frombuffer(checksum_mapping, np.uint32)

    def delete_files(self) -> None:
        if self._checksums is not None:
            self._path.unlink(missing_ok=True)
            self._path.with_suffix(".checksums").unlink(missing_ok=True)

    def _request_pages(self, indexes: Rows) -> None:
        """Start the disk reads of these elements in parallel. Page faults would wait for one after the other."""
        for mapping, element_bytes in self._mappings if len(indexes) else ():
            offsets = indexes * element_bytes
            pages = np.unique(np.append(offsets, offsets + element_bytes - 1) // mmap.PAGESIZE)
            has_gap = np.diff(pages) > 1
            first_pages, last_pages = pages[np.append(True, has_gap)], pages[np.append(has_gap, True)]
            for first, last in zip(first_pages.tolist(), last_pages.tolist(), strict=True):
                mapping.madvise(mmap.MADV_WILLNEED, first * mmap.PAGESIZE, (last - first + 1) * mmap.PAGESIZE)

    def _compute_checksums(self, elements: NDArray[Any]) -> NDArray[np.uint32]:
        """Sum each element's words times odd multipliers. They are invertible, so any change to one word shows."""
        words = np.ascontiguousarray(elements, self._data.dtype).view(self._word_dtype)
        checksums: NDArray[np.uint32] = np.einsum("ij,j", words.reshape(-1, len(self._multipliers)), self._multipliers)
        return checksums

    def _verify_elements(self, elements: NDArray[Any], checksums: NDArray[np.uint32]) -> None:
        if np.count_nonzero(self._compute_checksums(elements) != checksums):
            raise CorruptObjectError(f"local state file {self._path} is corrupt: it does not match its checksums")


class RecordArray(SpillingArray):
    """Adds a write-back cache of one batch's elements, so that all its reads and writes cost one gather and scatter."""

    def __init__(self, dtype: DTypeLike, length: int, path: Path) -> None:
        super().__init__(dtype, length, path)
        self._cached_indexes: Rows | None = None
        self._cached_elements = self._data[:0].copy()
        self._is_dirty = False

    def cache_elements(self, indexes: Rows, elements: NDArray[Any]) -> None:
        """Take ownership of elements, which must equal take(indexes)."""
        self._flush_cache()
        self._cached_indexes, self._cached_elements = indexes.copy(), elements

    def take(self, indexes: Rows) -> NDArray[Any]:
        if self._access_cache(indexes):
            return view_opaque(self._cached_elements).copy().view(self._data.dtype)
        return super().take(indexes)

    def read_element(self, index: int) -> bytes:
        self._flush_cache()
        return super().read_element(index)

    def put(self, indexes: Rows, elements: NDArray[Any]) -> None:
        self._flush_cache()
        super().put(indexes, elements)

    def read_field(self, name: str, indexes: Rows) -> NDArray[Any]:
        if self._access_cache(indexes):
            return view_opaque(field := self._cached_elements[name]).copy().view(field.dtype)
        return super().read_field(name, indexes)

    def write_field(self, name: str, indexes: Rows, values: Any) -> None:
        if self._access_cache(indexes):
            self._cached_elements[name], self._is_dirty = values, True
        else:
            super().write_field(name, indexes, values)

    def scan_chunks(self, length: int) -> Iterator[tuple[int, NDArray[Any]]]:
        self._flush_cache()
        return super().scan_chunks(length)

    def _access_cache(self, indexes: Rows) -> bool:
        """Return whether the cache holds exactly indexes. Otherwise flush it."""
        cached = self._cached_indexes
        if cached is not None and len(cached) == len(indexes) and not np.count_nonzero(cached != indexes):
            return True
        self._flush_cache()
        return False

    def _flush_cache(self) -> None:
        if self._cached_indexes is not None:
            if self._is_dirty:
                super().put(self._cached_indexes, self._cached_elements)
            self._cached_indexes, self._cached_elements, self._is_dirty = None, self._data[:0].copy(), False


def count_read_blocks() -> int:
    """Return the blocks of 512 bytes that the current thread has read from disks."""
    return resource.getrusage(resource.RUSAGE_THREAD).ru_inblock


def _map_file(path: Path, current: NDArray[Any], length: int, is_new: bool) -> mmap.mmap:
    with open(path, "w+b" if is_new else "r+b") as file:
        if is_new:
            file.write(current.view(np.uint8).data)
            file.flush()
        # Allocation reports a full disk here; a write to a sparse mapping would raise SIGBUS.
        os.posix_fallocate(file.fileno(), 0, length * current.itemsize)
        mapping = mmap.mmap(file.fileno(), length * current.itemsize)
    mapping.madvise(mmap.MADV_RANDOM)  # Read-ahead would read megabytes for one element.
    return mapping
