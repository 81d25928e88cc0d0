"""Plans how fast a backlog is drained. See journal/backlog-drain.md."""

import math
from typing import NamedTuple

from msgspec.structs import replace

from streamscale.autoscaler.capacity import GroupCapacity
from streamscale.autoscaler.config import STEADY_LAG_S, JobConfig
from streamscale.autoscaler.decision import Headroom
from streamscale.autoscaler.estimate import Estimate
from streamscale.autoscaler.freshness_history import FreshnessHistory
from streamscale.autoscaler.holds import RunningMean, compute_budget_s
from streamscale.autoscaler.loads import GroupLoads, compute_loads
from streamscale.autoscaler.samples import Observation
from streamscale.autoscaler.timing import MIN_MEASURED_S

# A drain is planned to last at least this many pauses of a rescale, and otherwise at most this many times the slack.
DRAIN_FACTOR = 10.0
# One that has to wait for nodes lasts this multiple of a rescale or of the slack, if that is less.
DRAIN_RESCALE_RATIO = 3.0
# For that, a group gets at most this multiple of its steady size, or of two subtasks. Load above the job's mean can end
# before its nodes have started, so its multiple is lower by 1. A backfill gets more: see get_max_drain_ratio.
MAX_DRAIN_RATIO = 3.0
# It costs 45% more than the optimum. In return, a job must be six lead times behind to exceed MAX_DRAIN_RATIO.
BACKFILL_SHARE = 0.4


class Drain(NamedTuple):
    loads: GroupLoads  # in addition to those of the arrivals
    required_share: float  # of loads; a job that cannot process it is worth a rescale
    saturation: float  # the utilization that the job reaches meanwhile
    max_ratio: float = MAX_DRAIN_RATIO  # of a group's size to its steady size


def plan_drain(
    config: JobConfig,
    estimate: Estimate,
    observation: Observation,
    capacities: dict[str, GroupCapacity],
    loads: GroupLoads,
    history: FreshnessHistory,
) -> Drain | None:
    """Return None if there is no backlog, or no permitted size can drain it."""
    lag_s, headroom = estimate.get_lag_s(), next(iter(capacities.values())).headroom
    if lag_s <= config.slack_s:
        return None
    # A source reads nothing while a later operator works on a long epoch.
    if observation.intervals and not any(each.records_in for each in observation.intervals.values()):
        return Drain(dict.fromkeys(loads, 0.0), 0.0, headroom.saturation)
    if any(capacity.estimate.detector.limit for capacity in capacities.values()):
        return None
    # After half a start-up, the cluster has requested the nodes for forecast_drain_ratio, so they are paid for.
    backlog_age_s = observation.time_s - history.stall.start_time_s if history.stall else 0.0
    planned_s = _get_planned_drain_s(config, estimate, has_nodes=backlog_age_s > estimate.get_lead_s(config) / 2)
    planned_s = max(planned_s, *[cost.known_warm_up.get_drain_s(lag_s) for cost in estimate.operators.values()])
    planned_s = drain_s = max(planned_s, DRAIN_FACTOR * estimate.get_rescale_cost(config)[1])
    unread_share = 1 - STEADY_LAG_S / lag_s
    rates = {name: each.trend.rate + unread_share * each.backlog / planned_s for name, each in estimate.sources.items()}
    # Fetches can be slow for a reason that more readers do not remove, so their waits are not multiplied.
    work_s = {
        name: max(load - loads[name], 0.0) * planned_s
        for name, load in compute_loads(config.graph, replace(estimate, fetch_waits={}), rates).items()
    }
    ratio = get_max_drain_ratio(config, estimate, lag_s, sum(loads.values()), history.mean_load)
    for name, capacity in capacities.items():
        max_load = min(capacity.get_max_load(), ratio * max(loads[name] / headroom.target_utilization, 2))
        spare_load = max_load / max(max_load * capacity.estimate.hot_share, 1.0) - loads[name]
        if work_s[name] and spare_load <= 0:
            return None
        drain_s = max(drain_s, work_s[name] / spare_load if work_s[name] else 0.0)
    # A rescale is worthwhile if the job would otherwise be over its target for planned_s longer than the drain takes.
    required_share = _compute_late_share(config, estimate, observation) * drain_s / (drain_s + planned_s)
    saturation, measured = headroom.saturation, estimate.backlog_busy_fraction
    if required_share and measured.duration_s >= MIN_MEASURED_S:
        saturation = min(max(measured.value, headroom.target_utilization), saturation)
    drain_loads = {name: each_s / drain_s for name, each_s in work_s.items()}
    return Drain(drain_loads, required_share, saturation, max(ratio, MAX_DRAIN_RATIO))


def get_max_drain_ratio(
    config: JobConfig, estimate: Estimate, lag_s: float, load: float, mean_load: RunningMean
) -> float:
    """Return the largest multiple of its steady size that a job gets for a backlog of lag_s.

    A multiple of r idles for about r lead times, and leaves the job late for lag_s / r. The sum of their prices is
    lowest at a square root, of which a backfill gets BACKFILL_SHARE.
    """
    # A new job's first traffic counts as a spike, so its mean may rest on the idle samples before it.
    is_known = mean_load.duration_s >= config.timing.smoothing_s
    mean_share = min((mean_load.value if is_known else load) / max(load, 1.0), 1.0)
    idle_s = max(estimate.get_lead_s(config) + config.slack_s, config.timing.smoothing_s)
    backfill_ratio = BACKFILL_SHARE * math.sqrt(compute_budget_s(lag_s) * mean_share / idle_s)
    return max(MAX_DRAIN_RATIO - 1 + mean_share, backfill_ratio)


def forecast_drain_ratio(config: JobConfig, estimate: Estimate, headroom: Headroom, lag_s: float) -> float:
    """Return the multiple of its steady slots with which a job would clear a backlog of lag_s as planned."""
    unread_s = lag_s - STEADY_LAG_S
    planned_s = _get_planned_drain_s(config, estimate, has_nodes=True)
    ratio = (1 + unread_s / planned_s) * headroom.target_utilization / headroom.saturation
    return max(ratio, 1.0)


def _get_planned_drain_s(config: JobConfig, estimate: Estimate, has_nodes: bool) -> float:
    """Added capacity idles for about one lead time, so a longer drain would save less than it costs."""
    lead_s, slack_s = estimate.get_lead_s(config), config.slack_s
    planned_s, rescale_s = min(lead_s + slack_s, DRAIN_FACTOR * slack_s), lead_s - config.environment.node_startup_s
    return min(planned_s, DRAIN_RESCALE_RATIO * max(rescale_s, slack_s)) if has_nodes else planned_s


def _compute_late_share(config: JobConfig, estimate: Estimate, observation: Observation) -> float:
    """Return the share of the unread input that puts the job over its freshness target."""
    if estimate.is_warming_up():
        return 0.0  # more subtasks would be cold too
    trends = [source.trend for source in estimate.sources.values() if source.trend.samples]
    if any(trend.samples[0][2] > MAX_DRAIN_RATIO * trend.rate for trend in trends):
        return 0.0  # a rescale for this backlog would delay the one for a step that is not confirmed yet
    # The backlog omits a part of the work in flight. A job that stays close to its target is late now and then.
    freshness_s = max(observation.freshness_s + STEADY_LAG_S / 2, estimate.get_lag_s())
    excess_s = max(freshness_s - config.settings.freshness_target_s, 0.0)
    return min(excess_s / (estimate.get_lag_s() - STEADY_LAG_S), 1.0)
