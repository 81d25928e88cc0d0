"""The request and response bodies of the controller's HTTP API. Times are Unix seconds."""

from typing import Literal, Self

import msgspec

from streamscale.autoscaler.decision import Headroom, Hold, OperatorExplanation, Parallelism
from streamscale.autoscaler.settings import JobSettings
from streamscale.errors import InvalidInputError
from streamscale.graph.spec import JobGraph

API_PREFIX = "/api/v1"
MAX_REQUEST_BYTES = 32 * 2**20
# A standby answers a request with this header itself, instead of forwarding it to the leader.
NO_FORWARD_HEADER = "Streamscale-No-Forward"
# On the response to a GET, if the leader cannot renew its lease. Another controller may then have newer records.
UNCONFIRMED_HEADER = "Streamscale-Unconfirmed"
CHANGE_TOKEN_HEADER = "Streamscale-Change-Token"
UNHEALTHY_CONDITIONS = ("stalled", "failing", "unknown", "unhealthy")

Backend = Literal["streamscale", "flink"]
AutoscalingMode = Literal["on", "paused", "advisory"]


def get_autoscaling_mode(settings: JobSettings) -> AutoscalingMode:
    return "paused" if settings.paused else "advisory" if settings.advisory else "on"


class ChangeConflictError(InvalidInputError):
    """HTTP 409: the request has not taken effect, and never will with its change token."""


class ChangeTokenResponse(msgspec.Struct):
    change_token: str  # empty for a job on another backend


class RescaleRequest(msgspec.Struct, forbid_unknown_fields=True):
    """A manual rescale. The other operators of each named operator's forward group follow it."""

    parallelism: dict[str, int]


class JobStatus(msgspec.Struct, kw_only=True):
    """One row of `streamscale status`. None means not measured."""

    name: str
    backend: Backend = "streamscale"
    # pending, starting, running, rescaling, stalled, failing, cancelling, cancelled, finished, deleting or unknown
    state: str
    reason: str = ""  # why the job is in that state; for a failure in user code, the traceback
    subtask_count: int = 0
    reserved_slots: float = 0.0
    source_rate: float | None = None  # arriving records/s
    backlog: int | None = None
    freshness_s: float | None = None
    freshness_target_s: float = 5.0
    autoscaling: AutoscalingMode = "on"
    dead_letter_count: int | None = None
    watermark_lag_s: float | None = None
    late_record_share: float | None = None  # of about the last minute, in the window operator that drops the most
    has_input_warning: bool = False  # such as a partition whose records are mostly rejected; see reason
    state_bytes: dict[str, int] = {}  # by stateful operator, as last measured

    @property
    def is_over_target(self) -> bool:
        return (self.freshness_s or 0.0) > self.freshness_target_s

    @property
    def condition(self) -> str:
        """The state, or `unhealthy` or `lagging` for a job that runs with a problem."""
        if self.state not in ("running", "rescaling"):
            return self.state
        return "unhealthy" if self.has_input_warning else "lagging" if self.is_over_target else self.state


class HistoryEntry(msgspec.Struct, kw_only=True):
    """A decision and its outcome. A later entry with the same entry_id replaces it."""

    entry_id: str
    time_s: float
    # submit, rollback, configure, cancel, start, rescale, migrate, recommend, defer, refuse, preempt, crash or recovery
    action: str
    reason: str
    changes: dict[str, tuple[int, int]] = {}  # forward group -> parallelism before and after
    inputs: list[OperatorExplanation] = []  # the measurements of the changed operators
    outcome: Literal["", "requested", "committed", "aborted"] = ""
    outcome_reason: str = ""
    duration_s: float | None = None
    pause_s: float | None = None
    lag_window_s: float | None = None
    bytes_moved: int | None = None
    phase_durations_s: dict[str, float] = {}


class JobDetail(msgspec.Struct, kw_only=True):
    status: JobStatus
    graph: JobGraph
    settings: JobSettings
    parallelism: Parallelism = {}  # by forward group
    operators: list[OperatorExplanation] = []
    decision_action: str = ""
    decision_reason: str = ""
    decision_time_s: float | None = None
    messages: list[str] = []  # what limits autoscaling, such as a missing metric
    job_id: str = ""  # a later job of the same name has another one
    version: int | None = None  # of the job's code
    rolled_back_to: int | None = None  # the version whose code a rollback restored
    lag_cause: str = ""  # why the job is over its freshness target
    busy_fractions: dict[str, float] = {}  # by operator: its own share of the time of its busiest subtask
    headroom: Headroom | None = None
    spare_reason: str = ""  # why the cluster holds its spare slots
    holds: list[Hold] = []  # for this job's incidents


class LogLine(msgspec.Struct, frozen=True, order=True):
    time_s: float
    kind: str  # crash, recovery, info or output
    text: str
    origin: str = ""  # the worker that printed it, as NODE/SLOT


class SavepointInfo(msgspec.Struct, kw_only=True):
    """The state and the offsets that a code version left behind."""

    time_s: float
    expires_at_s: float
    epoch: int
    # What was committed after it. A rollback of the state processes that input again.
    latest_epoch: int
    later_record_counts: dict[str, int]  # by sink


class VersionInfo(msgspec.Struct, kw_only=True):
    version: int
    deployed_at_s: float
    digest: str  # of the code, its files and its parameters
    rolled_back_to: int | None = None  # set if a rollback created the version
    savepoint: SavepointInfo | None = None
    is_pending: bool = False  # no coordinator has committed it yet


class RollbackRequest(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    expected_version: int  # the current one, so that a repeated request has no effect
    version: int
    restores_state: bool = False
    dropped_state: tuple[str, ...] = ()  # operators and state fields whose stored data may be dropped
    kept_state: tuple[str, ...] = ()  # operators whose key is derived differently, with the same result
    # Required with restores_state if RollbackPreview.deleted_partitions is not empty. Input that is gone is skipped.
    accepts_deleted_partitions: bool = False
    # The graphs that the two versions' code builds now. They supply the keys that a release before 0.5 did not store.
    current_graph: JobGraph | None = None
    target_graph: JobGraph | None = None


class RollbackPreview(msgspec.Struct, kw_only=True):
    removed_operators: list[str]
    reset_operators: list[str]  # they start without state, or from the start of their input
    # Partitions that appeared after the savepoint, and that were deleted or rotated since.
    deleted_partitions: list[str]


class OutputLocation(msgspec.Struct):
    """Where a job's committed output is. Readers get it from the checkpoint store, without the controller."""

    store_url: str
    shard: str


class TimelinePoint(msgspec.Struct, kw_only=True, gc=False):
    """The maxima of one job or of the fleet since the previous point. A point without values marks an outage."""

    t_s: float
    source_rate: float | None = None
    backlog: int | None = None
    freshness_s: float | None = None
    node_count: int | None = None
    parallelism: Parallelism = {}
    reserved_slots: float | None = None
    mean_node_count: float | None = None
    load_slots: float | None = None  # a mean too: the job's demand, without headroom or backlog
    sample_count: int = 1

    @classmethod
    def from_status(
        cls, time_s: float, status: JobStatus, parallelism: Parallelism, load_slots: float | None = None
    ) -> Self:
        return cls(
            t_s=time_s,
            source_rate=status.source_rate,
            backlog=status.backlog,
            freshness_s=status.freshness_s,
            parallelism=parallelism,
            reserved_slots=status.reserved_slots,
            load_slots=load_slots,
        )


class NodeStatus(msgspec.Struct, kw_only=True):
    node_id: str
    state: str  # starting, ready, draining, lost or releasing
    requested_at_s: float
    slot_count: int = 0
    reserved_slots: float = 0.0
    jobs: list[str] = []
    speed: float = 1.0  # measured, relative to a normal node; 0 if it cannot reach the store or a peer
    zone: str = ""


class NodeLedgerEntry(msgspec.Struct, kw_only=True):
    """One node's billed time, from its request to its release."""

    node_id: str
    requested_at_s: float
    released_at_s: float | None = None


class SavingBasis(msgspec.Struct, kw_only=True, frozen=True):
    """What ClusterStatus.machine_saving compares."""

    period_s: float = 0.0  # at most a day
    mean_node_count: float = 0.0
    mean_static_node_count: float = 0.0
    mean_static_slots: float = 0.0  # of all jobs, for the time in which each ran
    # mean_static_slots is the sum of the first two, less the third: what jobs did not hold while they were late.
    mean_stated_slots: float = 0.0
    mean_measured_slots: float = 0.0
    mean_late_slots: float = 0.0
    node_slot_count: int = 1
    # The static allocations of the running jobs: those that users stated, and those derived from the measured load.
    stated_slots: float = 0.0
    measured_slots: float = 0.0
    static_node_count: int = 0  # for their slots, memory and state

    @property
    def saving(self) -> float:
        return 1 - self.mean_node_count / self.mean_static_node_count if self.mean_static_node_count else 0.0


class ClusterStatus(msgspec.Struct, kw_only=True):
    time_s: float
    controller_id: str
    job_count: int
    node_count: int
    max_nodes: int
    slot_count: int
    reserved_slots: float
    worst_freshness_s: float | None
    peak_node_count: int  # of the last day
    static_node_count: int  # what the static allocations of the running jobs would need
    machine_saving: float
    saving_basis: SavingBasis = SavingBasis()
    spare_slots: int  # on ready nodes
    spare_target_slots: float
    spare_reason: str
    holds: list[Hold] = []  # in the spare pool
    max_evaluation_age_s: float  # the longest time for which a running job has not been evaluated
    # Decisions not applied since the cluster was created, by reason.
    deferred: dict[str, int]
    refused: dict[str, int]
    cluster_version: int = 0  # the protocol version that all roles use
    upgrade_reason: str = ""  # why it is below the controller's own


class ExternalJobReport(msgspec.Struct, kw_only=True):
    """Sent each cycle by a process that autoscales a job on another backend.

    detail.settings applies until a user configures the job through the API.
    """

    detail: JobDetail
    history: list[HistoryEntry] = []  # new and changed entries; repeating one is harmless


class ExternalJobControls(msgspec.Struct, kw_only=True):
    """The reply to an ExternalJobReport."""

    settings: JobSettings
    manual_parallelism: Parallelism | None = None  # a manual rescale, by forward group; delivered once


class Health(msgspec.Struct):
    controller_id: str
    is_leader: bool
    has_confirmed_lease: bool = False


class ErrorResponse(msgspec.Struct):
    error: str
