"""The state of a shard's jobs that results from applying its manifest log in order. No I/O."""

import msgspec

from streamscale.checkpoint.catalog import SegmentCatalog
from streamscale.checkpoint.lineage import Lineage
from streamscale.checkpoint.manifest import (
    FORMAT_VERSION,
    Checkpoint,
    Deployment,
    JobCommit,
    JobDefinition,
    Manifest,
    RescaleRecord,
)
from streamscale.checkpoint.references import OutputRef, SegmentRef
from streamscale.checkpoint.versioning import decode_versioned, encode_versioned
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.watermark import Watermarks


class Savepoint(msgspec.Struct, frozen=True):
    """A job's last checkpoint under one code version. Garbage collection keeps the segments that it refers to."""

    version: int
    time_s: float
    expires_at_s: float
    epoch: int
    watermark_ms: int | None
    watermarks: Watermarks
    partitions: dict[str, list[str]]
    offsets: dict[str, dict[int, int]]
    partition_states: dict[str, dict[int, bytes]]
    state_bytes: dict[str, int]
    output_counts: dict[str, int]
    segments: list[SegmentRef]
    record: bytes  # the encoded JobRecord of that version; empty if it was never logged


class CommittedJob(msgspec.Struct):
    """Everything but the state segments that is needed to start the job's next attempt."""

    attempt: int = 0
    record_revision: int = 0
    deployment: Deployment = Deployment(Assignment(0, {}, {}))
    max_generation: int = 0  # includes the generations of aborted rescales
    rescale: RescaleRecord | None = None  # the latest
    definition: JobDefinition | None = None  # None in format version 1
    lineage: Lineage = Lineage()
    savepoints: list[Savepoint] = []  # oldest first
    # By sink, including DEAD_LETTER_OUTPUT: the committed records. Those folded in format version 1 are not counted.
    output_counts: dict[str, int] = {}

    # The latest checkpoint.
    epoch: int = 0
    checkpoint_attempt: int = 0
    checkpoint_time_s: float | None = None
    watermark_ms: int | None = None
    watermarks: Watermarks = {}
    partitions: dict[str, list[str]] = {}
    offsets: dict[str, dict[int, int]] = {}
    partition_states: dict[str, dict[int, bytes]] = {}
    covered_until_s: float = 0.0
    state_bytes: dict[str, int] = {}
    # Slots that joined the assignment after it. What a worker there has on disk may be out of date.
    cold_slots: set[Slot] = set()
    unpublished: list[OutputRef] = []  # oldest first

    def apply_commit(self, commit: JobCommit) -> None:
        self.attempt = commit.attempt
        self.record_revision = commit.record_revision
        if commit.rescale is not None:
            self.rescale = commit.rescale
            self.max_generation = max(self.max_generation, commit.rescale.generation)
        if commit.deployment is not None:
            slots = commit.deployment.assignment.get_slots()
            self.cold_slots = slots - (self.deployment.assignment.get_slots() - self.cold_slots)
            self.deployment = commit.deployment
            self.max_generation = max(self.max_generation, commit.deployment.assignment.generation)
            if slots:
                sinks = commit.deployment.publishing_sinks
                self.unpublished = [output for output in self.unpublished if output.info.sink in sinks]
        if commit.checkpoint is not None:
            self.checkpoint_attempt, self.checkpoint_time_s = commit.attempt, commit.time_s
            self._apply_checkpoint(commit.checkpoint)
        if commit.published_epoch:
            self.unpublished = [output for output in self.unpublished if output.info.epoch > commit.published_epoch]

    def _apply_checkpoint(self, checkpoint: Checkpoint) -> None:
        self.epoch = checkpoint.epoch
        self.state_bytes = checkpoint.state_bytes
        self.covered_until_s = checkpoint.covered_until_s or checkpoint.cut_time_s
        self.cold_slots.clear()
        for source, states in checkpoint.partition_states.items():
            self.partition_states.setdefault(source, {}).update(states)
        for source, names in checkpoint.new_partitions.items():
            self.partitions.setdefault(source, []).extend(names)
        for cut in checkpoint.cuts:
            self.watermark_ms, self.watermarks = cut.watermark_ms, cut.watermarks
            for source, offsets in cut.offsets.items():
                self.offsets.setdefault(source, {}).update(offsets)
        for output in checkpoint.outputs:
            info = output.info
            self.output_counts[info.sink] = self.output_counts.get(info.sink, 0) + info.record_count
        if sinks := self.deployment.publishing_sinks:
            self.unpublished += [output for output in checkpoint.outputs if output.info.sink in sinks]


class _Snapshot(msgspec.Struct):
    sequence: int
    jobs: dict[str, CommittedJob]
    segments: dict[str, list[SegmentRef]]


class ShardState:
    def __init__(self, snapshot_data: bytes | None = None) -> None:
        snapshot = _Snapshot(0, {}, {})
        if snapshot_data is not None:
            snapshot = decode_versioned(snapshot_data, _Snapshot, FORMAT_VERSION)
        self.sequence = snapshot.sequence
        self.jobs = snapshot.jobs
        self.catalogs = {job: SegmentCatalog(segments) for job, segments in snapshot.segments.items()}

    def get_job(self, job: str) -> CommittedJob:
        """Return the job's state, which starts empty."""
        if job not in self.jobs:
            self.jobs[job], self.catalogs[job] = CommittedJob(), SegmentCatalog()
        return self.jobs[job]

    def apply_entry(self, entry: Manifest) -> None:
        self.sequence = entry.sequence
        for commit in entry.commits:
            committed = self.get_job(commit.job)
            previous_operators = committed.deployment.stateful_operators
            committed.apply_commit(commit)
            if commit.deployment and set(previous_operators) - set(commit.deployment.stateful_operators):
                segments = self.catalogs[commit.job].list_segments()
                self.catalogs[commit.job] = SegmentCatalog(
                    segment for segment in segments if segment.info.operator in commit.deployment.stateful_operators
                )
            if commit.checkpoint and commit.checkpoint.segments:
                self.catalogs[commit.job].add_segments(commit.checkpoint.segments)

    def encode_snapshot(self) -> bytes:
        segments = {job: catalog.list_segments() for job, catalog in self.catalogs.items()}
        return encode_versioned(_Snapshot(self.sequence, self.jobs, segments), FORMAT_VERSION)
