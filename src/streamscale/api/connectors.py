"""The interfaces that sources and sinks implement.

A job file is loaded by `submit` and by every worker, so constructors must not connect to anything.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec

from streamscale.api.custom_publication import CustomPublication
from streamscale.records.batch import Array, Batch

# The end offset of a partition that no longer exists.
DELETED_OFFSET = -1


class InputDeletedError(ValueError):
    """Input was deleted or replaced before the job had read it."""


class OffsetRange(NamedTuple):
    partition: str
    start: int
    end: int


class Position(NamedTuple):
    offset: int | None  # None before the first read, or DELETED_OFFSET
    proof: bytes  # the latest result of Source.take_proofs, or empty


class DeadLetter(msgspec.Struct, omit_defaults=True):
    """A record that could not be processed. It is committed to the job's dead-letter output."""

    reason: str
    record: Any
    partition: str | None = None
    offset: int | None = None
    operator: str = ""  # set by the engine


@dataclass
class SourceBatch:
    """The records of several offset ranges, range after range."""

    batch: Batch
    offsets: Array  # of each record
    record_counts: Sequence[int] | Array  # of each range
    next_offsets: Sequence[int]  # of each range: where its partition's next read starts
    dead_letters: Sequence[DeadLetter] = ()
    dead_letter_counts: Sequence[int] = ()  # of each range; by default, counted by DeadLetter.partition
    # Of each record: a time at which it was already stored. An event time far beyond it is implausible.
    append_times_ms: Array | None = None
    # Of each range: the offsets without records that the read passed in addition to the range's length.
    gap_counts: Sequence[int] = ()
    # Of each range, or empty: a time before which its last record had not arrived, or 0. It makes freshness precise.
    min_arrival_times_ms: Sequence[int] = ()


class Source(ABC):
    """Replayable partitions. Offsets increase and need not be consecutive: byte positions will do."""

    # A partition's watermark trails its latest event time by this much.
    max_delay_s: float = 5.0
    # A partition without records for this long no longer holds the watermark back.
    idle_timeout_s: float = 30.0
    # False stops the job when a partition is deleted before it is known to be read to its end.
    skips_deleted_input: bool = False
    # True orders the records by event time, with those of related sources, so that a replay equals the live run.
    merges_by_event_time: bool = False
    # The field name or function that gives each record its key, if it is an option. A deployment detects its change.
    key_selector: object = None
    # True if the input ends once all partitions are read to their end offsets. A job of such sources finishes.
    is_bounded: bool = False
    # Job.table sets it. The source then returns the record None, under its key, for each deletion.
    emits_tombstones: bool = False
    # True makes the engine call handle_commit.
    follows_commits: bool = False

    @abstractmethod
    def list_partitions(self) -> Sequence[str]:
        """Return the names of all partitions. Called every few seconds; new names get indexes in this order."""

    def select_new_partitions(self, listed: Sequence[str], known: Collection[str]) -> list[str]:
        """Return the listed partitions that the job does not have yet. Override it if a partition's name can vary."""
        return [name for name in listed if name not in known]

    def discover_partitions(self, known: Collection[str], is_primary: bool) -> list[str]:
        """Return the partitions to add to the job. Every worker calls it, and is_primary is true for one of them."""
        return self.select_new_partitions(self.list_partitions(), known) if is_primary else []

    def may_have_new_partitions(self) -> bool | None:
        """Return whether discover_partitions could find more than it last did, or None if that is costly to tell."""
        return None

    def has_pending_partitions(self) -> bool:
        """Return whether the latest discover_partitions omitted input that a later one will return. A merge waits."""
        return False

    def request_listing(self) -> bool:
        """Start to list the partitions, concurrently with the next get_end_offsets call. Return whether one started.

        It is for a source whose new partitions are only found by a request. Called in each epoch, with event times.
        """
        return False

    def finish_listing(self) -> bool | None:
        """Return whether that listing has new partitions, or None while it is incomplete and holds the watermark."""
        return False

    def describe_partition(self, partition: str) -> str:
        """Return the name under which errors, warnings and dead letters show the partition."""
        return partition

    def start_attempt(self) -> None:
        """Forget the partitions of the previous attempt, which a rollback may have removed."""
        return None

    def register_partitions(self, partitions: Sequence[str]) -> Sequence[str]:
        """Return the series of each partition. One worker reads the partitions of a series, the earliest first.

        Every worker calls it for all partitions, in index order.
        """
        return partitions

    def acquire_partitions(self, positions: Mapping[str, Position]) -> None:
        """Prepare the partitions that this worker owns from now on."""
        offsets = {name: offset for name, (offset, _) in positions.items() if offset is not None}
        self.resume_partitions({name: offset for name, offset in offsets.items() if offset != DELETED_OFFSET})

    def take_proofs(self, offsets: Mapping[str, int]) -> Mapping[str, bytes]:
        """Return the changed proofs, given the partitions that have advanced to offsets. Checkpoints store them.

        A proof identifies what was read, so that an offset is never applied to other content.
        """
        return {}

    def handle_commit(self, offsets: Mapping[str, int]) -> None:
        """The job has committed offsets, of the partitions that this worker owned then. It must not block."""
        return None

    def has_final_end_offsets(self) -> bool:
        """Return whether this worker's latest end offsets and partitions are those at which the input ends."""
        return self.is_bounded

    def get_blocked_partitions(self) -> Mapping[str, str]:
        """Return the partitions that may have records after their end offsets, with the reasons. They are not idle."""
        return {}

    def get_unavailable_partitions(self) -> Collection[str]:
        """Return the blocked partitions whose end offsets could not be queried.

        A merge waits briefly for them, and the later partitions of their series for as long as it takes.
        """
        return ()

    def get_stable_time_s(self, partition: str) -> float | None:
        """Return a Unix time before which no record after a blocked partition's end offset arrived, if one is known."""
        return None

    def get_warning(self) -> str:
        """Return a problem with the input that makes the job unhealthy without stopping it, or an empty string."""
        return ""

    def sample_record_size(self, offsets: OffsetRange) -> float | None:
        """Return about how many offsets a record spans, or None if that is unknown. Used only before the first read."""
        return None

    def get_start_offset(self, partition: str) -> int:
        """Return where a job first reads the partition."""
        return 0

    def describe_omitted_input(self, earlier_time_s: float) -> str:
        """Name input that the job does not read, but may have if it had been submitted at earlier_time_s."""
        has_default_start = type(self).get_start_offset is Source.get_start_offset
        return "" if has_default_start else "the records before the offsets that get_start_offset returns"

    def get_append_watermark_ms(self) -> int | None:
        """Return an event time that no record appended from now on precedes, if the source knows one.

        Called just before get_end_offsets. It is the watermark of each partition that is read to its end.
        """
        return None

    def get_watermarks_ms(self) -> Mapping[str, int]:
        """Return, by partition, the watermark at the offset that take_proofs has last seen, if the source has its own.

        It replaces the one that follows from the event times. A source that merges by event time cannot have one.
        """
        return {}

    def needs_epoch(self) -> bool:
        """Return whether an epoch would change a proof or a watermark, although there is no record to read."""
        return False

    def select_aliases(self, candidates: Sequence[str], partitions: Sequence[str]) -> set[str]:
        """Return the candidates that are another name for one of partitions, which are acquired and polled."""
        return set()

    def set_min_time_ms(self, time_ms: int) -> None:
        """Date no record before time_ms, if records are dated when read. Another node's clock may have been ahead."""
        return None

    def set_coordinator_time_ms(self, time_ms: int) -> None:
        """Reject no event time that is valid at time_ms as a future one. This node's clock may be behind."""
        return None

    def resume_partitions(self, offsets: Mapping[str, int]) -> None:
        """Prepare to read, from offsets, the partitions that an earlier attempt or another worker left unfinished."""
        return None

    def release_partitions(self, partitions: Sequence[str]) -> None:
        """Drop the open files and buffers of partitions, which another worker may read or may have read."""
        return None

    @abstractmethod
    def get_end_offsets(self, partitions: Sequence[str]) -> Sequence[int]:
        """Return the offset after the last record of each partition, or DELETED_OFFSET."""

    @abstractmethod
    def read(self, ranges: Sequence[OffsetRange]) -> SourceBatch:
        """Return the records that start in each range, or a prefix of them.

        Raise if a range is no longer available. A range's end is before its start if the partition shrank.
        """


class PreviousOutput(NamedTuple):
    """The parts that a sink published last. A destination that has them has all earlier ones."""

    term_id: str
    epoch: int
    part_indexes: tuple[int, ...]  # if empty, any part of epoch or of a later one suffices
    first_epoch: int  # the first that their destination received
    is_same_destination: bool  # whether Sink.get_receipt_destination_id had its current result


@dataclass
class OutputPart:
    """Committed records of one sink, in source order.

    (cluster_id, job_name, sink, term_id, epoch, part_index) is the identity. A retry has the same identity and the
    same records, except those that went to dead letters. Parts of one epoch have disjoint key groups, and all of them
    are published before any part of a later epoch.
    """

    job_name: str
    sink: str
    epoch: int
    part_index: int
    batch: Batch
    key_groups: Array  # of each record
    cluster_id: str  # differs for a job of the same name in another store, or that was deleted and submitted again
    term_id: str = ""  # of the commit; a store that was restored from a backup repeats epochs, but in a new term
    max_rejection_count: int = 1  # a sink need not search for more rejected records than this
    previous: PreviousOutput | None = None  # see Sink.get_receipt_destination_id
    report_progress: Callable[[], None] = lambda: None  # a long publish calls it, so that it is not taken for a hang
    known_term_ids: tuple[str, ...] = ()  # the job's terms in the store, oldest first; the last is the current one
    custom_publication: CustomPublication | None = None  # if a custom publish method has received the part
    call_index: int = 0  # see AtomicSink.write_legacy_calls


class RejectedRecordsError(ValueError):
    """The destination cannot store some records of a part. Nothing of the part was written."""

    def __init__(self, reasons: Mapping[int, str]) -> None:
        """reasons has at least one entry, by the record's index in the part."""
        super().__init__(next(iter(reasons.values())))
        self.reasons = reasons


class SinkBehindError(Exception):
    """The destination may have lost published output. The sink's parts from first_epoch on are published again."""

    def __init__(self, first_epoch: int, incident_id: str) -> None:
        """Errors with the same incident_id cause one repetition."""
        super().__init__(f"the destination may have lost the output from epoch {first_epoch} on")
        self.first_epoch = first_epoch
        self.incident_id = incident_id


class CursorsLostError(SinkBehindError):
    """The destination has records but no cursors, so a repetition may duplicate them. The user must allow it."""


class RestorePendingError(ConnectionError):
    """The destination has lost all of its cursors, and the sink waits for a restore before it repeats any output."""


class Sink(ABC):
    # True if publish stores its parts durably, but only flush_output makes them visible.
    buffers_output: bool = False

    @abstractmethod
    def publish(self, part: OutputPart) -> None:
        """Write part to the external system atomically, unless it is already there.

        Any worker may repeat a part at any later time. After an exception the call is retried with back-off.
        Raise RejectedRecordsError to let the user send records to dead letters.
        """

    def flush_output(self, part: OutputPart, is_final: bool) -> None:
        """Make the published output visible, if that is due or is_final. part is empty, and only names the sink.

        With buffers_output, another thread of one worker calls it about once a second, and with is_final before the
        job is cancelled or upgraded. A worker that was replaced may still call it.
        """
        return None

    def list_cursors(self, part: OutputPart) -> Mapping[str, int]:
        """Return the highest published epoch of each term ID, for the cluster_id, job_name and sink of part."""
        return {}

    def rewind_cursors(self, part: OutputPart, last_epochs: Mapping[str, int]) -> None:
        """Lower the cursor of each term ID in last_epochs, and withdraw the output after it if that is possible."""
        raise NotImplementedError(f"{type(self).__name__} implements list_cursors but not rewind_cursors")

    def restore_withdrawn_output(self, part: OutputPart, last_epochs: Mapping[str, int]) -> None:
        """Undo rewind_cursors for the output up to each term ID's epoch, which a newer backup has committed."""
        return None

    def get_receipt_destination_id(self) -> str:
        """Return a name for the configured destination if publish verifies OutputPart.previous, or else "".

        Such a sink also gets a part whose records are all rejected, with an empty batch.
        """
        return ""

    def record_publication(self, part: OutputPart) -> None:
        """Called after each successful publish, so that a base class can record a part that its subclass omitted."""
        return None

    def verify_previous_output(self, part: OutputPart) -> None:
        """Raise SinkBehindError if the destination lacks part.previous. Another thread calls it; part is empty."""
        return None
