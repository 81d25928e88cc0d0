"""Metadata store keys and records, and the job summaries that coordinators send to controllers."""

import hashlib
from collections.abc import Mapping
from itertools import count
from typing import Literal, TypeVar

import msgspec

from streamscale.api.context import SubmittedFiles
from streamscale.autoscaler.metrics import JobMetrics
from streamscale.autoscaler.settings import DEFAULT_RESCALE_MODE, JobSettings
from streamscale.checkpoint.manifest import Bounds, RescaleMode, RescaleRecord, SubtaskLoad
from streamscale.checkpoint.versioning import decode_versioned, encode_versioned
from streamscale.cluster.config import NodeSize
from streamscale.cluster.team_api import DeclaredState
from streamscale.graph.assignment import Placement, Shares
from streamscale.graph.spec import JobGraph
from streamscale.protocol.worker import UNDECLARED_FIELDS, JobProgram
from streamscale.scheduler.demand import JobDemand, NodeCapacity
from streamscale.versions import RECORD_FORMAT

# A record's key is its prefix followed by its name or ID.
JOB_PREFIX = "jobs/"  # JobRecord
NODE_PREFIX = "nodes/"  # NodeRecord, under the agent's lease
COORDINATOR_PREFIX = "coordinators/"  # CoordinatorRecord, under the coordinator's lease
SHARD_PREFIX = "shards/"  # ShardLease, under the coordinator's lease
LEADER_KEY = "controller/leader"  # LeaderRecord, under the leader's lease
STANDBY_PREFIX = "controller/standbys/"  # LeaderRecord, under the standby's lease

PROGRAM_PREFIX = "programs"  # in the checkpoint store
MAX_JOBS_PER_SHARD = 500
DEFAULT_CHECKPOINT_INTERVAL_S = 1.0
# A job with at least this many key groups or initial subtasks gets a shard of its own.
LARGE_JOB_KEY_GROUP_COUNT = 4096
LARGE_JOB_SUBTASK_COUNT = 100

Record = TypeVar("Record", bound=msgspec.Struct)


def encode_record(record: msgspec.Struct) -> bytes:
    return encode_versioned(record, RECORD_FORMAT.get_written_version())


def decode_record(data: bytes, record_type: type[Record]) -> Record:
    """Raise StoredFormatError if data is corrupt or has an unknown format version."""
    return decode_versioned(data, record_type, RECORD_FORMAT.latest_version)


class ProgramRef(msgspec.Struct, frozen=True, array_like=True):
    """An object in the checkpoint store, named after its job and content. It holds an encoded JobProgram."""

    path: str


def encode_program(program: JobProgram, job_name: str = "", prefix: str = "") -> tuple[ProgramRef, bytes]:
    """Return the reference to program and the bytes to store at its path."""
    data = encode_record(program)
    return ProgramRef(f"{PROGRAM_PREFIX}/{job_name}@{prefix}{hashlib.sha256(data).hexdigest()}"), data


class RescaleRequest(msgspec.Struct, frozen=True):
    """A new placement. It also places a pending job, balances skew (the same placement) and changes bounds.

    A controller sets JobRecord.rescale by compare-and-swap, only while it is None. Only the coordinator
    clears it, after a manifest has recorded the outcome (see JobSummary.last_rescale).
    """

    rescale_id: str  # unique
    expected_generation: int  # JobSummary.generation at the decision; 0 for a new job
    bounds: Bounds  # get_bounds(record.graph) at the decision
    placement: Placement
    loads: dict[str, SubtaskLoad]  # by forward group, expected under the new placement
    mode: RescaleMode = DEFAULT_RESCALE_MODE
    reason: str = ""
    requested_at_s: float = 0.0
    # Bounds for some operators, which placement must satisfy. If the rescale completes, the coordinator
    # writes them to JobRecord.graph as it clears the request. With an unchanged placement nothing moves.
    new_bounds: Bounds = {}
    shares: Shares = {}  # each subtask's fraction of its group's load
    node_speeds: dict[str, float] = {}  # of the placement's nodes whose speed is not 1; a later recovery uses them
    is_withdrawn: bool = False  # a more urgent rescale is needed; aborts this one unless its switch has begun
    # Increases with each request of the job, which identifies one that a restored metadata store repeats. 0 is unknown.
    request_number: int = 0
    is_required: bool = msgspec.field(default=False, name="allow_cpu_overcommit")  # see SetWorkers
    may_restart: bool = False  # the job was stalled or failing; unless it has recovered, it restarts on placement
    is_relief: bool = False  # it leaves an overloaded or slow node, so a small job need not wait for its old worker
    is_drain: bool = False  # a stall aborts its reserve phase, so that the next request has may_restart


class VersionOrigin(msgspec.Struct, frozen=True, omit_defaults=True):
    """How a version of a job's code was deployed."""

    deployed_at_s: float = 0.0
    rolled_back_to: int | None = None
    has_restored_state: bool = False
    dropped_state: tuple[str, ...] = (UNDECLARED_FIELDS,)  # a copy of JobProgram.dropped_state, with its default
    parameter_names: tuple[str, ...] | None = None  # in case the program is lost; None before release 0.5
    # The --include and --exclude options, which the next submission keeps.
    included_paths: tuple[str, ...] = ()
    excluded_names: tuple[str, ...] = ()
    # The sources and stateful operators that rollbacks have removed without --drop-state, each with its last version.
    removed_operators: dict[str, int] | None = None
    content_digest: str = ""  # from compute_content_digest; empty up to release 0.5
    lock_digest: str = ""  # of the job's requirements, if it has any


class CodeVersion(msgspec.Struct, frozen=True):
    """Code that a job ran before, to which it can be rolled back."""

    version: int
    program: ProgramRef
    graph: JobGraph  # with the bounds in the code
    origin: VersionOrigin


class RestoreRequest(msgspec.Struct, frozen=True):
    """Returns a job's state and offsets to a savepoint. It stays in the record, and is applied once."""

    request_id: str
    savepoint_version: int  # the code version at whose end the savepoint was taken


class JobRecord(msgspec.Struct, frozen=True):
    """What the user asked for. Replacing program, and graph with it, upgrades the job and keeps its state."""

    name: str
    graph: JobGraph  # with the bounds in effect
    program: ProgramRef
    shard: str  # from choose_shard; never changes
    desired_state: Literal["running", "cancelled", "deleted"] = "running"
    is_finished: bool = False  # the coordinator has cancelled it, at the end of its bounded input
    # A controller stops it for a job of a higher priority, and clears this with the request that starts it again.
    is_preempted: bool = False
    checkpoint_interval_s: float = DEFAULT_CHECKPOINT_INTERVAL_S
    is_interval_chosen: bool = False  # by the user; see has_fixed_interval
    retention_s: float | None = None  # committed output is deleted at this age; None keeps it
    variables: dict[str, str] = {}
    settings: JobSettings = msgspec.field(default_factory=JobSettings)
    rescale_mode: RescaleMode = DEFAULT_RESCALE_MODE
    rescale: RescaleRequest | None = None
    submitted_at_s: float = 0.0
    job_id: str = ""  # a deleted and resubmitted job has a new one
    version: int = 0  # incremented by each change of program, and by each rollback
    restore: RestoreRequest | None = None
    reset_versions: dict[str, int] = {}  # see JobDefinition
    change_count: int = 0  # of the changes that users have made
    change_ids: tuple[int, ...] = ()  # of the latest changes, which tell a descendant from a diverged record
    recovered_at_s: float = 0.0  # when the coordinator replaced an outdated record with the one in the log
    refused_restore: RestoreRequest | None = None  # of the latest record that it replaced for lack of the savepoint
    submitted_files: SubmittedFiles = {}  # at submitted_at_s
    # Read only by controllers.
    origin: VersionOrigin = VersionOrigin()
    versions: tuple[CodeVersion, ...] = ()  # the latest earlier ones, oldest first
    # The bounds and schedules of operators that rollbacks have removed, for a rollback that restores them.
    removed_settings: JobSettings | None = None
    static_slots: float | None = None  # what the job would hold without autoscaling; None estimates it
    declared_state: DeclaredState = DeclaredState()  # of the fleet file that was applied last
    submitted_bounds: Bounds = {}  # the bounds in the job's code, which settings.bounds overrides
    initial_demand: JobDemand | None = None
    manual_parallelism: dict[str, int] | None = None  # by forward group, until a RescaleRequest carries it

    @property
    def has_fixed_interval(self) -> bool:
        """False if a small job may commit less often. Records of release 0.5 lack is_interval_chosen."""
        return self.is_interval_chosen or self.checkpoint_interval_s != DEFAULT_CHECKPOINT_INTERVAL_S


class NodeRecord(msgspec.Struct, frozen=True):
    node_id: str
    address: str  # the agent's own port, on which a controller asks for the node's release
    capacity: NodeCapacity
    exit_at_s: float | None = None  # after SIGTERM: the agent exits at this Unix time, or once the node is drained
    instance_id: str = ""  # differs for each agent process
    zone: str = ""
    protocol_version: int = 0


class CoordinatorRecord(msgspec.Struct, frozen=True):
    """The record can expire while the coordinator still commits: keep an open connection until it fails."""

    coordinator_id: str
    address: str
    protocol_version: int = 0


class ShardLease(msgspec.Struct, frozen=True):
    coordinator_id: str


# pending: has no placement (new, resumed, or upgraded to a graph that the old one does not fit) and waits
#   for a RescaleRequest. starting: workers are starting, restoring or recovering, up to their first checkpoint.
# stalled: see reason. failing: backs off after a failure, whose traceback is the reason.
JobState = Literal["pending", "starting", "running", "stalled", "failing", "cancelled"]


class JobEvent(msgspec.Struct, frozen=True, array_like=True):
    """Something that `streamscale logs` shows. A crash and a recovery are also in the job's history."""

    time_s: float
    kind: Literal["crash", "recovery", "info", "output"]
    text: str
    origin: str = ""  # for output, the worker that printed it


class JobSummary(msgspec.Struct, omit_defaults=True):
    name: str
    time_s: float  # Unix time, like every other time here
    state: JobState
    attempt: int
    generation: int
    placement: Placement  # the committed one
    reason: str = ""
    bounds: Bounds = {}  # committed with placement; the job record can be ahead of them or behind
    shares: Shares = {}  # of placement
    has_empty_subtasks: bool = False  # the assignment is an interim one
    metrics: JobMetrics | None = None
    state_bytes: dict[str, int] = {}  # by forward group; known even while the job does not run
    # By forward group, while the job awaits a placement: the sizes of select_large_key_groups.
    large_key_group_bytes: dict[str, list[int]] = {}
    busy_slots: float = 0.0  # over the last few seconds; a controller evaluates a job sooner when it changes
    worker_memory_bytes: int = 0  # what each worker should reserve; 0 until this coordinator has a measurement
    committed_epoch: int = 0
    last_commit_time_s: float | None = None
    freshness_s: float | None = None  # estimated age of the oldest source event that no commit covers
    hold_delay_s: float = 0.0  # the part of it that sort_by_time waits for a slow input, which no capacity shortens
    # Nodes of placement that are unreachable or refuse subtasks that fit on no other node. The job waits until a
    # node joins, or for a RescaleRequest, which is applied as a restart whenever the job is not running.
    lost_nodes: tuple[str, ...] = ()
    failed_nodes: tuple[
        str, ...
    ] = ()  # connected nodes that cannot reach the store or a peer, or whose disk has failed
    flapping_nodes: tuple[str, ...] = ()  # that keep failing and returning, in any job of the coordinator
    rescale: RescaleRecord | None = None  # in flight; its current phase is phases[-1]
    last_rescale: RescaleRecord | None = None  # the latest that ended; its lag_window_s can still grow
    watermark_lag_s: float | None = None  # of the operator whose watermark is oldest; None without event time
    dead_letter_count: int = 0  # committed, over the job's life
    events: tuple[JobEvent, ...] = ()  # see RecentEvents
    late_shares: dict[str, float] = {}  # by window operator: the share of its recent records that were late
    watermark_delays: tuple[str, ...] = ()  # a sentence for each source that holds a watermark back
    counters: dict[str, float] = {}  # the job's own, since this coordinator took it over


def build_node_capacity(size: NodeSize) -> NodeCapacity:
    return NodeCapacity(size.slot_count, size.memory_mb << 20, size.disk_mb << 20)


def get_bounds(graph: JobGraph) -> Bounds:
    return {operator.name: (operator.min_parallelism, operator.max_parallelism) for operator in graph.operators}


def apply_bounds(graph: JobGraph, bounds: Bounds) -> JobGraph:
    """Return graph with bounds for some operators. Raise InvalidInputError if no parallelism satisfies them."""
    changed_groups = {graph.group_names.get(name) for name in bounds}
    operators = []
    for operator in graph.operators:
        if graph.group_names[operator.name] in changed_groups:
            lower, upper = bounds.get(operator.name, (operator.min_parallelism, operator.max_parallelism))
            operator = msgspec.structs.replace(
                operator, min_parallelism=lower, max_parallelism=upper, initial_parallelism=None
            )
        operators.append(operator)
    return JobGraph(tuple(operators), graph.key_group_count)


def choose_shard(job_name: str, graph: JobGraph, job_counts: Mapping[str, int]) -> str:
    """Return the shard for a new job, given the number of job records in each shard.

    Shards fill one after the other, because each costs a few manifest writes a second.
    """
    subtask_count = sum(group.initial_parallelism or group.min_parallelism for group in graph.groups.values())
    if graph.key_group_count >= LARGE_JOB_KEY_GROUP_COUNT or subtask_count >= LARGE_JOB_SUBTASK_COUNT:
        return f"job-{job_name}"
    shards = (f"shared-{index}" for index in count())
    return next(shard for shard in shards if job_counts.get(shard, 0) < MAX_JOBS_PER_SHARD)
