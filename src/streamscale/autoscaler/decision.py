"""What a policy is told about its surroundings, and what it returns."""

import math
from typing import Literal

import msgspec

from streamscale.autoscaler.settings import DEFAULT_TARGET_UTILIZATION
from streamscale.autoscaler.timing import Timing
from streamscale.graph.transfer import MAX_BUSY_FRACTION

# A job is scaled up once it has used this share of its headroom, and at most MAX_BAND_WIDTH of its capacity.
BAND_SHARE = 0.6
MAX_BAND_WIDTH = 0.1
MIN_HEADROOM = 0.03

# Forward group name -> subtask count.
Parallelism = dict[str, int]

Action = Literal["hold", "rescale", "recommend", "defer", "refuse"]
DeferralReason = Literal["incomplete_metrics", "stale_metrics", "no_scale_down_period"]
GrantReason = Literal["team_quota", "priority"]
RefusalReason = Literal["state_fit", "slot_quota", "team_quota", "priority", "cluster_capacity"]
IncidentKind = Literal["spike", "outage", "stall"]
# What determines a recommended parallelism.
Constraint = Literal[
    "demand",
    "backlog",
    "schedule",
    "window_burst",
    "returning_load",
    "daily_pattern",
    "damping",
    "min_parallelism",
    "max_parallelism",
    "partition_count",
    "partition_backlog",
    "forward_group",
    "hot_key",
    "external_limit",
    "state_fit",
    "slot_quota",
    "team_quota",
    "priority",
    "cluster_capacity",
    "no_scale_down_period",
    "missing_metrics",
    "policy",
]
_SERIAL_CONSTRAINTS = ("hot_key", "partition_backlog", "external_limit")
_BOUND_CONSTRAINTS = ("max_parallelism", "partition_count", "slot_quota", "team_quota", "priority")


class SlotGrant(msgspec.Struct, frozen=True):
    """What other jobs leave to a job. It limits the job as its own slot_quota does."""

    slots: float
    reason: GrantReason


class Environment(msgspec.Struct, frozen=True):
    """Properties of the cluster that runs the job. Durations are wall-clock seconds."""

    timing: Timing = Timing()
    node_startup_s: float = 0.0
    slots_per_node: int = 1
    max_busy_fraction: float = MAX_BUSY_FRACTION  # of a worker under backlog, until it has been measured
    disk_per_node_bytes: float = math.inf
    # Assumed until JobAutoscaler.record_rescale reports a measurement.
    rescale_duration_s: float = 3.0  # from the request, with nodes ready, to completion
    rescale_pause_s: float = 0.1  # the part of it during which no record is processed
    max_metrics_age_s: float = 5.0  # measurements with a larger OperatorMetrics.age_s are stale
    has_partial_edges: bool = False  # an edge can carry a part or a multiple of its upstream operator's output
    can_share_slots: bool = True  # otherwise each subtask holds a whole slot, whatever its load
    can_rebalance: bool = True  # key groups can be reassigned by load
    slot_grant: SlotGrant | None = None


class Headroom(msgspec.Struct, frozen=True):
    """The utilization that a job is sized for, and the evidence behind it."""

    target_utilization: float = DEFAULT_TARGET_UTILIZATION
    reason: str = "The job has not been measured yet."  # one sentence
    over_target_s: float = 0.0  # time over the freshness target in about the last day
    budget_s: float = 0.0  # the time over the freshness target that one day allows
    max_busy_fraction: float = MAX_BUSY_FRACTION  # at which the job's workers saturate
    loss_margin: float = 0.0  # the part of the headroom that is kept for a lost node

    @property
    def max_utilization(self) -> float:
        """A group whose mean utilization is forecast to exceed it is scaled up."""
        target = self.target_utilization
        headroom = max(self.saturation - self.loss_margin - target, MIN_HEADROOM)
        return target + min(BAND_SHARE * min(headroom, 1 - target), MAX_BAND_WIDTH * min(2 * target, 1.0))

    @property
    def max_busiest_utilization(self) -> float:
        """The same limit for a group's busiest subtask."""
        return max(self.saturation - (1 - BAND_SHARE) * (MIN_HEADROOM + self.loss_margin), self.max_utilization)

    @property
    def saturation(self) -> float:
        """max_busy_fraction, unless a stated utilization implies that it is higher."""
        return min(max(self.max_busy_fraction, self.target_utilization + MIN_HEADROOM), 1.0)


class Spike(msgspec.Struct, frozen=True, array_like=True):
    """A rise of a job's demand that was faster than nodes start."""

    start_time_s: float
    load_slots: float  # the job's load during it
    missing_slots: float  # what the job needs beyond the slots that it had before


class Hold(msgspec.Struct, frozen=True):
    """Slots that are paid for because an incident may return."""

    job: str
    location: Literal["job", "spare_pool"]  # reserved by the job, or free for any job
    incident: IncidentKind
    incident_time_s: float
    slots: float
    expiry_time_s: float  # a recurrence extends it


class GroupDecision(msgspec.Struct, frozen=True):
    """The size of one forward group. Loads are busy seconds per second, summed over its subtasks."""

    parallelism: int  # to run at; the current value unless Decision.action is "rescale"
    recommended_parallelism: int  # differs from parallelism when the action is "recommend"
    steady_parallelism: int  # parallelism without the subtasks that only drain a backlog
    load_slots: float  # at the current demand, without headroom or backlog; 0 before the first measurement
    # Slots to set aside, headroom included. Each subtask takes reserved_slots / parallelism, at most 1.
    reserved_slots: float
    drain_slots: float  # the part of reserved_slots that only drains a backlog
    state_bytes: int
    utilization: float  # at the current demand and parallelism; the highest is the bottleneck
    constraint: Constraint = "demand"
    detail: str = ""  # names the key, the partition or the limit
    # Replaces reserved_slots while a scale-up waits for nodes: load that has not come yet must not displace any.
    interim_slots: float | None = None
    planned_slots: float = 0.0  # what a scale-up made now would reserve, within parallelism

    def get_current_slots(self) -> float:
        """Return the slots to set aside in the current placement."""
        return self.reserved_slots if self.interim_slots is None else min(self.interim_slots, self.reserved_slots)


class Decision(msgspec.Struct, frozen=True):
    time_s: float
    action: Action
    reason: str  # one sentence for the history
    groups: dict[str, GroupDecision]
    is_measured: bool = True  # False without usable metrics, and for the static policy: keep the reservations
    is_urgent: bool = False  # freshness is at risk: apply what fits now instead of waiting for nodes
    rebalance_groups: tuple[str, ...] = ()  # groups whose key groups should be reassigned by load
    deferral: DeferralReason | None = None
    refusal: RefusalReason | None = None  # also set with "rescale", when it goes to the nearest size that fits
    is_catching_up: bool = False  # a backlog is draining, which the pause of an optional migration would prolong
    headroom: Headroom = Headroom()
    spike: Spike | None = None  # for the spare pool
    requested_groups: dict[str, GroupDecision] | None = None  # groups before Environment.slot_grant reduced them

    @property
    def is_limited(self) -> bool:
        """Whether a bottleneck cannot grow, so that more capacity would not shorten a backlog."""
        limit = self.headroom.max_utilization
        return any(
            group.constraint in _SERIAL_CONSTRAINTS
            or (group.constraint in _BOUND_CONSTRAINTS and group.utilization > limit)
            for group in self.groups.values()
        )

    def get_parallelism(self) -> Parallelism:
        return {name: group.parallelism for name, group in self.groups.items()}

    def get_recommended_parallelism(self) -> Parallelism:
        return {name: group.recommended_parallelism for name, group in self.groups.items()}


class OperatorExplanation(msgspec.Struct):
    """One row of `streamscale explain`. None means not measured."""

    operator: str
    group: str
    demand_rate: float | None  # input records/s at the sources' arrival rates
    true_rate: float | None  # records per busy second of one subtask
    utilization: float | None  # the busy fraction per subtask that demand_rate causes; over 1 if overloaded
    current_parallelism: int
    recommended_parallelism: int
    constraint: Constraint
    detail: str = ""
    busy_fraction: float | None = None  # measured per subtask; backpressure lowers it, unlike utilization
