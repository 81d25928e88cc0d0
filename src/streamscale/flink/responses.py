"""The fields that the autoscaler reads from Flink's REST responses. Times are on the JobManager's clock."""

import math

import msgspec
from msgspec import field

TERMINAL_JOB_STATES = ("FINISHED", "CANCELED", "FAILED")


class ClusterOverview(msgspec.Struct):
    taskmanager_count: int = field(name="taskmanagers")
    slot_count: int = field(name="slots-total")
    free_slot_count: int = field(name="slots-available")

    @property
    def slots_per_taskmanager(self) -> int:
        return max(1, math.ceil(self.slot_count / max(1, self.taskmanager_count)))


class MemoryConfiguration(msgspec.Struct):
    task_heap_bytes: int | None = field(name="taskHeap", default=None)


class TaskManager(msgspec.Struct):
    id: str
    slot_count: int = field(name="slotsNumber", default=0)
    memory: MemoryConfiguration = field(name="memoryConfiguration", default_factory=MemoryConfiguration)


class TaskManagerList(msgspec.Struct):
    taskmanagers: list[TaskManager]


class AllocatedSlot(msgspec.Struct, rename="camel"):
    job_id: str


class TaskManagerDetails(msgspec.Struct, rename="camel"):
    allocated_slots: list[AllocatedSlot] = []


class JobSummary(msgspec.Struct):
    job_id: str = field(name="jid")
    name: str
    state: str


class JobList(msgspec.Struct):
    jobs: list[JobSummary]


class Vertex(msgspec.Struct, rename="camel"):
    id: str
    name: str
    parallelism: int
    max_parallelism: int
    start_ms: int = field(name="start-time")
    task_counts: dict[str, int] = field(name="tasks")
    slot_sharing_group_id: str | None = None

    @property
    def is_finished(self) -> bool:
        return self.task_counts.get("FINISHED", 0) == self.parallelism

    @property
    def has_started(self) -> bool:
        return self.task_counts.get("RUNNING", 0) + self.task_counts.get("FINISHED", 0) == self.parallelism


class JobDetails(msgspec.Struct, rename="camel"):
    state: str
    now_ms: int = field(name="now")
    vertices: list[Vertex]
    scheduler_type: str | None = None


class PlanInput(msgspec.Struct):
    id: str
    ship_strategy: str = ""


class PlanNode(msgspec.Struct):
    id: str
    description: str = ""
    inputs: list[PlanInput] = []


class Plan(msgspec.Struct):
    nodes: list[PlanNode] = []
    type: str = "STREAMING"


class PlanResponse(msgspec.Struct):
    plan: Plan


class AggregatedMetric(msgspec.Struct):
    id: str
    max: float = math.nan
    avg: float = math.nan
    sum: float = math.nan


class ParallelismBounds(msgspec.Struct, rename="camel"):
    lower_bound: int
    upper_bound: int


class VertexRequirements(msgspec.Struct):
    parallelism: ParallelismBounds


# By vertex ID.
Requirements = dict[str, VertexRequirements]


class Checkpoint(msgspec.Struct):
    id: int
    trigger_ms: int = field(name="trigger_timestamp")


class RestoredCheckpoint(msgspec.Struct):
    id: int
    restore_ms: int = field(name="restore_timestamp")


class LatestCheckpoints(msgspec.Struct):
    completed: Checkpoint | None = None
    restored: RestoredCheckpoint | None = None


class CheckpointCounts(msgspec.Struct):
    total: int = 0
    in_progress: int = 0

    @property
    def finished(self) -> int:
        return self.total - self.in_progress


class CheckpointConfig(msgspec.Struct):
    interval_ms: int = field(name="interval")
    state_backend: str | None = None

    @property
    def has_heap_state(self) -> bool:
        return self.state_backend in ("HashMapStateBackend", "FsStateBackend", "MemoryStateBackend")

    @property
    def is_periodic(self) -> bool:
        """Flink reports Long.MAX_VALUE if checkpointing is disabled."""
        return 0 < self.interval_ms < 2**63 - 1


class ConfigEntry(msgspec.Struct):
    key: str
    value: str


class CheckpointStatistics(msgspec.Struct):
    counts: CheckpointCounts = field(default_factory=CheckpointCounts)
    latest: LatestCheckpoints = field(default_factory=LatestCheckpoints)
    history: list[Checkpoint] = []


class VertexCheckpoint(msgspec.Struct):
    # The full size; `checkpointed_size` is only the increment.
    state_bytes: int = field(name="state_size")


class CheckpointDetails(msgspec.Struct):
    vertices: dict[str, VertexCheckpoint] = field(name="tasks")


class SubtaskTimes(msgspec.Struct):
    timestamps: dict[str, int]


class VertexTimes(msgspec.Struct):
    subtasks: list[SubtaskTimes]
