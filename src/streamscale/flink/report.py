"""The result of one cycle of one job. `streamscale flink --json` prints it."""

import msgspec

from streamscale.autoscaler.decision import Decision, OperatorExplanation
from streamscale.cluster.api import HistoryEntry, JobDetail, JobStatus, get_autoscaling_mode
from streamscale.flink.advisor import JobAdvisor


class JobReport(msgspec.Struct, kw_only=True):
    url: str
    job_id: str
    job_name: str  # in Flink; detail.status.name is the name for streamscale's commands
    detail: JobDetail | None = None  # None until the job has been deployed
    is_conclusive: bool = False  # False while the job starts or its metrics are incomplete
    slot_count: int = 0
    recommended_slot_count: int = 0
    slot_sharing_groups: list[list[str]] = []
    vertex_ids: dict[str, str] = {}  # by operator name
    partition_counts: dict[str, int] = {}  # by operator name; 0 if unknown
    restart_pause_s: float | None = None  # the cost of the job's latest restart
    messages: list[str] = []
    history: list[HistoryEntry] = []  # entries that are new or changed since the previous report


def build_job_detail(
    name: str,
    state: str,
    reason: str,
    advisor: JobAdvisor,
    decision: Decision,
    explanation: list[OperatorExplanation],
    messages: list[str],
) -> JobDetail:
    topology, settings = advisor.topology, advisor.user_settings
    rates = [row.demand_rate for row in explanation if row.operator in topology.graph.sources]
    status = JobStatus(
        name=name,
        backend="flink",
        state=state,
        reason=reason,
        subtask_count=sum(vertex.parallelism for vertex in topology.vertices.values()),
        reserved_slots=topology.count_held_slots(),
        source_rate=None if None in rates else sum(rate for rate in rates if rate),
        backlog=advisor.backlog,
        freshness_target_s=settings.freshness_target_s,
        autoscaling=get_autoscaling_mode(msgspec.structs.replace(settings, advisory=advisor.is_advisory)),
    )
    return JobDetail(
        status=status,
        graph=topology.graph,
        settings=settings,
        parallelism=topology.get_parallelism(),
        operators=explanation,
        messages=messages,
        decision_action=decision.action,
        decision_reason=decision.reason,
        decision_time_s=decision.time_s,
    )
