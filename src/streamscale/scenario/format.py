"""The tables and keys of a scenario file. docs/scenarios.md describes each of them."""

from typing import Annotated, Literal

import msgspec

from streamscale.graph.spec import MAX_KEY_GROUP_COUNT, Partitioning

# The upper bounds also reject inf and nan, which TOML can express.
NonNegative = Annotated[float, msgspec.Meta(ge=0, le=1e15)]
Positive = Annotated[float, msgspec.Meta(gt=0, le=1e15)]
Count = Annotated[int, msgspec.Meta(ge=1, le=100_000)]
KeyCount = Annotated[int, msgspec.Meta(ge=1, le=10**12)]
ByteCount = Annotated[int, msgspec.Meta(ge=0, le=2**30)]

MAX_DURATION_S = 1e8

TRAFFIC_ACTIONS = ("scale_traffic", "add_backlog", "set_hot_key")
METRICS_ACTIONS = ("drop_metrics", "delay_metrics")
OPERATOR_ACTIONS = ("set_cost", "set_selectivity", "set_max_rate", *METRICS_ACTIONS)
OUTAGE_ACTIONS = ("kill", "wipe", "pause", "partition")
FAULT_ACTIONS = (*OUTAGE_ACTIONS, "slow")
ROLES = ("node", "coordinator", "controller", "metadata")
Action = Literal[
    "scale_traffic",
    "add_backlog",
    "set_hot_key",
    "set_cost",
    "set_selectivity",
    "set_max_rate",
    "drop_metrics",
    "delay_metrics",
    "fail_provisioning",
    "kill",
    "wipe",
    "pause",
    "partition",
    "slow",
    "start_controller",
]


class Table(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


class ClusterTable(Table, frozen=True, kw_only=True):
    max_nodes: Count
    slots_per_node: Annotated[int, msgspec.Meta(ge=1, le=1024)] = 2
    memory_per_node_mb: Positive = 4096
    disk_per_node_mb: Positive = 8192
    node_startup_s: NonNegative = 60  # curve time
    min_billing_s: NonNegative = 0  # curve time
    network_mb_per_s: Positive = 125
    store_latency_s: Annotated[float, msgspec.Meta(ge=0, le=10)] = 0  # the median of a write
    node_speeds: str | None = None  # a CSV file
    speed_spread: Annotated[float, msgspec.Meta(ge=0, le=0.3)] = 0  # the relative standard deviation among nodes
    core_wait_fraction: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0  # of a worker's busy time
    transfer_cpu_factor: Positive = 1
    host_pause_s: NonNegative = 0  # that a node at half speed adds to each stage, whatever its share


class PricesTable(Table, frozen=True, kw_only=True):
    node_per_hour: Positive
    control_plane_per_hour: NonNegative = 0
    put_or_list_per_1000: NonNegative = 0
    get_per_1000: NonNegative = 0


class VertexTable(Table, frozen=True, kw_only=True):
    """The keys that sources and operators have in common."""

    name: str
    min_parallelism: Count = 1
    max_parallelism: Count | None = None
    initial_parallelism: Count | None = None


class SourceTable(VertexTable, frozen=True, kw_only=True):
    peak_rate: NonNegative
    curve: str | None = None
    curve_start_s: NonNegative = 0  # curve time
    noise: Annotated[float, msgspec.Meta(ge=0, le=10)] = 0.0
    partitions: Count = 64
    key_count: KeyCount = 100_000
    zipf_exponent: Annotated[float, msgspec.Meta(ge=0, le=10)] = 0.8
    event_bytes: ByteCount = 100


class InputTable(Table, frozen=True, kw_only=True):
    upstream: str = msgspec.field(name="from")
    partitioning: Partitioning


class OperatorTable(VertexTable, frozen=True, kw_only=True):
    kind: Literal["map", "keyed", "window", "sink"]
    inputs: Annotated[tuple[InputTable, ...], msgspec.Meta(min_length=1)]
    cost_us: NonNegative = 0
    cost_mode: Literal["cpu", "wait"] = "cpu"
    cost_exponent: Annotated[float, msgspec.Meta(ge=-10, le=10)] = 0.0
    selectivity: NonNegative = 1.0
    key_count: KeyCount | None = None
    state_bytes_per_key: ByteCount = 64
    state_update_bytes: ByteCount = 0
    preload_state: bool = False
    window_s: Annotated[float, msgspec.Meta(ge=0.001, le=1e9)] = 10
    combine: bool = False  # The reader adds the combining stage, as a map that has it too.
    max_rate: Positive | None = None

    @property
    def is_stateful(self) -> bool:
        return self.kind in ("keyed", "window")


class ScheduleTable(Table, frozen=True, kw_only=True):
    start_s: NonNegative
    end_s: NonNegative
    source: str
    min_rate: NonNegative


class FlinkTable(Table, frozen=True, kw_only=True):
    slot_count: Count
    slot_sharing_groups: tuple[tuple[str, ...], ...] = ()
    restart_pause_s: Positive | None = None
    interval_s: Annotated[float, msgspec.Meta(ge=0.1, le=3600)] = 5


class JobTable(Table, frozen=True, kw_only=True):
    name: str
    count: Count = 1
    rate_spread: Annotated[float, msgspec.Meta(ge=0, le=10)] = 0.0
    phase_spread_s: NonNegative = 0  # curve time
    per_record: bool = False
    key_groups: Annotated[int, msgspec.Meta(ge=1, le=MAX_KEY_GROUP_COUNT)] = 1024
    sources: Annotated[tuple[SourceTable, ...], msgspec.Meta(min_length=1)]
    operators: Annotated[tuple[OperatorTable, ...], msgspec.Meta(min_length=1)]
    schedules: tuple[ScheduleTable, ...] = ()
    flink: FlinkTable | None = None


class EventTable(Table, frozen=True, kw_only=True):
    at_s: NonNegative
    action: Action
    target: str | None = None
    value: NonNegative | None = None
    job: str | None = None
    duration_s: NonNegative | None = None
    ramp_s: NonNegative = 0
    during_rescale: bool = False
    # With during_rescale, bench also waits until the rescale has reached this phase.
    rescale_phase: Literal["reserve", "prefetch", "switch", "commit"] | None = None

    def get_value(self) -> float:
        """Return value, or 1 for the actions that allow it to be absent."""
        return 1.0 if self.value is None else self.value

    def get_process_count(self) -> int:
        """Return the number of processes that a fault or start_controller applies to."""
        return 1 if self.action == "slow" else int(self.get_value())


class ScenarioTable(Table, frozen=True, kw_only=True):
    name: Annotated[str, msgspec.Meta(min_length=1)]
    duration_s: Annotated[float, msgspec.Meta(gt=0, le=MAX_DURATION_S)]
    warmup_s: NonNegative = 0
    time_scale: Positive = 1
    seed: int = 0
    freshness_target_s: Positive = 5
    target_utilization: Annotated[float, msgspec.Meta(gt=0, le=1)] | None = None
    checkpoint_interval_s: Positive = 1
    cluster: ClusterTable
    prices: PricesTable | None = None
    jobs: Annotated[tuple[JobTable, ...], msgspec.Meta(min_length=1)]
    events: tuple[EventTable, ...] = ()
