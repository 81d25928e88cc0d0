"""The values of one "bytes" column, in append-only local files and in segments not yet downloaded.

Downloading a block and reclaiming a mostly dead local file are the same operation: a background thread copies the
live values, then the compute thread updates their locations.
"""

import os
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, wait
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any, Literal

import numpy as np
import xxhash
from numpy.typing import NDArray

from streamscale.buffers import Buffer
from streamscale.engine.state.arrays import SpillingArray
from streamscale.engine.state.background import BackgroundIo
from streamscale.engine.state.copies import ValueCopy
from streamscale.engine.state.disk_quota import DiskQuota
from streamscale.engine.state.fetches import ValueFetcher
from streamscale.engine.state.layout import MAX_INLINE_BYTES, OFFSET_BITS, OFFSET_MASK, Records, Rows
from streamscale.engine.state.lent_values import BorrowedFile, Lender, LentValues
from streamscale.engine.state.segments import ValueReader
from streamscale.engine.state.sources import ByteSource
from streamscale.engine.state.value_files import (
    LocalFile,
    ValueFile,
    build_references,
    group_by_file,
    read_values,
    split_by_size,
)
from streamscale.engine.state.warm_copies import WarmCopies, compute_identities

MAX_VALUE_BYTES = 1 << 30
MIN_FILE_BYTES = 2 << 20
COPY_BYTES = 2 << 20
# Enough to occupy the download threads while the compute thread runs a task.
_MAX_QUEUED_COPY_COUNT = 64
_MAX_FILE_BYTES = 512 << 20
# Gigabytes of dirty pages would be written back at once, and block reads and commits (journal/uncached-state.md).
_MIN_SYNCED_FILE_BYTES = 16 << 20
_TARGET_FILE_COUNT = 32
# Dead bytes per live byte. Reclaiming a byte at the lower ratio copies 8, so the limit follows DiskQuota.free_ratio.
_MAX_GARBAGE_RATIO = 0.12
_RELAXED_GARBAGE_RATIO = 0.6

# Copied values are colder than written ones, so they go to separate files, which stay dense for longer.
_Stream = Literal["written", "copied"]


class ValueLog:
    def __init__(
        self,
        records: SpillingArray,
        field_name: str,
        directory: Path,
        background: BackgroundIo,
        quota: DiskQuota,
        warm_copies: WarmCopies,
    ) -> None:
        # A rollback to an earlier epoch would need values that were deleted to free disk space.
        self.min_rollback_epoch = 0
        self.max_value_bytes = 0  # of all values that it has held
        self.has_been_read = False
        self.read_bytes = 0  # in all calls of read_rows
        self._warm_copies = warm_copies
        self._records = records
        self._field_name = field_name
        self._quota = quota
        self._directory = directory
        self._background = background
        self._files: dict[int, ValueFile] = {}
        self.fetcher = ValueFetcher(self._files, background)
        self._blocks: dict[int, ValueFile] = {}  # the parts of stored segments
        self._borrowed_files: dict[str, BorrowedFile] = {}  # by the lender's address
        self.lent = LentValues(self._files, background)
        # By file ID.
        self._live_bytes = np.zeros(1, np.int64)
        self._is_allocated = np.zeros(1, bool)
        self._is_remote = np.zeros(1, bool)
        self._active_files: dict[_Stream, LocalFile] = {}
        self._copies: dict[int, ValueCopy] = {}
        self._copy_keys = count()
        self._completed_keys: deque[int] = deque()  # keys of _copies, appended by background threads
        self._has_changed = False

    @property
    def is_reclaiming(self) -> bool:
        return any(copy.source.is_local for copy in self._copies.values())

    def count_remote_bytes(self) -> int:
        """Return the bytes of the live values that are still in the checkpoint store."""
        return int(self._live_bytes[self._is_remote].sum()) - self.count_borrowed_bytes() if self._blocks else 0

    def count_borrowed_bytes(self) -> int:
        return sum([self._live_bytes.item(file.file_id) for file in self._borrowed_files.values()])

    def locate_borrowed_values(self, lender: Lender, references: Records, previous: Records) -> None:
        """Convert the references of a Loan, which the caller must retain at once. previous is from an earlier loan."""
        if not (is_lent := references["location"] > OFFSET_MASK).any():
            return
        if (file := self._borrowed_files.get(lender.address)) is None:
            file = BorrowedFile(self._allocate_file_id(is_remote=True), lender, self._field_name)
            self._files[file.file_id] = self._borrowed_files[lender.address] = file
        file.lender = lender  # A copy may have kept the file since an earlier attempt.
        file.rows.clear()  # Only a download of the whole file would need them.
        previous_ids = previous["location"] >> OFFSET_BITS
        is_local = (previous_ids > 0) & ~self._is_remote.take(previous_ids)
        is_local &= (previous["checksum"] == references["checksum"]) & (previous["epoch"] == references["epoch"])
        locations = references["location"] & OFFSET_MASK | file.file_id << OFFSET_BITS
        np.copyto(references["location"], np.where(is_local, previous["location"], locations), where=is_lent)

    def replace_lender(self, lender: Lender) -> None:
        if file := self._borrowed_files.get(lender.address):
            file.lender = lender

    def request_borrowed_values(self, rows: Rows, references: Records) -> list[Future[None]]:
        """Start to copy the values of distinct rows that are still at a lender. Return the copies that cover them."""
        return self._request_from_lenders(rows, self._import_warm_values(rows, references))

    def is_borrowed(self, references: Records) -> NDArray[np.bool_]:
        return np.isin(references["location"] >> OFFSET_BITS, [file.file_id for file in self._borrowed_files.values()])

    def create_loan_copies(self, rows: Rows, references: Records) -> Iterator[ValueCopy]:
        """Yield copies of the values that are still at a lender. No read waits for one until it has started."""
        for file in self._borrowed_files.values():
            (indexes,) = (references["location"] >> OFFSET_BITS == file.file_id).nonzero()
            for copy in self._create_copies(file, rows[indexes], references.take(indexes)):
                copy.is_optional = True
                yield copy

    def copy_borrowed_values(self, rows: Rows) -> None:
        """Block until no value of rows is at a lender."""
        self._copy_borrowed_values(rows, self._records.read_field(self._field_name, rows))

    def append_values(self, values: Sequence[bytes]) -> Iterator[tuple[slice, Records]]:
        """Write values in parts, and yield each part with its references, which the caller must retain at once."""
        if (max_length := max(map(len, values), default=0)) > MAX_VALUE_BYTES:
            raise ValueError(f"a state value has {max_length} bytes; the limit is {MAX_VALUE_BYTES}")
        references, values = build_references(values)
        lengths = references["length"].astype(np.int64) * (references["length"] > MAX_INLINE_BYTES)
        for part in split_by_size(lengths, min(COPY_BYTES, self._quota.max_unmeasured_bytes)):
            if np.count_nonzero(lengths[part]):
                file, locations = self._reserve_space("written", lengths[part])
                file.write_values(int(locations[0]), values[part])
                np.copyto(references["location"][part], locations, where=lengths[part] > 0)
            yield part, references[part]

    def import_values(self, content: Sequence[Buffer], lengths: NDArray[np.int64]) -> NDArray[np.int64]:
        """Write the concatenated values, and return their locations, which the caller must retain at once."""
        file, locations = self._reserve_space("copied", lengths)
        file.write_values(int(locations[0]), content)
        return locations

    def add_blocks(self, source: ByteSource, offsets: NDArray[np.int64], lengths: NDArray[Any]) -> NDArray[np.int64]:
        """Return locations for a stored segment's values at ascending offsets. The caller must retain them at once."""
        locations = offsets.copy()
        for part in split_by_size(lengths, COPY_BYTES):
            file_id = self._allocate_file_id(is_remote=True)
            block = self._files[file_id] = self._blocks[file_id] = ValueFile(file_id, source)
            block.size_bytes = int(lengths[part].sum())
            locations[part] += file_id << OFFSET_BITS
        return locations

    def request_values(self, references: Records, epoch: int) -> list[Future[Any]]:
        """Start reading the remote ones of distinct references. read_rows will not wait once the result is done."""
        if not self._blocks:
            return []
        references = references.compress(np.isin(references["location"] >> OFFSET_BITS, list(self._blocks)))
        downloading_ids = {copy.source.file_id for copy in self._copies.values() if copy.has_started}
        fetches, blocks = self.fetcher.request_values(references, epoch, downloading_ids)
        for block in blocks:
            if block.rows:
                self._start_copies(block, is_needed=True)
        needed_blocks = set(blocks)
        copies = [copy for copy in self._copies.values() if copy.source in needed_blocks]
        for copy in copies:
            if not copy.has_started:
                self._background.submit_read(copy.run_copy)
        return [*fetches, *(copy.completion for copy in copies)]

    def read_local_value(self, checksum: int, location: int, length: int) -> bytes | None:
        """Return None unless the value is intact in a local file; read_rows handles every case."""
        if not isinstance(file := self._files.get(location >> OFFSET_BITS), LocalFile):
            return None
        value = os.pread(file.descriptor, length, location & OFFSET_MASK)
        return value if xxhash.xxh3_64_intdigest(value) == checksum else None

    def read_rows(self, rows: Rows, epoch: int) -> list[bytes]:
        self.has_been_read = True
        references = self._records.read_field(self._field_name, rows)
        self.read_bytes += int(references["length"].sum())
        if self._borrowed_files:
            references = self._copy_borrowed_values(rows, references)
        if not self._blocks or not self._is_remote.take(references["location"] >> OFFSET_BITS).any():
            return read_values(self._files, self._background, references)
        with self._background.measure_download_wait():
            completed = wait(self.request_values(references, epoch)).done
            for key in [key for key, copy in self._copies.items() if copy.completion in completed]:
                self._finish_copy(key)
        references = self._records.read_field(self._field_name, rows)
        (remote_indexes,) = self._is_remote.take(references["location"] >> OFFSET_BITS).nonzero()
        fetched_values = self.fetcher.get_values(references.take(remote_indexes))
        fetched = {index: value for index, value in zip(remote_indexes.tolist(), fetched_values, strict=True) if value}
        references[list(fetched)] = 0
        values = read_values(self._files, self._background, references)
        for index, value in fetched.items():
            values[index] = value
        return values

    def create_reader(self) -> ValueReader:
        return partial(read_values, dict(self._files), self._background)

    def update_references(self, rows: Rows, previous: Records, current: Records) -> None:
        """Record that rows release the previous references and retain the current ones."""
        # Inline values of different lengths can have equal locations, so their bytes are not counted.
        (changed,) = (previous["location"] >> OFFSET_BITS | current["location"] >> OFFSET_BITS).nonzero()
        # Another loan of a row can have another value at the same location.
        is_moved = previous["location"][changed] != current["location"][changed]
        changed = changed.compress(is_moved | (previous["length"][changed] != current["length"][changed]))
        if not len(changed):
            return
        for sign, references in ((-1, previous), (1, current)):
            lengths = references["length"][changed].astype(np.int64)
            np.add.at(self._live_bytes, references["location"][changed] >> OFFSET_BITS, sign * lengths)
        self._live_bytes[0] = 0
        self.max_value_bytes = max(self.max_value_bytes, int(lengths.max()))
        for file_id, indexes in group_by_file(current["location"][changed]):
            self._files[file_id].rows.append(rows[changed[indexes]].astype(np.uint32))
            self._files[file_id].last_undo_epoch = None
        self._has_changed = True

    def run_step(self) -> bool:
        """Finish one copy or start those of one file, and return whether there was any such work."""
        if self._completed_keys:
            self._finish_copy(self._completed_keys.popleft())
            return True
        has_inactive_file = len(self._files) > len(self._active_files)
        if self._has_changed and has_inactive_file and (file := self._select_file_to_copy()):
            self._start_copies(file)
            return True
        self._has_changed = False
        return False

    def delete_unused_files(self, undo_epochs: Sequence[int]) -> None:
        """undo_epochs identifies the undo intervals, oldest first. Their values are kept if the quota allows."""
        if deleted_files := self._remove_unused_files(undo_epochs):
            self._background.release_files(deleted_files)

    def close(self) -> None:
        self._files.clear()
        self._active_files, self._copies = {}, {}

    def _import_warm_values(self, rows: Rows, references: Records) -> Records:
        """Make the borrowed values local that have a warm copy, and return the current references."""
        if not self._warm_copies or not len(indexes := np.flatnonzero(self.is_borrowed(references))):
            return references
        records = self._records.take(rows[indexes])
        identities = compute_identities(records["hash"], records["tag"])
        found, values = self._warm_copies.read_values(identities, references.take(indexes))
        if not values:
            return references
        indexes, previous, references = indexes[found], references, references.copy()
        references["location"][indexes] = self.import_values(values, references["length"][indexes].astype(np.int64))
        self._records.write_field(self._field_name, rows[indexes], references.take(indexes))
        self.update_references(rows[indexes], previous.take(indexes), references.take(indexes))
        return references

    def _request_from_lenders(self, rows: Rows, references: Records) -> list[Future[None]]:
        completions, file_ids = [], references["location"] >> OFFSET_BITS
        for file in self._borrowed_files.values():
            (indexes,) = (file_ids == file.file_id).nonzero()
            for copy in self._copies.values() if len(indexes) else ():
                is_pending = copy.source is file and (copy.has_started or not copy.is_optional)
                if is_pending and (is_covered := np.isin(rows[indexes], copy.rows, kind="sort")).any():
                    indexes = indexes[~is_covered]
                    completions.append(copy.completion)
            for copy in self._create_copies(file, rows[indexes], references.take(indexes)):
                self._background.submit_peer_read(copy.run_copy)
                completions.append(copy.completion)
        return completions

    def _copy_borrowed_values(self, rows: Rows, references: Records) -> Records:
        """Return the local references. An earlier copy can be of a past loan, so its failure means nothing."""
        earlier = {copy.completion for copy in self._copies.values()}
        references = self._import_warm_values(rows, references)
        while completions := self._request_from_lenders(rows, references):
            with self._background.measure_download_wait():
                completed = wait(completions).done
            for key in [key for key, copy in self._copies.items() if copy.completion in completed]:
                self._finish_copy(key)
            for completion in completed - earlier:
                completion.result()
            references = self._records.read_field(self._field_name, rows)
        return references

    def _remove_unused_files(self, undo_epochs: Sequence[int]) -> list[ValueFile]:
        deleted_files = []
        for file_id in (self._is_allocated > self._live_bytes).nonzero()[0].tolist():
            if (file := self._files[file_id]) in self._active_files.values():
                continue
            if file.copy_count:
                for copy in self._copies.values():
                    if copy.source is file:
                        copy.cancel_copy()
                continue
            if undo_epochs and file.last_undo_epoch is None:
                file.last_undo_epoch = undo_epochs[-1]
            if file.last_undo_epoch is not None and file.last_undo_epoch in undo_epochs:
                if not file.is_local or not self._quota.is_exceeded:
                    continue
                self.min_rollback_epoch = max(self.min_rollback_epoch, file.last_undo_epoch + 1)
            del self._files[file_id]
            self._is_allocated[file_id] = False
            if file.is_local:
                (self._directory / str(file_id)).unlink(missing_ok=True)
                deleted_files.append(file)
            elif self._blocks.pop(file_id, None) is None:
                self._borrowed_files = {key: each for key, each in self._borrowed_files.items() if each is not file}
        return deleted_files

    def _allocate_file_id(self, is_remote: bool) -> int:
        if len(self._files) + 1 == len(self._live_bytes):
            self._live_bytes, self._is_allocated, self._is_remote = (
                np.append(array, np.zeros_like(array))
                for array in (self._live_bytes, self._is_allocated, self._is_remote)
            )
        file_id = 1 + int(self._is_allocated[1:].argmin())
        self._is_allocated[file_id], self._is_remote[file_id] = True, is_remote
        return file_id

    def _reserve_space(self, stream: _Stream, lengths: NDArray[np.int64]) -> tuple[LocalFile, NDArray[np.int64]]:
        file = self._active_files.get(stream)
        min_bytes = min(MIN_FILE_BYTES, self._quota.max_unmeasured_bytes)
        limit_bytes = min(max(int(self._live_bytes.sum()) // _TARGET_FILE_COUNT, min_bytes), _MAX_FILE_BYTES)
        if file is None or file.size_bytes >= limit_bytes:
            if file is not None and file.size_bytes >= _MIN_SYNCED_FILE_BYTES:
                self._background.submit_local_copy(file.sync_data)
            file_id = self._allocate_file_id(is_remote=False)
            file = LocalFile(file_id, self._directory / str(file_id))
            self._files[file_id] = self._active_files[stream] = file
        locations = (file.file_id << OFFSET_BITS) + file.size_bytes + lengths.cumsum() - lengths
        size_bytes = int(lengths.sum())
        file.size_bytes += size_bytes
        self._quota.record_write(size_bytes)
        return file, locations

    def _select_file_to_copy(self) -> ValueFile | None:
        if len(self._copies) < _MAX_QUEUED_COPY_COUNT:
            for block in self._blocks.values():
                if block.rows and self._live_bytes[block.file_id]:
                    return block
        live_bytes = self._live_bytes.tolist()
        candidates = []
        copying_bytes = 0
        for file in map(self._files.__getitem__, (self._live_bytes * ~self._is_remote).nonzero()[0].tolist()):
            if file.copy_count:
                copying_bytes += live_bytes[file.file_id]
            elif file not in self._active_files.values():
                candidates.append(file)
        garbage_bytes = sum(file.size_bytes - live_bytes[file.file_id] for file in candidates)
        # The rows count as state too, so that files of tiny values are not rewritten for a negligible gain.
        ratio = min(max(self._quota.free_ratio, _MAX_GARBAGE_RATIO), _RELAXED_GARBAGE_RATIO)
        allowed_bytes = ratio * (sum(live_bytes) + self._records.size_bytes)
        allowed_bytes = allowed_bytes / 2 if self._quota.is_exceeded else allowed_bytes + MIN_FILE_BYTES
        # A value that is being copied is on the disk twice, so that amount is bounded too.
        max_copying_bytes = 0 if self._quota.is_exceeded else min(allowed_bytes / 2, self._quota.max_unmeasured_bytes)
        if garbage_bytes <= allowed_bytes or copying_bytes > max_copying_bytes:
            return None
        return min(candidates, key=lambda file: live_bytes[file.file_id] / file.size_bytes)

    def _start_copies(self, file: ValueFile, is_needed: bool = False) -> None:
        """Queue the copies behind the other paced ones or, if is_needed, leave them to the caller."""
        rows = np.concatenate(file.rows).astype(np.int64)
        references = self._records.read_field(self._field_name, rows)
        locations, indexes = np.unique(references["location"], return_index=True)
        indexes = indexes[locations >> OFFSET_BITS == file.file_id]
        rows, references = rows[indexes], references.take(indexes)
        submit = self._background.submit_local_copy if file.is_local else self._background.submit_download
        for copy in self._create_copies(file, rows, references):
            if not is_needed:
                submit(partial(copy.run_paced_copy, self._background))
        file.rows = []

    def _create_copies(self, file: ValueFile, rows: Rows, references: Records) -> Iterator[ValueCopy]:
        lengths = references["length"].astype(np.int64)
        # The minimum size bounds the number of values in a copy, and so the time for which it holds the GIL.
        for part in split_by_size(np.maximum(lengths, 256 * file.is_local), COPY_BYTES):
            target, new_locations = self._reserve_space("copied", lengths[part])
            key = next(self._copy_keys)
            copy = self._copies[key] = ValueCopy(file, target, rows[part], references[part], new_locations)
            file.copy_count += 1
            target.copy_count += 1
            copy.completion.add_done_callback(partial(self._record_completion, key))
            self._background.watch_completion(copy.completion)
            yield copy

    def _record_completion(self, key: int, _completion: object) -> None:
        self._completed_keys.append(key)

    def _finish_copy(self, key: int) -> None:
        if (copy := self._copies.pop(key, None)) is None:
            return  # a read has finished it
        copy.source.copy_count -= 1
        copy.target.copy_count -= 1
        self._has_changed = True
        references = self._records.read_field(self._field_name, copy.rows)
        is_current = references["location"] == copy.references["location"]
        is_current &= references["checksum"] == copy.references["checksum"]  # A later loan reuses its locations.
        rows, references = copy.rows[is_current], references.compress(is_current)
        if not copy.completion.cancelled() and copy.completion.exception() is None:
            references["location"] = copy.new_locations[is_current]
            self._records.write_field(self._field_name, rows, references)
            self.update_references(rows, copy.references.compress(is_current), references)
            self.lent.move_values(rows, references)
        elif len(rows) and not isinstance(copy.source, BorrowedFile):
            copy.source.rows.append(rows.astype(np.uint32))
            if not copy.completion.cancelled():
                copy.completion.result()
