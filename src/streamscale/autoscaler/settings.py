"""The controls that a user can change on a running job."""

import math
from typing import Final, Literal, get_args

import msgspec

from streamscale.errors import InvalidInputError
from streamscale.graph.spec import JobGraph
from streamscale.time_zones import convert_to_local_s, load_time_zone

PolicyName = Literal["default", "static", "whole-job", "flink-rules"]
POLICY_NAMES: tuple[PolicyName, ...] = get_args(PolicyName)
Priority = Literal["high", "normal", "low"]
PRIORITIES: tuple[Priority, ...] = get_args(Priority)
DEFAULT_RESCALE_MODE: Final = "live"
DEFAULT_TARGET_UTILIZATION = 0.75  # of the static size, and of a job that has not been measured yet
DAY_S = 86400.0
WEEK_S = 7 * DAY_S
_MAX_DATE_S = 2.5e11  # before the year 10000


def _validate_range(name: str, value: float, minimum: float, maximum: float = math.inf) -> None:
    if not (math.isfinite(value) and minimum <= value <= maximum):
        expected = f"a finite value >= {minimum:g}" if maximum == math.inf else f"{minimum:g} to {maximum:g}"
        raise InvalidInputError(f"{name} is {value}; expected {expected}")


class _Settings(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    pass


class Bounds(_Settings, frozen=True):
    """Replaces an operator's bounds in the job graph. None keeps the graph's value."""

    min_parallelism: int | None = None
    max_parallelism: int | None = None

    def __post_init__(self) -> None:
        for name, value in msgspec.structs.asdict(self).items():
            if value is not None:
                _validate_range(name, value, 1)


class Period(_Settings, frozen=True, kw_only=True):
    """An interval on the controller's clock (Unix time on a cluster), optionally repeated every repeat_s."""

    start_s: float
    end_s: float
    repeat_s: float | None = None
    time_zone: str | None = None  # repetitions keep their wall-clock time there, through daylight saving time

    def __post_init__(self) -> None:
        _validate_range("start_s", self.start_s, 0)
        _validate_range("end_s", self.end_s, self.start_s)
        if self.repeat_s is not None:
            _validate_range("repeat_s", self.repeat_s, max(self.end_s - self.start_s, 1))
        if self.time_zone is not None:
            load_time_zone(self.time_zone)
            _validate_range("end_s", self.end_s, 0, _MAX_DATE_S)

    def overlaps(self, from_s: float, to_s: float) -> bool:
        """Return whether any occurrence intersects [from_s, to_s]."""
        if to_s < self.start_s or not self.repeat_s:
            return self.start_s <= to_s and from_s < self.end_s
        start_s, end_s, from_s, to_s = (
            convert_to_local_s(time_s, self.time_zone) for time_s in (self.start_s, self.end_s, from_s, to_s)
        )
        return from_s < end_s + (max(from_s, to_s) - start_s) // self.repeat_s * self.repeat_s


class Schedule(Period, frozen=True, kw_only=True):
    """Capacity for at least min_rate records/s from source is ready throughout the period."""

    source: str
    min_rate: float

    def __post_init__(self) -> None:
        super().__post_init__()
        _validate_range("min_rate", self.min_rate, 0)


class FlinkRulesSettings(_Settings, frozen=True):
    """The options of the Flink autoscaler, with its defaults."""

    metrics_window_s: float = 900.0
    stabilization_s: float = 300.0
    target_utilization: float = 0.7
    utilization_boundary: float = 0.3
    scale_down_interval_s: float = 3600.0
    max_scale_down_factor: float = 0.6
    catch_up_duration_s: float = 1800.0
    restart_time_s: float = 300.0
    lag_threshold_s: float = 300.0
    observed_rate_lag_s: float = 30.0
    align_parallelism: bool = True  # the alignment mode BALANCED; False is OFF

    def __post_init__(self) -> None:
        for name, value in msgspec.structs.asdict(self).items():
            _validate_range(f"flink_rules.{name}", value, 0, math.inf if name.endswith("_s") else 1)
        _validate_range("flink_rules.target_utilization", self.target_utilization, 0.01, 1)


class JobSettings(_Settings, frozen=True):
    """Construction and decoding validate the values; validate_settings checks them against a graph."""

    policy: PolicyName = "default"
    target_utilization: float | None = None  # None lets the policy choose
    freshness_target_s: float = 5.0
    bounds: dict[str, Bounds] = {}  # by operator name
    slot_quota: float | None = None  # limits the sum of GroupDecision.reserved_slots
    priority: Priority = "normal"  # decides who gets the slots of a full cluster, or of a team's quota
    schedules: tuple[Schedule, ...] = ()
    no_scale_down_periods: tuple[Period, ...] = ()
    paused: bool = False  # only a change of bounds or a manual rescale changes the parallelism
    advisory: bool = False  # as paused, but decisions still recommend
    flink_rules: FlinkRulesSettings = FlinkRulesSettings()

    def __post_init__(self) -> None:
        if self.policy not in POLICY_NAMES:
            raise InvalidInputError(f"policy is {self.policy!r}; expected one of {', '.join(POLICY_NAMES)}")
        if self.target_utilization is not None:
            _validate_range("target_utilization", self.target_utilization, 0.01, 1)
        _validate_range("freshness_target_s", self.freshness_target_s, 0.1)
        if self.slot_quota is not None:
            _validate_range("slot_quota", self.slot_quota, 0.01)


def get_group_bounds(graph: JobGraph, settings: JobSettings) -> dict[str, tuple[int, int]]:
    """Return (min_parallelism, max_parallelism) of each forward group, with settings.bounds applied."""
    group_bounds = {}
    for group in graph.groups.values():
        minimum, maximum = 1, graph.key_group_count
        for name in group.operators:
            operator, override = graph.operators_by_name[name], settings.bounds.get(name, Bounds())
            minimum = max(minimum, override.min_parallelism or operator.min_parallelism)
            maximum = min(maximum, override.max_parallelism or operator.max_parallelism or maximum)
        if minimum > maximum:
            raise InvalidInputError(
                f"no parallelism of forward group [{', '.join(group.operators)}] satisfies "
                f"min_parallelism {minimum} and max_parallelism {maximum}"
            )
        group_bounds[group.name] = (minimum, maximum)
    return group_bounds


def validate_settings(graph: JobGraph, settings: JobSettings) -> None:
    """Raise InvalidInputError if settings name what graph lacks, or leave a forward group no parallelism."""
    for name in settings.bounds:
        if name not in graph.operators_by_name:
            raise InvalidInputError(
                f"bounds name operator {name!r}; expected one of {', '.join(graph.operators_by_name)}"
            )
    for schedule in settings.schedules:
        if schedule.source not in graph.sources:
            raise InvalidInputError(
                f"a schedule names source {schedule.source!r}; expected one of {', '.join(graph.sources)}"
            )
    get_group_bounds(graph, settings)
