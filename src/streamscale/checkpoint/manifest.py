"""The entries of a shard's manifest log. An entry commits everything in it at once."""

from typing import Literal, NamedTuple

import msgspec

from streamscale.checkpoint.lineage import LEGACY_TERM_ID
from streamscale.checkpoint.receipts import SinkReceipt
from streamscale.checkpoint.references import OutputRef, SegmentRef
from streamscale.graph.assignment import Assignment
from streamscale.graph.watermark import Watermarks
from streamscale.versions import LOG_FORMAT

FORMAT_VERSION = LOG_FORMAT.latest_version

RescaleMode = Literal["live", "restart"]
# A live rescale passes through reserve, prefetch, switch and commit; a restart through reserve, stop and restore.
RescalePhase = Literal["reserve", "prefetch", "switch", "commit", "stop", "restore"]
RescaleOutcome = Literal["in_flight", "completed", "aborted", "refused"]

# Operator name -> (min_parallelism, max_parallelism).
Bounds = dict[str, tuple[int, int | None]]


class SubtaskLoad(msgspec.Struct, frozen=True, array_like=True):
    """What each subtask of a forward group needs. cpu is a fraction of a slot."""

    cpu: float = 0.0
    state_bytes: int = 0
    worker_memory_bytes: int = 0  # of each worker of the job; 0 if it is unknown


class RescaleRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    """A rescale. It is logged when it starts and when it ends; a later record replaces one with the same ID."""

    rescale_id: str
    mode: RescaleMode
    reason: str
    generation: int  # the generation that it creates; 0 if it was refused before it started
    # By forward group. old_parallelism is empty when the request places a job that had no placement.
    old_parallelism: dict[str, int]
    new_parallelism: dict[str, int]
    requested_at_s: float
    started_at_s: float
    outcome: RescaleOutcome = "in_flight"
    failure: str = ""  # why it was aborted or refused
    phases: tuple[tuple[RescalePhase, float], ...] = ()  # each phase entered so far, with its Unix start time
    ended_at_s: float | None = None
    pause_s: float = 0.0  # the longest gap between commits, minus the checkpoint interval
    handover_wait_s: float = 0.0  # the longest time for which a new owner's input waited for its key groups
    lag_window_s: float = 0.0  # how long the freshness estimate was over the job's target
    bytes_moved: int = 0
    request_number: int = 0  # see RescaleRequest


class EpochCut(msgspec.Struct, frozen=True, array_like=True):
    """Epochs that read nothing and do not advance the watermark are left out of the log."""

    epoch: int
    watermark_ms: int  # the minimum of watermarks; in format version 1, the watermark of every operator
    # Source name -> partition index -> the next offset to read, for the partitions that advanced.
    offsets: dict[str, dict[int, int]]
    watermarks: Watermarks = {}  # after the epoch, of each operator with windows or timers and of its sources


class Checkpoint(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a job did since its previous logged checkpoint."""

    epoch: int
    generation: int
    cut_time_s: float  # Unix time at which the epoch started
    cuts: list[EpochCut] = []
    # Source name -> names appended to its partition list. A partition's index is its position in that list.
    new_partitions: dict[str, list[str]] = {}
    outputs: list[OutputRef] = []  # ordered by (sink, part_index)
    segments: list[SegmentRef] = []  # dropped when the entry is folded into history
    # By operator, as last reported. Before format version 5, a forward group's total is under its first operator.
    state_bytes: dict[str, int] = {}
    # Source name -> partition index -> the source's own state, where it changed. Dropped like segments.
    partition_states: dict[str, dict[int, bytes]] = {}
    # Every source event that arrived before this Unix time was in published output when the checkpoint was submitted.
    covered_until_s: float = 0.0
    # By operator, where they changed: the key group sizes of its forward group, as <f4. Dropped like segments.
    key_group_bytes: dict[str, bytes] = {}


class Deployment(msgspec.Struct, frozen=True, omit_defaults=True):
    """How a job runs from this commit on. The placement is empty while it is cancelled or waits for one."""

    assignment: Assignment
    bounds: Bounds = {}
    loads: dict[str, SubtaskLoad] = {}
    publishing_sinks: tuple[str, ...] = ()
    stateful_operators: tuple[str, ...] = ()


class JobCommit(msgspec.Struct, frozen=True, omit_defaults=True):
    """One atomic change to one job. An attempt above that of the job's previous commit is a rollback."""

    job: str
    attempt: int
    time_s: float  # Unix time at which the coordinator submitted it to the log
    checkpoint: Checkpoint | None = None
    deployment: Deployment | None = None
    rescale: RescaleRecord | None = None
    published_epoch: int = 0  # external sinks have published all output up to this epoch
    record_revision: int = 0  # of the job record that the coordinator acted on
    receipts: dict[str, SinkReceipt] = {}  # by sink, where it has changed
    expiry_time_s: float | None = None  # if set, a checkpoint expires savepoints by this time instead of time_s


class JobDefinition(msgspec.Struct, frozen=True, omit_defaults=True):
    """A copy of a job's record in the metadata store, with the fields that the log itself acts on."""

    job: str
    job_id: str = ""
    change_count: int = 0
    change_id: int = 0  # of the latest change
    record: bytes = b""  # the encoded JobRecord; empty after a deletion
    retention_s: float | None = None
    version: int = 0  # of the code; a change takes a savepoint
    # A change of restore_request_id returns the job to the savepoint of restore_version.
    restore_request_id: str = ""
    restore_version: int = 0
    is_deleted: bool = False
    # By operator: the latest version that starts without its state or offsets. It applies after a restore.
    reset_versions: dict[str, int] = {}


class DefinitionChange(msgspec.Struct, frozen=True, array_like=True):
    commit_count: int  # the number of the entry's commits that precede it
    time_s: float
    definition: JobDefinition


class Term(msgspec.Struct, frozen=True, array_like=True):
    """One writer's tenure of a shard."""

    number: int  # unique within the log, but used again after a backup is restored
    term_id: str  # random
    first_sequence: int
    parent_number: int  # the term of the entry before first_sequence


# The term of all entries in format version 1, which have no checksum chain.
LEGACY_TERM = Term(-1, LEGACY_TERM_ID, 1, -1)
UNKNOWN_CHECKSUM = 0


class LogPosition(NamedTuple):
    """An entry of the log. With only a sequence number, it stands for whichever entry the log has there."""

    sequence: int = 0
    term_number: int = LEGACY_TERM.number
    checksum: int = UNKNOWN_CHECKSUM


class Manifest(msgspec.Struct, frozen=True, omit_defaults=True):
    """A group commit."""

    sequence: int
    commits: list[JobCommit]
    definitions: list[DefinitionChange] = []
    term: Term = LEGACY_TERM
    parent_checksum: int = UNKNOWN_CHECKSUM
    # The latest entry that was committed when this one was created. A gap up to it is damage; a later one is not.
    acknowledged_sequence: int = 0
    is_repair: bool = False  # it replaces committed entries, so workers may have later state than the log
