"""Verified range reads from a stored segment, a handover chunk or a local file."""

from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from streamscale.buffers import Buffer
from streamscale.storage.base import CorruptObjectError

MAX_GAP_BYTES = 8192
# Reading this much costs less than finding the gaps in it.
_MAX_UNSPLIT_BYTES = 64 << 10


class ByteSource(NamedTuple):
    description: str
    # Returns the bytes of each (offset, length).
    read_ranges: Callable[[Sequence[tuple[int, int]]], list[bytes]]
    content: bytes | None = None  # if it is in memory

    def read_coalesced(self, offsets: NDArray[np.int64], lengths: NDArray[Any]) -> list[bytes]:
        """Read ascending, disjoint ranges, with one request for each run of nearly adjacent ones."""
        if not len(offsets):
            return []
        if offsets[-1] - offsets[0] - int(lengths.sum()) > MAX_GAP_BYTES * len(offsets):
            return self.read_ranges(list(zip(offsets.tolist(), lengths.tolist(), strict=True)))
        ends = offsets + lengths
        first_offset, span_bytes = int(offsets[0]), int(ends[-1] - offsets[0])
        if span_bytes <= _MAX_UNSPLIT_BYTES:
            (run,) = self.read_ranges([(first_offset, span_bytes)])
            bounds = zip(offsets.tolist(), ends.tolist(), strict=True)
            return [run[start - first_offset : end - first_offset] for start, end in bounds]
        has_gap = offsets[1:] - ends[:-1] > MAX_GAP_BYTES
        is_first = np.append(True, has_gap)
        run_offsets, run_indexes = offsets[is_first], np.cumsum(is_first) - 1
        run_lengths = ends[np.append(has_gap, True)] - run_offsets
        ranges = list(zip(run_offsets.tolist(), run_lengths.tolist(), strict=True))
        runs = self.read_ranges(ranges)
        starts = offsets - run_offsets[run_indexes]
        slices = zip(run_indexes.tolist(), starts.tolist(), (starts + lengths).tolist(), strict=True)
        return [runs[run_index][start:end] for run_index, start, end in slices]

    def verify_checksums(self, buffers: Iterable[Buffer], expected: NDArray[np.uint64]) -> None:
        if list(map(xxhash.xxh3_64_intdigest, buffers)) != expected.tolist():
            raise CorruptObjectError(f"{self.description} is corrupt: its content does not match its checksum")


def compute_checksums(buffers: Sequence[Buffer]) -> NDArray[np.uint64]:
    return np.fromiter(map(xxhash.xxh3_64_intdigest, buffers), np.uint64, len(buffers))


def create_memory_source(description: str, content: bytes) -> ByteSource:
    return ByteSource(
        description, lambda ranges: [content[start : start + length] for start, length in ranges], content
    )
