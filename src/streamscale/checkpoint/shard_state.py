"""The state of a shard's jobs that results from applying its manifest log in order. No I/O."""

from copy import deepcopy

import msgspec

from streamscale.checkpoint.catalog import SegmentCatalog
from streamscale.checkpoint.lineage import Lineage
from streamscale.checkpoint.manifest import (
    FORMAT_VERSION,
    LEGACY_TERM,
    UNKNOWN_CHECKSUM,
    Checkpoint,
    Deployment,
    JobCommit,
    JobDefinition,
    LogPosition,
    Manifest,
    RescaleRecord,
)
from streamscale.checkpoint.receipts import SinkReceipt, select_unpublished
from streamscale.checkpoint.references import ObjectRange, OutputRef, SegmentRef
from streamscale.checkpoint.versioning import decode_versioned, encode_versioned
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.watermark import Watermarks
from streamscale.versions import LOG_FORMAT

# Part of the stored format: every reader of a log must keep the same savepoints.
MAX_SAVEPOINT_COUNT = 3
SAVEPOINT_RETENTION_S = 7 * 86_400.0
_MAX_ENDED_ATTEMPT_COUNT = 32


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
    # The output that sinks had not published when a later version removed them. They get it if they return.
    unpublished: list[OutputRef] = []
    needs_initial_state: bool = False  # see CommittedJob
    covered_until_s: float = 0.0  # 0 without a checkpoint, and before format version 5
    key_group_bytes: dict[str, bytes] = {}
    attempt: int = 0  # the last that ran the version; 0 if an earlier release took the savepoint

    def has_data(self, operator: str) -> bool:
        return operator in self.offsets or any(segment.info.operator == operator for segment in self.segments)


class CommittedJob(msgspec.Struct):
    """Everything but the state segments that is needed to start the job's next attempt."""

    attempt: int = 0
    record_revision: int = 0
    deployment: Deployment = Deployment(Assignment(0, {}, {}))
    max_generation: int = 0  # includes the generations of aborted rescales
    rescale: RescaleRecord | None = None  # the latest
    definition: JobDefinition | None = None  # None in format version 1
    lineage: Lineage = Lineage()
    created_sequence: int = 0  # no entry up to this one names the job
    # The entry that last deleted a job of this name, and that job's last attempt. Attempts continue after a deletion.
    deleted_sequence: int = 0
    deleted_attempt: int = 0
    # The last epoch of each recent attempt before checkpoint_attempt that committed a checkpoint, oldest first.
    last_epochs: dict[int, int] = {}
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
    key_group_bytes: dict[str, bytes] = {}
    # The job has returned to a savepoint from before its first checkpoint, so its next epoch acts as epoch 1.
    needs_initial_state: bool = False
    # Slots that joined the assignment after it. What a worker there has on disk may be out of date.
    cold_slots: set[Slot] = set()
    unpublished: list[OutputRef] = []  # oldest first
    removed_sink_outputs: list[OutputRef] = []  # Savepoint.unpublished of the savepoints that have ended
    receipts: dict[str, SinkReceipt] = {}  # by sink

    @property
    def is_deleted(self) -> bool:
        return self.definition is not None and self.definition.is_deleted

    @property
    def retention_s(self) -> float | None:
        return self.definition.retention_s if self.definition else None

    def has_passed(self, attempt: int, epoch: int) -> bool:
        """Return whether no later commit can refer to what attempt wrote for epoch."""
        return attempt <= self.deleted_attempt or (attempt, epoch) <= (self.attempt, self.epoch)

    def may_have_committed(self, attempt: int, epoch: int) -> bool:
        """Return whether attempt has committed epoch. An attempt that is too old to be known may have."""
        last_epochs = self.last_epochs | {self.checkpoint_attempt: self.epoch}
        return attempt > self.deleted_attempt and (attempt < min(last_epochs) or epoch <= last_epochs.get(attempt, 0))

    def get_published_epoch(self) -> int:
        """Return the epoch up to which neither a sink nor a savepoint has unpublished output."""
        queues = [self.unpublished, *(savepoint.unpublished for savepoint in self.savepoints)]
        return min((output.info.epoch - 1 for queue in queues for output in queue), default=self.epoch)

    def invalidate_local_state(self) -> None:
        self.cold_slots = self.deployment.assignment.get_slots()

    def add_savepoint(self, version: int, segments: list[SegmentRef], time_s: float) -> None:
        savepoint = Savepoint(
            version=version,
            time_s=time_s,
            expires_at_s=time_s + SAVEPOINT_RETENTION_S,
            epoch=self.epoch,
            watermark_ms=self.watermark_ms,
            watermarks=self.watermarks,
            partitions=deepcopy(self.partitions),
            offsets=deepcopy(self.offsets),
            partition_states=deepcopy(self.partition_states),
            state_bytes=dict(self.state_bytes),
            key_group_bytes=dict(self.key_group_bytes),
            output_counts=dict(self.output_counts),
            segments=segments,
            covered_until_s=self.covered_until_s,
            needs_initial_state=self.needs_initial_state,
            attempt=self.attempt,
        )
        self._replace_savepoints([*self.savepoints, savepoint][-MAX_SAVEPOINT_COUNT:])

    def restore_savepoint(self, savepoint: Savepoint) -> None:
        """The epoch does not decrease, and committed output stays."""
        self.watermark_ms, self.watermarks = savepoint.watermark_ms, savepoint.watermarks
        self.partitions, self.offsets = deepcopy(savepoint.partitions), deepcopy(savepoint.offsets)
        self.partition_states = deepcopy(savepoint.partition_states)
        self.needs_initial_state = savepoint.needs_initial_state or savepoint.epoch == 0
        self.state_bytes, self.key_group_bytes = dict(savepoint.state_bytes), dict(savepoint.key_group_bytes)
        self.covered_until_s = min([savepoint.time_s, *filter(None, [savepoint.covered_until_s, self.covered_until_s])])
        self.invalidate_local_state()

    def reset_operators(self, names: set[str]) -> None:
        """Forget their offsets, watermarks and state sizes. The caller removes their segments."""
        self.state_bytes = {name: 0 if name in names else size for name, size in self.state_bytes.items()}
        for name in names:
            for positions in (self.partitions, self.offsets, self.partition_states, self.key_group_bytes):
                positions.pop(name, None)
        if not names.isdisjoint(self.watermarks):
            self.watermarks = {name: watermark for name, watermark in self.watermarks.items() if name not in names}
            self.watermark_ms = None
        self.invalidate_local_state()

    def build_tombstone(self, sequence: int) -> "CommittedJob":
        return CommittedJob(
            attempt=self.attempt,
            definition=self.definition,
            created_sequence=self.created_sequence,
            deleted_sequence=sequence,
            deleted_attempt=self.attempt,
        )

    def record_previous_version_receipts(self, receipts: dict[str, SinkReceipt]) -> None:
        epochs = self.lineage.previous_version_epochs
        self.lineage = self.lineage.record_previous_version_epochs(
            {sink: max(receipt.epoch, epochs.get(sink, 0)) for sink, receipt in receipts.items()}
        ).record_sink_handovers({sink: receipt.epoch for sink, receipt in receipts.items()}, self.epoch)

    def apply_commit(self, commit: JobCommit) -> None:
        if self.savepoints and self.savepoints[-1].attempt == self.attempt:
            # That attempt finishes its publications after the version has changed.
            self.record_previous_version_receipts(commit.receipts)
        advancing = {source for cut in commit.checkpoint.cuts for source in cut.offsets} if commit.checkpoint else ()
        self.lineage = self.lineage.record_source_starts(self.epoch, self.offsets, advancing)
        self.attempt = commit.attempt
        self.record_revision = commit.record_revision
        if commit.receipts:
            self.receipts |= commit.receipts
            self.unpublished = select_unpublished(self.unpublished, commit.receipts)
        if commit.rescale is not None:
            self.rescale = commit.rescale
            self.max_generation = max(self.max_generation, commit.rescale.generation)
        if commit.deployment is not None:
            slots = commit.deployment.assignment.get_slots()
            self.cold_slots = slots - (self.deployment.assignment.get_slots() - self.cold_slots)
            added = sorted(set(commit.deployment.publishing_sinks) - set(self.deployment.publishing_sinks))
            self.lineage = self.lineage.record_previous_version_epochs(dict.fromkeys(added, self.epoch))
            self.deployment = commit.deployment
            self.max_generation = max(self.max_generation, commit.deployment.assignment.generation)
            if slots:
                self._assign_unpublished(commit.deployment.publishing_sinks)
        if commit.checkpoint is not None:
            if commit.attempt != self.checkpoint_attempt:
                ended = [*self.last_epochs.items(), (self.checkpoint_attempt, self.epoch)]
                self.last_epochs = dict(ended[-_MAX_ENDED_ATTEMPT_COUNT:])
            expiry_time_s = commit.time_s if commit.expiry_time_s is None else commit.expiry_time_s
            if self.savepoints and self.savepoints[0].expires_at_s < expiry_time_s:
                self._replace_savepoints([each for each in self.savepoints if each.expires_at_s >= expiry_time_s])
            self.checkpoint_attempt, self.checkpoint_time_s = commit.attempt, commit.time_s
            self._apply_checkpoint(commit.checkpoint)
        if commit.published_epoch:
            self.unpublished = [output for output in self.unpublished if output.info.epoch > commit.published_epoch]

    def _replace_savepoints(self, savepoints: list[Savepoint]) -> None:
        for savepoint in self.savepoints:
            if savepoint not in savepoints:
                self.removed_sink_outputs += savepoint.unpublished
        self.savepoints = savepoints

    def _assign_unpublished(self, sinks: tuple[str, ...]) -> None:
        """Queue the unpublished output of sinks, and move that of removed sinks to the latest savepoint."""
        queued = [output for output in self.removed_sink_outputs + self.unpublished if output.info.sink in sinks]
        self.removed_sink_outputs = [output for output in self.removed_sink_outputs if output.info.sink not in sinks]
        for index, savepoint in enumerate(self.savepoints):
            queued += [output for output in savepoint.unpublished if output.info.sink in sinks]
            outputs = savepoint.unpublished + (self.unpublished if index == len(self.savepoints) - 1 else [])
            retained = [output for output in outputs if output.info.sink not in sinks]
            self.savepoints[index] = msgspec.structs.replace(savepoint, unpublished=retained)
        self.unpublished = sorted(queued, key=lambda output: output.info.epoch)

    def _apply_checkpoint(self, checkpoint: Checkpoint) -> None:
        self.epoch = checkpoint.epoch
        self.state_bytes = checkpoint.state_bytes
        if sizes := self.key_group_bytes | checkpoint.key_group_bytes:
            self.key_group_bytes = {operator: each for operator, each in sizes.items() if operator in self.state_bytes}
        self.covered_until_s = checkpoint.covered_until_s or checkpoint.cut_time_s
        self.cold_slots.clear()
        self.needs_initial_state = False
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
    term_number: int = LEGACY_TERM.number
    checksum: int = UNKNOWN_CHECKSUM


def decode_referenced_ranges(snapshot_data: bytes) -> list[tuple[str, ObjectRange]]:
    """Return the job and location of the live segments and unpublished output of a snapshot and its savepoints."""
    snapshot = decode_versioned(snapshot_data, _Snapshot, FORMAT_VERSION)
    saved = ((name, savepoint.segments) for name, job in snapshot.jobs.items() for savepoint in job.savepoints)
    ranges = [(name, each.location) for name, segments in (*snapshot.segments.items(), *saved) for each in segments]
    for name, job in snapshot.jobs.items():
        for outputs in (job.unpublished, job.removed_sink_outputs, *(each.unpublished for each in job.savepoints)):
            ranges += [(name, output.content) for output in outputs if isinstance(output.content, ObjectRange)]
    return ranges


class ShardState:
    def __init__(self, snapshot_data: bytes | None = None) -> None:
        snapshot = _Snapshot(0, {}, {})
        if snapshot_data is not None:
            snapshot = decode_versioned(snapshot_data, _Snapshot, FORMAT_VERSION)
        self.position = LogPosition(snapshot.sequence, snapshot.term_number, snapshot.checksum)
        self.jobs = snapshot.jobs
        self.catalogs = {job: SegmentCatalog(segments) for job, segments in snapshot.segments.items()}

    @property
    def sequence(self) -> int:
        return self.position.sequence

    def get_job(self, job: str) -> CommittedJob:
        """Return the job's state, which starts empty."""
        if job not in self.jobs:
            self.jobs[job], self.catalogs[job] = CommittedJob(created_sequence=self.sequence), SegmentCatalog()
        return self.jobs[job]

    def apply_entry(self, entry: Manifest, checksum: int = UNKNOWN_CHECKSUM) -> None:
        applied_count = 0
        for change in entry.definitions:
            self._apply_commits(entry, entry.commits[applied_count : change.commit_count])
            self._apply_definition(change.definition, change.time_s, entry.sequence)
            applied_count = change.commit_count
        self._apply_commits(entry, entry.commits[applied_count:])
        self.position = LogPosition(entry.sequence, entry.term.number, checksum)

    def encode_snapshot(self) -> bytes:
        segments = {job: catalog.list_segments() for job, catalog in self.catalogs.items()}
        sequence, term_number, checksum = self.position
        snapshot = _Snapshot(sequence, self.jobs, segments, term_number, checksum)
        return encode_versioned(snapshot, LOG_FORMAT.get_written_version())

    def _apply_commits(self, entry: Manifest, commits: list[JobCommit]) -> None:
        for commit in commits:
            job = self.get_job(commit.job)
            job.lineage = job.lineage.enter_term(entry.term.term_id, job.epoch)
            previous_operators = job.deployment.stateful_operators
            job.apply_commit(commit)
            if commit.deployment and set(previous_operators) - set(commit.deployment.stateful_operators):
                segments = self.catalogs[commit.job].list_segments()
                self.catalogs[commit.job] = SegmentCatalog(
                    segment for segment in segments if segment.info.operator in commit.deployment.stateful_operators
                )
            if commit.checkpoint and commit.checkpoint.segments:
                self.catalogs[commit.job].add_segments(commit.checkpoint.segments)
            if entry.is_repair:
                job.invalidate_local_state()

    def _apply_definition(self, definition: JobDefinition, time_s: float, sequence: int) -> None:
        name, job = definition.job, self.get_job(definition.job)
        # A job of format version 1 has checkpoints without a definition.
        previous = job.definition or (JobDefinition(name) if job.epoch else None)
        job.definition = definition
        job.lineage = msgspec.structs.replace(job.lineage, job_id=definition.job_id)
        if definition.is_deleted:
            self.jobs[name], self.catalogs[name] = job.build_tombstone(sequence), SegmentCatalog()
        if definition.is_deleted or previous is None or previous.is_deleted:
            return
        restored = None
        if definition.restore_request_id not in ("", previous.restore_request_id):
            restored = next((each for each in job.savepoints if each.version == definition.restore_version), None)
        if restored or definition.version != previous.version:
            job.add_savepoint(previous.version, self.catalogs[name].list_segments(), time_s)
            job.record_previous_version_receipts(job.receipts)
        if restored:
            job.restore_savepoint(restored)
            self.catalogs[name] = SegmentCatalog(restored.segments)
        # The log skips a version that was replaced before a coordinator saw it.
        if reset := {operator for operator, version in definition.reset_versions.items() if version > previous.version}:
            job.reset_operators(reset)
            segments = self.catalogs[name].list_segments()
            self.catalogs[name] = SegmentCatalog(each for each in segments if each.info.operator not in reset)
