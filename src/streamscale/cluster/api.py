"""The request and response bodies of the controller's HTTP API. Times are Unix seconds."""

from typing import Literal, Self

import msgspec

from streamscale.autoscaler.decision import OperatorExplanation, Parallelism
from streamscale.autoscaler.settings import JobSettings
from streamscale.graph.spec import JobGraph

API_PREFIX = "/api/v1"
MAX_REQUEST_BYTES = 8 * 2**20

Backend = Literal["streamscale", "flink"]
AutoscalingMode = Literal["on", "paused", "advisory"]


def get_autoscaling_mode(settings: JobSettings) -> AutoscalingMode:
    return "paused" if settings.paused else "advisory" if settings.advisory else "on"


class RescaleRequest(msgspec.Struct, forbid_unknown_fields=True):
    """A manual rescale. The other operators of each named operator's forward group follow it."""

    parallelism: dict[str, int]


class JobStatus(msgspec.Struct, kw_only=True):
    """One row of `streamscale status`. None means not measured."""

    name: str
    backend: Backend = "streamscale"
    # pending, starting, running, rescaling, stalled, failing, cancelling, cancelled or unknown
    state: str
    reason: str = ""  # why the job is in that state; for a failure in user code, the traceback
    subtask_count: int = 0
    reserved_slots: float = 0.0
    source_rate: float | None = None  # arriving records/s
    backlog: int | None = None
    freshness_s: float | None = None
    freshness_target_s: float = 5.0
    autoscaling: AutoscalingMode = "on"


class HistoryEntry(msgspec.Struct, kw_only=True):
    """A decision and its outcome. A later entry with the same entry_id replaces it."""

    entry_id: str
    time_s: float
    action: str  # submit, configure, cancel, start, rescale, migrate, recommend, defer or refuse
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


class OutputLocation(msgspec.Struct):
    """Where a job's committed output is. Readers get it from the checkpoint store, without the controller."""

    store_url: str
    shard: str


class TimelinePoint(msgspec.Struct, kw_only=True, gc=False):
    """A sample of one job or of the fleet, with the same keys as the timeline of report.json."""

    t_s: float
    source_rate: float | None = None
    backlog: int | None = None
    freshness_s: float | None = None  # the maximum since the previous point
    node_count: int | None = None
    parallelism: Parallelism = {}

    @classmethod
    def from_status(cls, time_s: float, status: JobStatus, parallelism: Parallelism) -> Self:
        return cls(
            t_s=time_s,
            source_rate=status.source_rate,
            backlog=status.backlog,
            freshness_s=status.freshness_s,
            parallelism=parallelism,
        )


class NodeStatus(msgspec.Struct, kw_only=True):
    node_id: str
    state: str  # starting, ready, draining, lost or releasing
    requested_at_s: float
    slot_count: int = 0
    reserved_slots: float = 0.0
    jobs: list[str] = []


class NodeLedgerEntry(msgspec.Struct, kw_only=True):
    """One node's billed time, from its request to its release."""

    node_id: str
    requested_at_s: float
    released_at_s: float | None = None


class ClusterStatus(msgspec.Struct, kw_only=True):
    time_s: float
    controller_id: str
    job_count: int
    node_count: int
    max_nodes: int
    slot_count: int
    reserved_slots: float
    worst_freshness_s: float | None
    # Over the last day of curve time: the most nodes held, and the node time saved against holding them throughout.
    peak_node_count: int
    machine_saving: float
    max_evaluation_age_s: float  # the longest time for which a running job has not been evaluated
    # Decisions not applied since the cluster was created, by reason.
    deferred: dict[str, int]
    refused: dict[str, int]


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


class ErrorResponse(msgspec.Struct):
    error: str
