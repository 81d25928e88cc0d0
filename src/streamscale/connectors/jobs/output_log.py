"""Follows the checkpoints of one job in the manifest log, and numbers the records of one of its sinks."""

import time
from bisect import bisect_left, bisect_right
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from operator import attrgetter
from typing import NamedTuple

import msgspec

from streamscale.checkpoint.collector_progress import ExpiryMark
from streamscale.checkpoint.layout import list_candidate_shards
from streamscale.checkpoint.manifest import Checkpoint
from streamscale.checkpoint.output_readers import ReaderMarker
from streamscale.checkpoint.reader import CommitReader
from streamscale.checkpoint.references import DEAD_LETTER_OUTPUT, OutputRef
from streamscale.checkpoint.versioning import decode_header, decode_versioned
from streamscale.connectors.jobs.output_watermark import OutputWatermark, find_output_watermark
from streamscale.error_messages import get_error_message
from streamscale.graph.spec import JobGraph
from streamscale.graph.watermark import NO_WATERMARK_MS
from streamscale.storage.base import ObjectStore, StoreError

POLL_INTERVAL_S = 0.4
MAX_CHECKPOINT_COUNT = 4096  # that are held in memory. Those of a longer backlog are listed later
_MAX_WAIT_S = 0.3
_MAX_WAIT_FRACTION = 0.15  # of the time
_MAX_POLL_AGE_S = 1.0
_NO_REPLY = "the checkpoint store has not replied"

_get_epoch, _get_end = attrgetter("epoch"), attrgetter("end")


class JobMissingError(LookupError):
    pass


class _JobRecord(msgspec.Struct):
    graph: JobGraph


class LogStart(NamedTuple):
    """The job at the time at which its log was opened."""

    job_id: str
    epoch: int
    expiry: ExpiryMark


@dataclass(slots=True)
class LoggedCheckpoint:
    """Its parts have the records with the numbers from start to end."""

    sequence: int  # of a log entry before it
    epoch: int
    cut_time_s: float
    parts: list[OutputRef]
    start: int
    end: int
    watermark: OutputWatermark
    # Of the parts that have been loaded: the record count and the median time of the largest, and the latest time.
    largest_part: tuple[int, int] = (0, NO_WATERMARK_MS)
    max_time_ms: int = NO_WATERMARK_MS


class OutputLog:
    """It has the checkpoints from first_epoch on, which follow the log entry after_sequence. A thread reads the log."""

    def __init__(self, store: ObjectStore, job: str, sink: str, after_sequence: int, first_epoch: int) -> None:
        self.start: LogStart | None = None
        self.checkpoints: list[LoggedCheckpoint] = []
        self.complete_at_s: float | None = None  # the Unix time at which the log had no further checkpoint
        self._store, self._job, self._sink = store, job, sink
        self._after_sequence = after_sequence
        self._executor = ThreadPoolExecutor(1, "job-source")
        self._poll: Future[float | None] | None = None
        self._polled_at_s = 0.0
        self._problem = _NO_REPLY
        self._discarded_count = 0  # of the records before checkpoints
        # The thread's own state, and its results.
        self._reader: CommitReader | None = None
        self._marker = ReaderMarker(store, job, sink)
        self._last_epoch, self._record_count = first_epoch - 1, 0
        self._fetched = deque[LoggedCheckpoint]()

    @property
    def record_count(self) -> int:
        return self.checkpoints[-1].end if self.checkpoints else self._discarded_count

    def poll_checkpoints(self) -> None:
        """Raise what CommitReader raises, except for a failure of the store."""
        self._finish_poll()
        interval_s = time.monotonic() - self._polled_at_s
        if self._poll is None and interval_s >= POLL_INTERVAL_S and len(self.checkpoints) <= MAX_CHECKPOINT_COUNT // 2:
            self._polled_at_s += interval_s
            self._poll = self._executor.submit(self._fetch_checkpoints, MAX_CHECKPOINT_COUNT - len(self.checkpoints))
            # A later reply is used only by the next call, which is far off in a job with long epochs.
            wait([self._poll], min(_MAX_WAIT_S, interval_s * _MAX_WAIT_FRACTION))
            self._finish_poll()

    def describe_problem(self) -> str:
        """Return why the job may have committed more than checkpoints has, or an empty string."""
        if time.time() - (self.complete_at_s or 0) <= _MAX_POLL_AGE_S:
            return ""
        is_full = len(self.checkpoints) > MAX_CHECKPOINT_COUNT // 2
        return f"it is over {MAX_CHECKPOINT_COUNT // 2} checkpoints behind" if is_full else self._problem

    def has_passed(self, epoch: int) -> bool:
        """Return whether every checkpoint up to epoch has been listed. epoch must precede the opening of the log."""
        return self.complete_at_s is not None or (bool(self.checkpoints) and self.checkpoints[-1].epoch >= epoch)

    def find_checkpoint(self, epoch: int) -> LoggedCheckpoint | None:
        index = bisect_left(self.checkpoints, epoch, key=_get_epoch)
        return next((each for each in self.checkpoints[index : index + 1] if each.epoch == epoch), None)

    def count_records(self, last_epoch: int) -> int:
        index = bisect_right(self.checkpoints, last_epoch, key=_get_epoch)
        return self.checkpoints[index - 1].end if index else self._discarded_count

    def list_reached_checkpoints(self, first_epoch: int, number: int) -> list[LoggedCheckpoint]:
        """Return those from first_epoch on that have a record before number, or have no later one."""
        end_index = bisect_right(self.checkpoints, number, key=_get_end)
        end_index += any(each.start < number for each in self.checkpoints[end_index : end_index + 1])
        return self.checkpoints[bisect_left(self.checkpoints, first_epoch, key=_get_epoch) : end_index]

    def list_parts(self, start: int, end: int) -> list[tuple[LoggedCheckpoint, OutputRef, int]]:
        """Return the parts with the records from start to end, each with the number of its first record."""
        first_index, parts = bisect_right(self.checkpoints, start, key=_get_end), []
        for checkpoint in self.checkpoints[first_index : bisect_left(self.checkpoints, end, key=_get_end) + 1]:
            number = checkpoint.start
            for part in checkpoint.parts:
                if number < end and start < number + part.info.record_count:
                    parts.append((checkpoint, part, number))
                number += part.info.record_count
        return parts

    def discard_checkpoints(self, first_epoch: int) -> None:
        """Forget those before first_epoch."""
        self._discarded_count = self.count_records(first_epoch - 1)
        del self.checkpoints[: bisect_left(self.checkpoints, first_epoch, key=_get_epoch)]

    def is_expired(self, epoch: int) -> bool:
        return self._reader is not None and epoch <= self._reader.load_expiry_mark().epoch

    def _finish_poll(self) -> None:
        poll = self._poll if self._poll and self._poll.done() else None
        self.checkpoints += [self._fetched.popleft() for _ in range(len(self._fetched))]
        if poll:
            self._poll = None
            try:
                self.complete_at_s, self._problem = poll.result() or self.complete_at_s, _NO_REPLY
            except StoreError as error:
                self._problem = f"the checkpoint store fails: {get_error_message(error)}"

    def _fetch_checkpoints(self, max_count: int) -> float | None:
        """Return the time at which the log had no further checkpoint, unless max_count were found first."""
        self._marker.renew_if_due()
        time_s, reader = time.time(), self._reader or self._open_reader()
        for commit in reader.read_commits():
            checkpoint = commit.checkpoint
            # A reader that is left within a log entry repeats it.
            if checkpoint and checkpoint.epoch > self._last_epoch and (checkpoint.cuts or checkpoint.outputs):
                self._fetched.append(self._number_records(checkpoint, reader.sequence))
                if not (max_count := max_count - 1):
                    return None
        return None if reader.awaits_takeover else time_s

    def _number_records(self, checkpoint: Checkpoint, sequence: int) -> LoggedCheckpoint:
        parts, start = [part for part in checkpoint.outputs if part.info.sink == self._sink], self._record_count
        self._last_epoch = checkpoint.epoch
        self._record_count += sum(part.info.record_count for part in parts)
        watermark = OutputWatermark()
        if checkpoint.cuts:
            watermark = find_output_watermark(self._graph, self._sink, checkpoint.cuts[-1].watermarks)
        return LoggedCheckpoint(
            sequence, checkpoint.epoch, checkpoint.cut_time_s, parts, start, self._record_count, watermark
        )

    def _open_reader(self) -> CommitReader:
        for shard in list_candidate_shards(self._store, self._job):
            job = (reader := CommitReader(self._store, shard, self._job, self._after_sequence)).initial_job
            if job.definition and not job.is_deleted:
                break
        else:
            raise JobMissingError(f"the cluster has no job {self._job!r} to read")
        record = job.definition.record
        self._graph = decode_versioned(record, _JobRecord, decode_header(record).version).graph
        sinks = [operator.name for operator in self._graph.operators if operator.kind == "sink"]
        # A sink of earlier code keeps its output.
        if self._sink not in (*sinks, *job.output_counts, DEAD_LETTER_OUTPUT):
            raise LookupError(f"job {self._job!r} has no sink {self._sink!r}; its sinks are: {', '.join(sinks)}")
        self.start = LogStart(job.lineage.job_id, job.epoch, reader.skip_expired_output())
        self._reader = reader
        return reader
