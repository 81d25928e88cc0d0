"""Reads everything that one cycle needs to know about a job. The request count grows with vertices, not subtasks."""

import asyncio
import re
import time
from dataclasses import dataclass, field

from streamscale.flink import responses
from streamscale.flink.responses import AggregatedMetric
from streamscale.flink.rest import FlinkClient, FlinkRequestError

# Counters only: the per-second gauges are wrong for over a minute after each restart.
BUSY_TIME = "accumulateBusyTimeMs"
IDLE_TIME = "accumulateIdleTimeMs"
BACKPRESSURED_TIME = "accumulateBackPressuredTimeMs"
RECORDS_IN = "numRecordsIn"
RECORDS_OUT = "numRecordsOut"
BACKLOG = "pendingRecords"
TASK_METRICS = (BUSY_TIME, IDLE_TIME, BACKPRESSURED_TIME, RECORDS_IN, RECORDS_OUT)
SOURCE_METRIC_PATTERN = re.compile(rf"Source__[^.]*\.({RECORDS_IN}|{RECORDS_OUT})|[^.]+\.{BACKLOG}")
KAFKA_PARTITION_PATTERN = re.compile(r".*\.KafkaSourceReader\.topic\..+\.partition\.\d+\.currentOffset")
# A request makes the JobManager fetch metrics from the TaskManagers, but is answered with the previous values.
METRICS_FETCH_DELAY_S = 0.3


@dataclass(frozen=True)
class VertexSample:
    metrics: dict[str, AggregatedMetric]  # empty if Flink has none yet
    partition_count: int = 0  # 0 if unknown

    def get_operator_sum(self, name: str) -> int | None:
        """Return the sum of an operator-scoped metric, whatever its operator prefix, or None if there is none."""
        values = [metric.sum for key, metric in self.metrics.items() if key.endswith(f".{name}") and metric.sum >= 0]
        return round(sum(values)) if values else None

    def get_operator_max(self, name: str) -> float:
        """Return the highest value that any subtask has for an operator-scoped metric, or 0 if there is none."""
        values = [metric.max for key, metric in self.metrics.items() if key.endswith(f".{name}") and metric.max >= 0]
        return max(values, default=0.0)


@dataclass
class JobSnapshot:
    details: responses.JobDetails
    plan: responses.Plan
    checkpoints: responses.CheckpointStatistics
    requirements: responses.Requirements | None  # None without the adaptive scheduler
    samples: dict[str, VertexSample] = field(default_factory=dict)  # by vertex ID
    state_bytes: dict[str, int] | None = None  # by vertex ID; None without a completed checkpoint
    fetch_duration_s: float = 0.0
    has_checkpoint: bool = False  # the job takes periodic checkpoints, and has completed one under its current ID

    @property
    def now_ms(self) -> float:
        """A time on the JobManager's clock that no sample is later than."""
        return self.details.now_ms + self.fetch_duration_s * 1000

    @property
    def has_graph(self) -> bool:
        """False while the job is created or waits for slots: Flink then serves a placeholder graph."""
        vertex_ids = {vertex.id for vertex in self.details.vertices}
        is_complete = bool(vertex_ids) and vertex_ids == {node.id for node in self.plan.nodes}
        return self.details.state == "RUNNING" and is_complete

    @property
    def is_running(self) -> bool:
        """The job's state alone does not tell, because it reads RUNNING while subtasks restore."""
        return self.has_graph and all(vertex.has_started for vertex in self.details.vertices)

    @property
    def has_backlog_metric(self) -> bool:
        return any(sample.get_operator_sum(BACKLOG) is not None for sample in self.samples.values())

    @property
    def execution_key(self) -> tuple[object, object]:
        """Changes with every restart. Flink caches its two parts separately, so either may change first."""
        starts = {vertex.id: (vertex.start_ms, vertex.parallelism) for vertex in self.details.vertices}
        return starts, self.checkpoints.latest.restored


async def fetch_snapshot(client: FlinkClient, job_id: str) -> JobSnapshot:
    path = f"/jobs/{job_id}"
    start_s = time.monotonic()
    details, plan_response, checkpoints = await asyncio.gather(
        client.get(path, responses.JobDetails),
        client.get(f"{path}/plan", responses.PlanResponse),
        client.get_optional(f"{path}/checkpoints", responses.CheckpointStatistics),
    )
    requirements = await fetch_requirements(client, job_id) if details.scheduler_type in (None, "Adaptive") else None
    snapshot = JobSnapshot(details, plan_response.plan, checkpoints or responses.CheckpointStatistics(), requirements)
    if snapshot.is_running:
        nodes = snapshot.plan.nodes
        await client.get(_get_metrics_path(job_id, nodes[0].id), list[AggregatedMetric], get=RECORDS_IN)
        await asyncio.sleep(METRICS_FETCH_DELAY_S)
        samples = await asyncio.gather(*(_fetch_sample(client, job_id, node) for node in nodes))
        snapshot.samples = {node.id: sample for node, sample in zip(nodes, samples, strict=True)}
        if (completed := snapshot.checkpoints.latest.completed) and (
            sizes := await client.get_optional(
                f"{path}/checkpoints/details/{completed.id}", responses.CheckpointDetails
            )
        ):
            snapshot.state_bytes = {vertex_id: vertex.state_bytes for vertex_id, vertex in sizes.vertices.items()}
    snapshot.fetch_duration_s = time.monotonic() - start_s
    return snapshot


async def fetch_requirements(client: FlinkClient, job_id: str) -> responses.Requirements | None:
    try:
        return await client.get(f"/jobs/{job_id}/resource-requirements", responses.Requirements)
    except FlinkRequestError as error:
        if error.is_unsupported:
            return None
        raise


async def fetch_restart_pause_s(client: FlinkClient, job_id: str, snapshot: JobSnapshot, is_rescale: bool) -> float:
    """Return the time that the latest restart took until all subtasks ran, or 0 if the job never restarted.

    A rescale counts from the trigger of its checkpoint, because later work is repeated. Any other restart counts from
    the start of the restore, because the outage before it, such as a wait for slots, is no cost of rescaling.
    """
    restored = snapshot.checkpoints.latest.restored
    if restored is None:
        return 0.0
    paths = [f"/jobs/{job_id}/vertices/{vertex.id}/subtasktimes" for vertex in snapshot.details.vertices]
    vertex_times = await asyncio.gather(*(client.get_optional(path, responses.VertexTimes) for path in paths))
    resumed_ms = max(
        (subtask.timestamps.get("RUNNING", 0) for times in vertex_times if times for subtask in times.subtasks),
        default=0,
    )
    history = snapshot.checkpoints.history if is_rescale else []
    triggers_ms = (entry.trigger_ms for entry in history if entry.id == restored.id)
    return max(0, resumed_ms - next(triggers_ms, restored.restore_ms)) / 1000


async def _fetch_sample(client: FlinkClient, job_id: str, node: responses.PlanNode) -> VertexSample:
    path = _get_metrics_path(job_id, node.id)
    # One unknown name empties the whole response, so operator-scoped names are taken from the listing.
    listed_names = [] if node.inputs else [metric.id for metric in await client.get(path, list[AggregatedMetric])]
    names = [*TASK_METRICS, *filter(SOURCE_METRIC_PATTERN.fullmatch, listed_names)]
    metrics = await client.get(path, list[AggregatedMetric], get=",".join(names), agg="max,avg,sum")
    partition_count = sum(1 for name in listed_names if KAFKA_PARTITION_PATTERN.fullmatch(name))
    return VertexSample({metric.id: metric for metric in metrics}, partition_count)


def _get_metrics_path(job_id: str, vertex_id: str) -> str:
    return f"/jobs/{job_id}/vertices/{vertex_id}/subtasks/metrics"
