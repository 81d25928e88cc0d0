"""Measures how far a job's load has exceeded its plans, and chooses its headroom from that.

There are two horizons. The job's own headroom covers the error over one rescale. The error over one node start-up is
reported to the cluster, whose spare slots cover it.
"""

import math
from typing import NamedTuple

import msgspec

from streamscale.autoscaler.config import STEADY_LAG_S, JobConfig
from streamscale.autoscaler.decision import Headroom
from streamscale.autoscaler.estimate import Estimate
from streamscale.autoscaler.exceedances import BUDGET_FRACTION, Exceedances
from streamscale.autoscaler.settings import DEFAULT_TARGET_UTILIZATION
from streamscale.autoscaler.size import CATCH_UP_UTILIZATION, JobSize
from streamscale.autoscaler.timing import MIN_MEASURED_S

# The range of a chosen target. The headroom that remains at the top lets a job catch up after a stall.
MAX_TARGET_UTILIZATION = 0.9
MIN_TARGET_UTILIZATION = 0.6
PLANS_PER_LEAD_TIME = 8


class Plan(NamedTuple):
    time_s: float
    reserved_slots: float


class Risk(msgspec.Struct, frozen=True):
    time_s: float | None = None
    observed_s: float = 0.0
    over_target_s: float = 0.0  # decays over a day
    # The part of it that had a backlog, with at most one budget for each incident: headroom prevents no long outage.
    penalty_s: float = 0.0
    incident_s: float = 0.0
    errors: Exceedances = Exceedances()  # relative to the load that was planned one rescale earlier
    recent_plan: Plan | None = None
    plans: tuple[Plan, ...] = ()  # of the last lead time, oldest first
    unforecast_slots: float = 0.0


def choose_headroom(config: JobConfig, risk: Risk) -> Headroom:
    settings, budget_s = config.settings, BUDGET_FRACTION * config.timing.day_s
    stated = (
        settings.flink_rules.target_utilization if settings.policy == "flink-rules" else settings.target_utilization
    )
    if stated or settings.policy == "static":
        reason = "The job's settings fix it."
        return Headroom(stated or DEFAULT_TARGET_UTILIZATION, reason, risk.over_target_s, budget_s)
    caution, error = MAX_TARGET_UTILIZATION - DEFAULT_TARGET_UTILIZATION, risk.errors.get_high_quantile()
    # A rise that nothing covers costs about one node start-up, so a job is new until it has saved that much budget.
    evidence_s = (config.environment.node_startup_s - config.slack_s) / BUDGET_FRACTION
    evidence_s = max(min(evidence_s, config.timing.day_s), config.timing.evidence_s)
    limits = (
        (MAX_TARGET_UTILIZATION, "The load is predictable; the rest is kept to catch up after a stall."),
        (
            MAX_TARGET_UTILIZATION - caution * max(1 - risk.observed_s / evidence_s, 0.0),
            "The job is new; its utilization rises as it is measured.",
        ),
        (1 / (1 + error), f"The load has exceeded its forecast by {error:.0%} within one rescale."),
        (
            MAX_TARGET_UTILIZATION - caution * risk.penalty_s / budget_s / 2,
            "Backlogs have recently kept the job over its freshness target.",
        ),
    )
    # Rounding keeps the reservations, and so the scheduler's ledger, from changing in every evaluation.
    target, reason = min([(round(limit, 2), reason) for limit, reason in limits], key=lambda limit: limit[0])
    return Headroom(max(target, MIN_TARGET_UTILIZATION), reason, risk.over_target_s, budget_s)


def add_freshness(config: JobConfig, risk: Risk, now_s: float, freshness_s: float, lag_s: float) -> Risk:
    """Count the time since the last call. freshness_s is 0 if only lag_s is known."""
    elapsed_s = 0.0 if risk.time_s is None else min(max(now_s - risk.time_s, 0.0), config.timing.reversal_window_s)
    decay = math.exp(-elapsed_s / config.timing.day_s)
    excess_s = max(freshness_s or lag_s, 0.0) - config.settings.freshness_target_s
    # Freshness grows by at most one second per second, which bounds the first part of an incident.
    late_s = 0.0 if excess_s <= 0 else elapsed_s if risk.incident_s else min(elapsed_s, excess_s)
    penalty_s = min(late_s, max(BUDGET_FRACTION * config.timing.day_s - risk.incident_s, 0.0))
    return msgspec.structs.replace(
        risk,
        time_s=now_s,
        observed_s=risk.observed_s + elapsed_s,
        over_target_s=decay * risk.over_target_s + late_s,
        penalty_s=decay * risk.penalty_s + penalty_s * (lag_s > STEADY_LAG_S),
        incident_s=risk.incident_s + late_s if excess_s > 0 else 0.0,
    )


def add_plan(config: JobConfig, estimate: Estimate, size: JobSize, risk: Risk, headroom: Headroom, plan: Plan) -> Risk:
    """Compare the current load with the earlier plans, and remember plan."""
    now_s, lead_s, target = plan.time_s, estimate.get_lead_s(config), headroom.target_utilization
    # Load that no permitted size can process needs no capacity.
    load = sum([min(group.load, group.steady_parallelism * target) for group in size.groups.values()])
    if all(
        source.trend.rate - source.trend.margin <= source.returning_rate / target
        for source in estimate.sources.values()
    ):
        load = 0.0  # the job keeps the capacity for it from now on
    errors, recent_plan = risk.errors, risk.recent_plan or plan
    if (age_s := now_s - recent_plan.time_s) >= estimate.get_rescale_cost(config)[0] + MIN_MEASURED_S or age_s < 0:
        if 0 < age_s <= config.timing.reversal_window_s and recent_plan.reserved_slots > 0:
            error = _discount_slack(config, load, age_s) / (recent_plan.reserved_slots * target) - 1
            # Headroom that cannot absorb an error does not help with it.
            errors = errors.add_value(error * (error < 1 / MIN_TARGET_UTILIZATION - 1), age_s, config.timing.day_s)
        recent_plan = plan
    plans = tuple([each for each in risk.plans if 0 <= now_s - each.time_s <= lead_s]) or risk.plans[-1:]
    unforecast_slots = 0.0
    pooled_load = _discount_slack(config, load, config.environment.node_startup_s)
    # Slots that were given up within the lead time are gone, and those requested within it are not ready.
    ready_slots = min([each.reserved_slots for each in plans], default=math.inf)
    if pooled_load > ready_slots * headroom.max_busiest_utilization:
        needed_slots = max(load / CATCH_UP_UTILIZATION, ready_slots)
        # The more of the load is unforecast, the larger the backlog that builds up during the rescale.
        unforecast_share = 1 - ready_slots / needed_slots
        unforecast_slots = needed_slots * unforecast_share * (1 + unforecast_share)
    if not plans or abs(now_s - plans[-1].time_s) >= lead_s / PLANS_PER_LEAD_TIME:
        plans = (*plans, plan)
    return msgspec.structs.replace(
        risk, errors=errors, recent_plan=recent_plan, plans=plans, unforecast_slots=unforecast_slots
    )


def _discount_slack(config: JobConfig, load: float, duration_s: float) -> float:
    """Return the capacity with which load, lasting for duration_s, causes no more lag than the slack."""
    return load * duration_s / (duration_s + config.slack_s)
