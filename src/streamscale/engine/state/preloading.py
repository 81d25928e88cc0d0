"""Downloads the parts of segments that a restore will probably read, before it starts. See journal/early-restore.md.

Stored objects never change, so a wrong prediction costs only its reads.
"""

import math
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from streamscale.checkpoint.references import REQUEST_COST_BYTES, ObjectRange, SegmentRef
from streamscale.engine.state.layout import RowLayout
from streamscale.engine.state.loading import STEP_ROW_COUNT
from streamscale.engine.state.segments import INCLUDED, SegmentRows, is_cheaper_read_whole, read_rows
from streamscale.engine.state.sources import ByteSource
from streamscale.engine.state.value_files import split_by_size
from streamscale.engine.state.values import COPY_BYTES
from streamscale.graph.assignment import KeyGroupMask
from streamscale.protocol.download_limit import MAX_CONCURRENCY
from streamscale.storage.base import RangeReader, StoreError, merge_ranges

# The downloads stay in memory for this long, which covers the detection of a failure and the restore.
RETENTION_S = 15.0
_THREAD_COUNT = 32

Ranges = Sequence[tuple[int, int]]  # (offset in the object, length)


class _Span(NamedTuple):
    start: int
    end: int
    content: Future[bytes | None]  # None if the read has failed


class PreloadingReader:
    """A RangeReader that answers from the downloads of preload_segments where it can."""

    def __init__(self, reader: RangeReader, max_bytes: int) -> None:
        self.read_thread_count = reader.read_thread_count
        self.hit_bytes = 0  # that get_ranges has returned from a preload
        self._reader = reader
        self._max_bytes = max_bytes
        self._preload: _Preload | None = None

    def preload_segments(
        self, segments: Sequence[tuple[SegmentRef, KeyGroupMask, RowLayout]], priority: float = 1.0
    ) -> None:
        """Replace any earlier preload by one of the rows and values of each segment's key groups.

        A saturated store or link serves concurrent reads alike, so priority, at most 1, scales their number.
        """
        self.discard_preload()
        self._preload = _Preload(self._reader, self._max_bytes, math.ceil(priority * MAX_CONCURRENCY))
        self._preload.start_reads(segments)

    def stop_preload(self) -> None:
        """Start no further read, because the restore makes its own. What has been requested stays available."""
        if self._preload:
            self._preload.is_stopped = True

    def discard_preload(self) -> None:
        if self._preload:
            self._preload.discard_spans()

    def get_ranges(self, path: str, ranges: Ranges) -> list[bytes]:
        if self._preload and (chunks := self._preload.find_ranges(path, ranges)):
            self.hit_bytes += sum(map(len, chunks))
            return chunks
        return self._reader.get_ranges(path, ranges)


def _list_value_spans(rows: SegmentRows, layout: RowLayout) -> Iterator[tuple[int, int]]:
    """Yield (start, end) in the segment. They follow the blocks of a restore, whose reads each need a single span."""
    for first_row in range(0, len(rows.records), STEP_ROW_COUNT):
        for name in layout.value_fields:
            references = rows.records[name][first_row : first_row + STEP_ROW_COUNT]
            references = references.compress(references["location"] >= INCLUDED)
            ranges = np.column_stack([references["location"] + (rows.values_offset - INCLUDED), references["length"]])
            for part in split_by_size(ranges[:, 1], COPY_BYTES) if len(ranges) else ():
                yield from zip(*merge_ranges(ranges[part].tolist()), strict=True)


class _Preload:
    def __init__(self, reader: RangeReader, max_bytes: int, block_thread_count: int) -> None:
        self.is_stopped = False
        # Its threads end once nothing refers to it.
        self._block_executor = ThreadPoolExecutor(min(block_thread_count, reader.read_thread_count), "state-block")
        self._reader = reader
        self._free_bytes = max_bytes
        self._spans: dict[str, list[_Span]] = {}  # by path
        self._lock = threading.Lock()
        self._expiry = threading.Timer(RETENTION_S, self.discard_spans)

    def start_reads(self, segments: Sequence[tuple[SegmentRef, KeyGroupMask, RowLayout]]) -> None:
        executor = ThreadPoolExecutor(min(_THREAD_COUNT, self._reader.read_thread_count), "state-preload")
        for segment in reversed(segments):  # More of the newest values are live.
            executor.submit(self._read_segment, *segment)
        executor.shutdown(wait=False)
        self._expiry.daemon = True
        self._expiry.start()

    def discard_spans(self) -> None:
        self._expiry.cancel()
        with self._lock:
            self.is_stopped, self._spans = True, {}

    def find_ranges(self, path: str, ranges: Ranges) -> list[bytes] | None:
        """Return None unless all of ranges have been requested, and can be read."""
        spans, chunks = self._spans.get(path, ()), []
        for offset, length in ranges:
            span = next((each for each in spans if each.start <= offset <= each.end - length), None)
            if span is None or (content := span.content.result()) is None:
                return None
            chunks.append(content[offset - span.start : offset - span.start + length])
        return chunks

    def _read_segment(self, segment: SegmentRef, key_groups: KeyGroupMask, layout: RowLayout) -> None:
        location = segment.location
        source = ByteSource(location.path, lambda ranges: self._read_ranges(location, ranges))
        with suppress(StoreError):  # The restore meets the error again, and reports it.
            if location.length <= REQUEST_COST_BYTES and is_cheaper_read_whole(
                segment.info, key_groups, location.length
            ):
                source.read_ranges([(0, location.length)])
            rows = read_rows(source, location.length, segment.info, key_groups, layout)
            for start, end in _list_value_spans(rows, layout):
                span = location.path, location.offset + start, location.offset + end
                if end - start <= REQUEST_COST_BYTES:
                    self._download_span(*span)
                else:
                    self._block_executor.submit(self._download_span, *span)

    def _read_ranges(self, location: ObjectRange, relative_ranges: Ranges) -> list[bytes]:
        ranges = [(location.offset + offset, length) for offset, length in relative_ranges]
        for start, end in zip(*merge_ranges(ranges), strict=True):
            self._download_span(location.path, start, end)
        if (chunks := self.find_ranges(location.path, ranges)) is None:
            raise StoreError(f"the preload of {location.path} has ended")
        return chunks

    def _download_span(self, path: str, start: int, end: int) -> None:
        span, content = _Span(start, end, Future()), None
        with self._lock:
            spans = self._spans.setdefault(path, [])
            is_covered = any(each.start <= start and end <= each.end for each in spans)
            if is_covered or self.is_stopped or end - start > self._free_bytes:
                return
            self._free_bytes -= end - start
            spans.append(span)
        try:
            (content,) = self._reader.get_ranges(path, [(start, end - start)])
        finally:
            span.content.set_result(content)
