"""Applies segments to the table and drops key groups from it, in steps of a few milliseconds."""

from collections import deque
from collections.abc import Generator, Iterator, Sequence
from concurrent.futures import Future
from functools import partial

import numpy as np

from streamscale.checkpoint.references import REQUEST_COST_BYTES, SegmentRef
from streamscale.engine.state.background import BackgroundIo
from streamscale.engine.state.index import NO_ROW
from streamscale.engine.state.layout import OFFSET_MASK, Records, view_opaque
from streamscale.engine.state.segments import INCLUDED, UNCHANGED, SegmentRows, is_cheaper_read_whole, read_rows
from streamscale.engine.state.sources import ByteSource, create_memory_source
from streamscale.engine.state.table import RowTable
from streamscale.graph.assignment import KeyGroupMask
from streamscale.records.grouping import group_identities
from streamscale.storage.base import CorruptObjectError

# Yields True after a step of work, and False when it must wait for a background thread.
Task = Iterator[bool]
# A task that returns the bytes of the rows that it has loaded.
LoadTask = Generator[bool, None, int]

STEP_ROW_COUNT = 16384
_READ_AHEAD_BYTES = 32 << 20
_READ_AHEAD_COUNT = 64
# Small segments are read whole, which saves the requests for their values. This bounds the rows' delay.
MAX_WHOLE_READ_BYTES = 16 << 20


class SegmentLoader:
    def __init__(self, table: RowTable, background: BackgroundIo) -> None:
        self.imported_bytes = 0  # of the values that came with their rows, in all loads
        self._table = table
        self._background = background

    def drop_key_groups(self, key_groups: KeyGroupMask) -> Task:
        if key_groups.any():
            rows = self._table.select_rows(key_groups)
            for start in range(0, len(rows), STEP_ROW_COUNT):
                yield True
                self._table.free_rows(rows[start : start + STEP_ROW_COUNT])

    def load_segments(self, segments: Sequence[tuple[SegmentRef, KeyGroupMask]], is_limited: bool) -> LoadTask:
        """Apply the rows of each segment's key groups, oldest first, and return their bytes. Values stay remote."""
        row_bytes = whole_read_bytes = 0
        layout = self._table.layout
        # Limited reads must not occupy the threads for which records may wait.
        submit = self._background.submit_download if is_limited else self._background.submit_read
        read_segment = self._read_limited_segment if is_limited else self._read_segment
        bases = [(segment, key_groups) for segment, key_groups in segments if segment.info.since_epoch == 0]
        self._table.reserve_rows(int(sum(_estimate_row_count(*base) for base in bases)))
        unread = deque(segments)
        reads: deque[tuple[Future[SegmentRows], float]] = deque()
        buffered_bytes = 0.0
        while unread or reads:
            while unread and len(reads) < (_READ_AHEAD_COUNT if buffered_bytes < _READ_AHEAD_BYTES else 2):
                segment, key_groups = unread.popleft()
                is_whole = segment.location.length <= min(REQUEST_COST_BYTES, MAX_WHOLE_READ_BYTES - whole_read_bytes)
                is_whole = is_whole and is_cheaper_read_whole(segment.info, key_groups, segment.location.length)
                whole_read_bytes += is_whole * segment.location.length
                future = submit(partial(read_segment, segment, key_groups, is_whole))
                size_bytes = _estimate_row_count(segment, key_groups) * layout.dtype.itemsize
                reads.append((future, size_bytes))
                buffered_bytes += size_bytes
            future, size_bytes = reads.popleft()
            while not future.done():
                yield False
            yield from self.apply_rows(future.result(), is_stored=True)
            buffered_bytes -= size_bytes
            row_bytes += future.result().records.nbytes
        return row_bytes

    def apply_rows(self, segment: SegmentRows, is_stored: bool) -> Task:
        """The values of a segment that is not stored were verified by its sender, and will be at each read."""
        has_only_new_keys = not self._table.key_group_row_counts.take(segment.records["key_group"]).any()
        for start in range(0, len(segment.records), STEP_ROW_COUNT):
            records = segment.records[start : start + STEP_ROW_COUNT]
            if has_only_new_keys:
                self._resolve_references(segment, records, np.zeros(len(records), records.dtype), is_stored)
                self._table.insert_records(records)
            else:
                rows, previous = self._table.index.find_rows(records["hash"].copy(), records["tag"])
                self._resolve_references(segment, records, previous, is_stored)
                is_new = rows == NO_ROW
                self._table.replace_records(rows[~is_new], records.compress(~is_new), previous.compress(~is_new))
                if is_new.any():
                    self._table.insert_records(records.compress(is_new))
            yield True

    def download_values(self) -> Task:
        for value_log in self._table.value_logs.values():
            while value_log.count_remote_bytes():
                yield value_log.run_step()

    def _read_limited_segment(self, segment: SegmentRef, key_groups: KeyGroupMask, is_whole: bool) -> SegmentRows:
        row_bytes = _estimate_row_count(segment, key_groups) * self._table.layout.dtype.itemsize
        size_bytes, request_count = (segment.location.length, 1) if is_whole else (row_bytes, 2)
        with self._background.read_limiter.acquire_permit(size_bytes, request_count):
            return self._read_segment(segment, key_groups, is_whole)

    def _read_segment(self, segment: SegmentRef, key_groups: KeyGroupMask, is_whole: bool) -> SegmentRows:
        """Runs on a background thread."""
        location = segment.location
        description = f"state segment {location.path} (offset {location.offset})"
        read_ranges = partial(self._background.read_ranges, location)
        source = ByteSource(description, read_ranges)
        if is_whole:
            source = create_memory_source(description, source.read_ranges([(0, location.length)])[0])
        rows = read_rows(source, location.length, segment.info, key_groups, self._table.layout)
        # Releases up to 0.4 stored a row once for each time that the selection of BatchState.update named it.
        indexes = group_identities(rows.records["hash"], rows.records["tag"]).get_first_indexes()
        return rows if len(indexes) == len(rows.records) else rows._replace(records=rows.records.take(np.sort(indexes)))

    def _resolve_references(
        self, segment: SegmentRows, records: Records, previous_records: Records, is_stored: bool
    ) -> None:
        """Convert the references in records from their stored form."""
        for name, value_log in self._table.value_logs.items():
            references, previous = records[name], previous_records[name]
            is_omitted, is_in_segment = references["location"] == UNCHANGED, references["location"] >= INCLUDED
            if (is_omitted & (previous["length"] == 0)).any():
                raise CorruptObjectError(f"{segment.source.description} needs a value that no earlier segment holds")
            # A merged delta can repeat values that an earlier prefetch round has downloaded.
            is_repeated = is_in_segment & (previous["location"] > OFFSET_MASK)
            is_repeated &= (previous["checksum"] == references["checksum"]) & (previous["epoch"] == references["epoch"])
            if len(indexes := np.flatnonzero(is_in_segment & ~is_repeated)):
                offsets = references["location"][indexes] + (segment.values_offset - INCLUDED)
                lengths, source = references["length"][indexes].astype(np.int64), segment.source
                if source.content is None:
                    locations = value_log.add_blocks(source, offsets, lengths)
                elif not is_stored and (end := offsets[-1] + lengths[-1]) - offsets[0] == lengths.sum():
                    locations = value_log.import_values([memoryview(source.content)[offsets[0] : end]], lengths)
                else:
                    values = source.read_coalesced(offsets, lengths)
                    source.verify_checksums(values, references["checksum"][indexes])
                    locations = value_log.import_values(values, lengths)
                references["location"][indexes] = locations
                self.imported_bytes += 0 if source.content is None else int(lengths.sum())
            np.copyto(view_opaque(references), view_opaque(previous), where=is_omitted | is_repeated)


def _estimate_row_count(segment: SegmentRef, key_groups: KeyGroupMask) -> float:
    return segment.info.row_count * int(np.count_nonzero(key_groups)) / segment.info.key_group_count
