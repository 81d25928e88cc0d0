"""A source that reads the committed output of another job of the cluster. See journal/job-source.md."""

import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np

from streamscale.api.connectors import InputDeletedError, OffsetRange, Position, Source, SourceBatch
from streamscale.api.context import get_context
from streamscale.checkpoint.chain import LogDivergedError
from streamscale.checkpoint.reader import JobDeletedError, OutputExpiredError
from streamscale.checkpoint.references import OutputInfo, OutputRef
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.connectors.jobs.output_log import LoggedCheckpoint, LogStart, OutputLog
from streamscale.connectors.jobs.part_shares import PartShares, has_blocks, load_parts
from streamscale.errors import InvalidInputError
from streamscale.graph.spec import validate_name
from streamscale.graph.watermark import NO_WATERMARK_MS
from streamscale.records.batch import Batch, concatenate_batches
from streamscale.storage.base import ObjectNotFoundError, ObjectStore
from streamscale.storage.factory import open_store

MAX_PARTITION_COUNT = 1024
# After this long without later output, the latest event time counts, although it could be that of a fast clock.
CONFIRMATION_TIMEOUT_S = 10.0


class _Anchor(msgspec.Struct, array_like=True, frozen=True):
    """A partition's proof: the last checkpoint of the other job that it has read, wholly or in part."""

    job_id: str
    sequence: int  # of a log entry before the checkpoint
    epoch: int
    cut_time_s: float  # identifies the checkpoint among those of restored logs; 0 before the first
    end_offset: int  # the partition's offset after the checkpoint
    watermark_ms: int = NO_WATERMARK_MS
    max_time_ms: int = NO_WATERMARK_MS  # of the sink's records that precede the offset
    output_time_s: float = 0.0  # the cut_time_s of the last checkpoint with such records


@dataclass
class _Cursor:
    index: int
    offset: int
    anchor: _Anchor | None  # None before the first poll
    shift: int | None = None  # the offset less the record's number in the current OutputLog, once that is verified
    proof: bytes = b""  # as the engine has it


class _Read(NamedTuple):
    partition_index: int
    start: int
    end: int
    parts: list[tuple[LoggedCheckpoint, OutputRef, int]]  # each with the offset of its first record


class JobSource(Source):
    """Reads the output of a sink of job, with its keys, event times and watermark. The sink needs no connector.

    A partition has the keys of one range of hashes. Its offsets count all records of the sink.
    max_delay_s applies only to output that no window or timer precedes, for which job logs no watermark.
    """

    def __init__(
        self,
        job: str,
        *,
        sink: str,
        partition_count: int = 16,
        max_delay_s: float = Source.max_delay_s,
        idle_timeout_s: float = Source.idle_timeout_s,
        skip_deleted: bool = False,
    ) -> None:
        validate_name("job name", job)
        validate_name("sink name", sink)
        if type(partition_count) is not int or not 1 <= partition_count <= MAX_PARTITION_COUNT:
            raise InvalidInputError(f"partition_count is {partition_count!r}; expected 1 to {MAX_PARTITION_COUNT}")
        if not (max_delay_s >= 0 and idle_timeout_s > 0):
            raise InvalidInputError(
                f"expected max_delay_s ({max_delay_s}) >= 0 and idle_timeout_s ({idle_timeout_s}) > 0"
            )
        self.max_delay_s, self.idle_timeout_s, self.skips_deleted_input = max_delay_s, idle_timeout_s, skip_deleted
        self._job, self._sink = job, sink
        self._indexes = {f"{job}/{sink}/{index + 1}-of-{partition_count}": index for index in range(partition_count)}
        self._cursors: dict[str, _Cursor] = {}
        self._log: OutputLog | None = None
        self._decoded: dict[OutputInfo, PartShares] = {}  # those that the latest read has not finished

    @cached_property
    def _store(self) -> ObjectStore:
        return open_store(get_context().store_url)

    def list_partitions(self) -> list[str]:
        return list(self._indexes)

    def register_partitions(self, partitions: Sequence[str]) -> Sequence[str]:
        if others := [name for name in partitions if name not in self._indexes]:
            raise ValueError(
                f"the source has offsets of partition {others[0]!r}, so its job, sink or partition_count has changed; "
                "undo that, or give the source a new name"
            )
        return partitions

    def acquire_partitions(self, positions: Mapping[str, Position]) -> None:
        for name, (offset, proof) in positions.items():
            if offset is not None:
                anchor = msgspec.msgpack.decode(proof, type=_Anchor) if proof else None
                self._cursors[name] = _Cursor(self._indexes[name], offset, anchor, proof=proof)
                self._log, self._decoded = None, {}

    def release_partitions(self, partitions: Sequence[str]) -> None:
        self._cursors = {name: cursor for name, cursor in self._cursors.items() if name not in partitions}
        if not self._cursors:
            self._log, self._decoded = None, {}

    def start_attempt(self) -> None:
        self.release_partitions(list(self._cursors))

    def get_start_offset(self, partition: str) -> int:
        self.acquire_partitions({partition: Position(0, b"")})
        return 0

    def sample_record_size(self, offsets: OffsetRange) -> float:
        return len(self._indexes)

    def get_end_offsets(self, partitions: Sequence[str]) -> list[int]:
        record_count = self._poll_log().record_count if self._cursors else 0
        cursors = [self._cursors.get(name, _Cursor(0, 0, None)) for name in partitions]
        return [each.offset if each.shift is None else record_count + each.shift for each in cursors]

    def get_blocked_partitions(self) -> dict[str, str]:
        problem = self._log.describe_problem() if self._log else ""
        reasons = {
            name: "its position is being looked up" for name, each in self._cursors.items() if each.shift is None
        }
        return dict.fromkeys(self._cursors, problem) if problem else reasons

    def get_stable_time_s(self, partition: str) -> float | None:
        if self._log is None or self._cursors[partition].shift is None:
            return None
        return max([self._log.complete_at_s or 0, *(each.cut_time_s for each in self._log.checkpoints[-1:])]) or None

    def read(self, ranges: Sequence[OffsetRange]) -> SourceBatch:
        reads = [self._plan_read(each) for each in ranges]
        if not self._load_shares(reads):
            reads = [each._replace(end=each.start, parts=[]) for each in reads]
        batches, offsets, record_counts, unfinished = [], [], [], set()
        for partition_index, start, end, parts in reads:
            record_count = 0
            for _, reference, first_offset in parts:
                if share := self._decoded[reference.info][partition_index]:
                    batch, rows = share.select_records(start - first_offset, end - first_offset)
                    batches.append(batch)
                    offsets.append(rows + first_offset)
                    record_count += len(rows)
                if end < first_offset + reference.info.record_count:
                    unfinished.add(reference.info)
            record_counts.append(record_count)
        self._decoded = {info: self._decoded[info] for info in unfinished}
        batch = concatenate_batches([each for each in batches if len(each)] or [Batch.from_records([], 0, [])])
        batch.input_indexes = None
        next_offsets = [each.end for each in reads]
        cut_times_ms = [int(each.parts[-1][0].cut_time_s * 1000) if each.parts else 0 for each in reads]
        all_offsets = np.concatenate([np.empty(0, np.int64), *offsets])
        return SourceBatch(batch, all_offsets, record_counts, next_offsets, min_arrival_times_ms=cut_times_ms)

    def take_proofs(self, offsets: Mapping[str, int]) -> dict[str, bytes]:
        proofs = {}
        for name, cursor in self._cursors.items():
            cursor.offset = offsets.get(name, cursor.offset)
            cursor.anchor = self._advance_anchor(cursor)
            if cursor.anchor and (proof := msgspec.msgpack.encode(cursor.anchor)) != cursor.proof:
                proofs[name] = cursor.proof = proof
        if self._log and self._cursors:
            self._log.discard_checkpoints(self._find_first_position()[1])
        return proofs

    def needs_epoch(self) -> bool:
        return any(self._advance_anchor(cursor) != cursor.anchor for cursor in self._cursors.values())

    def get_watermarks_ms(self) -> dict[str, int]:
        return {
            name: each.anchor.watermark_ms if each.anchor else NO_WATERMARK_MS for name, each in self._cursors.items()
        }

    def _find_first_position(self) -> tuple[int, int]:
        """Return the log sequence and the epoch from which the partitions need the log."""
        anchors = [cursor.anchor or _Anchor("", 0, 0, 0, 0) for cursor in self._cursors.values()]
        return min(anchor.sequence for anchor in anchors), min(anchor.epoch for anchor in anchors)

    def _poll_log(self) -> OutputLog:
        if (log := self._log) is None:
            log = self._log = OutputLog(self._store, self._job, self._sink, *self._find_first_position())
            for cursor in self._cursors.values():
                cursor.shift = None
        try:
            log.poll_checkpoints()
        except (JobDeletedError, LogDivergedError, OutputExpiredError):
            self._log = None  # The next log shows whether unread output is affected.
        for cursor in self._cursors.values():
            if log.start and cursor.shift is None and self._verify_anchor(cursor, log, log.start):
                assert cursor.anchor is not None
                cursor.shift = cursor.anchor.end_offset - log.count_records(cursor.anchor.epoch)
        return log

    def _verify_anchor(self, cursor: _Cursor, log: OutputLog, start: LogStart) -> bool:
        """Return False if log has not reached it yet. Move it to the oldest output if the partition may start there."""
        anchor, expiry = cursor.anchor, start.expiry
        is_other_job = anchor is not None and anchor.job_id != start.job_id
        if anchor is None or is_other_job or anchor.epoch - (cursor.offset < anchor.end_offset) < expiry.epoch:
            if anchor and not self.skips_deleted_input:
                expired = f"has lost unread output up to epoch {expiry.epoch} to its output retention"
                cause = "was deleted and submitted again" if is_other_job else expired
                raise InputDeletedError(
                    f"job {self._job!r} {cause}; set skip_deleted=True to continue at its oldest remaining output"
                )
            cursor.anchor = _Anchor(start.job_id, expiry.sequence, expiry.epoch, 0, cursor.offset)
            if is_other_job:
                self._log = None  # It was opened at a position in the other job's log.
            return not is_other_job
        if not log.has_passed(anchor.epoch):
            return False
        checkpoint = log.find_checkpoint(anchor.epoch)
        may_be_absent = not anchor.cut_time_s or (anchor.sequence < expiry.sequence and anchor.epoch <= start.epoch)
        if checkpoint.cut_time_s != anchor.cut_time_s if checkpoint and anchor.cut_time_s else not may_be_absent:
            raise InputDeletedError(
                f"the log of job {self._job!r} was restored or repaired, and no longer has the checkpoint of epoch "
                f"{anchor.epoch} that this job has read; give the source a new name to read all output again"
            )
        return True

    def _advance_anchor(self, cursor: _Cursor) -> _Anchor | None:
        """Return the anchor for the cursor's offset."""
        log, anchor, offset, shift = self._log, cursor.anchor, cursor.offset, cursor.shift
        if log is None or anchor is None or shift is None:
            return anchor
        reached = log.list_reached_checkpoints(anchor.epoch, offset - shift)
        watermark_ms, max_time_ms, output_time_s = anchor.watermark_ms, anchor.max_time_ms, anchor.output_time_s
        for checkpoint in (each for each in reached if each.end + shift <= offset):
            max_time_ms = max(max_time_ms, checkpoint.max_time_ms)
            output_time_s = checkpoint.cut_time_s if checkpoint.parts else output_time_s
            is_last = checkpoint.end == log.record_count
            is_confirmed = is_last and (log.complete_at_s or 0) - output_time_s >= CONFIRMATION_TIMEOUT_S
            # Later checkpoints follow this one in time. Unlike the maximum, the median ignores a fast clock.
            latest_ms = min(max_time_ms if is_confirmed else checkpoint.largest_part[1], round(time.time() * 1000))
            watermark_ms = max(
                watermark_ms, checkpoint.watermark.resolve_ms(latest_ms - round(self.max_delay_s * 1000))
            )
        if not reached:
            return anchor
        position = reached[-1].sequence, reached[-1].epoch, reached[-1].cut_time_s, reached[-1].end + shift
        return _Anchor(anchor.job_id, *position, watermark_ms, max_time_ms, output_time_s)

    def _plan_read(self, offsets: OffsetRange) -> _Read:
        name, start, end = offsets
        cursor = self._cursors[name]
        if self._log is None or (shift := cursor.shift) is None:
            return _Read(cursor.index, start, start, [])
        parts = self._log.list_parts(start - shift, end - shift)
        return _Read(
            cursor.index, start, end, [(checkpoint, part, number + shift) for checkpoint, part, number in parts]
        )

    def _load_shares(self, reads: list[_Read]) -> bool:
        """Add to _decoded. Return False if output retention has deleted a part. The next poll reports or skips that."""
        partition_indexes, checkpoints = defaultdict[OutputRef, set[int]](set), {}
        own_indexes = {each.index for each in self._cursors.values()}
        for read in reads:
            for checkpoint, reference, _ in read.parts:
                if read.partition_index not in self._decoded.get(reference.info, ()):
                    partition_indexes[reference] |= {read.partition_index} if has_blocks(reference) else own_indexes
                    checkpoints[reference] = checkpoint
        try:
            parts = load_parts(self._store, partition_indexes, len(self._indexes))
        except (ObjectNotFoundError, StoredFormatError):
            if not (self._log and self._log.is_expired(min(each.epoch for each in checkpoints.values()))):
                raise
            self._log = None
            return False
        for reference, part in parts.items():
            checkpoint = checkpoints[reference]
            self._decoded.setdefault(reference.info, {}).update(part.shares)
            checkpoint.largest_part = max(checkpoint.largest_part, (reference.info.record_count, part.median_time_ms))
            checkpoint.max_time_ms = max(checkpoint.max_time_ms, part.max_time_ms)
        return True
