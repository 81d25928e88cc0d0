"""Chooses the utilization that a job is sized for. See journal/chosen-utilization.md."""

from typing import NamedTuple

from msgspec.structs import replace

from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.decision import MIN_HEADROOM, Headroom
from streamscale.autoscaler.freshness_history import FreshnessHistory
from streamscale.autoscaler.samples import Observation
from streamscale.autoscaler.settings import DAY_S, DEFAULT_TARGET_UTILIZATION
from streamscale.autoscaler.spares import NODE_LIFETIME_DAYS
from streamscale.autoscaler.variation import compute_usable_fraction
from streamscale.graph.transfer import estimate_transfer_s

# A job may be over its freshness target for this fraction of the time.
BUDGET_FRACTION = 0.001
# The part of that budget for lost nodes. The rest is for spikes and rescales.
NODE_LOSS_BUDGET_SHARE = 0.25
RETAINED_HEADROOM_SHARE = 0.65  # of the headroom for a lost node, which a rise may not use before its scale-up
FORECAST_HEADROOM = 0.05  # below Environment.max_busy_fraction; it absorbs noise and the error of the forecast
LOAD_NOISE = 0.6  # of a group's measured load, in multiples of the speed variation; it must not cause a scale-up
LOSS_MARGIN_SHARE = 0.7
MAX_GROWTH_PER_DAY = 3.0  # the relative slope of a daily curve's rise


class _NodeLoss(NamedTuple):
    count_per_day: float
    peak_freshness_s: float
    headroom: float  # with which losses stay within their share of the budget


def choose_headroom(config: JobConfig, history: FreshnessHistory) -> Headroom:
    settings, budget_s = config.settings, BUDGET_FRACTION * config.timing.day_s
    stated = (
        settings.flink_rules.target_utilization if settings.policy == "flink-rules" else settings.target_utilization
    )
    if stated or settings.policy == "static":
        target, reason = stated or DEFAULT_TARGET_UTILIZATION, "The job's settings fix it."
    elif history.late_stalls.list_held(history.time_s or 0.0):
        target, reason = DEFAULT_TARGET_UTILIZATION, "Stalls have repeatedly put the job over its freshness target."
    else:
        target, reason = compute_recoverable_utilization(config, history)
    saturation = history.get_max_busy_fraction(config)
    loss_margin = RETAINED_HEADROOM_SHARE * min(
        _estimate_node_loss(config, history).headroom, max(saturation - target, 0.0)
    )
    return Headroom(target, reason, history.over_target_s, budget_s, saturation, loss_margin)


def choose_group_headroom(headroom: Headroom, speed_variation: float, parallelism: int) -> Headroom:
    """Return the job's headroom, unless slow periods of its nodes would then saturate a group of that width."""
    fraction, target = compute_usable_fraction(speed_variation, parallelism), headroom.target_utilization
    if fraction == 1:
        return headroom
    saturation = headroom.saturation
    max_target = fraction * max(target, saturation - FORECAST_HEADROOM)
    max_target *= 1 - LOAD_NOISE * min(speed_variation, 1 - fraction)
    # The margin for a lost node lowers the threshold of a scale-up, so the target follows, or noise would reach that.
    max_target -= LOSS_MARGIN_SHARE * min(headroom.loss_margin, speed_variation)
    if max_target < target:
        reason = f"The speed of its nodes varies by {speed_variation:.0%}."
        headroom = replace(headroom, target_utilization=round(max_target, 2), reason=reason)
    return replace(headroom, max_busy_fraction=fraction * saturation)


def choose_widest_headroom(headroom: Headroom, observation: Observation) -> Headroom:
    """Return the headroom of the job's widest group, which stands for the job."""
    variation = observation.speed_variation
    return choose_group_headroom(headroom, variation, max(observation.parallelism.values())) if variation else headroom


def compute_recoverable_utilization(config: JobConfig, history: FreshnessHistory) -> tuple[float, str]:
    """Return the highest utilization at which lost nodes stay within their share of the budget, and its reason."""
    timing, environment, saturation = config.timing, config.environment, history.get_max_busy_fraction(config)
    losses_per_day, peak_s, headroom = _estimate_node_loss(config, history)
    reason = f"Its workers saturate at {saturation:.0%}, and "
    if headroom > MIN_HEADROOM:
        reason += f"it loses a node every {1 / losses_per_day:.1f} days, which puts it {peak_s:.1f} s behind."
    else:
        reason += "a lost node is too rare or too brief to need more headroom."
    forecast_headroom = FORECAST_HEADROOM
    transfer_s = estimate_transfer_s(history.subtask_state_bytes, DEFAULT_TARGET_UTILIZATION)
    if (growth := MAX_GROWTH_PER_DAY * transfer_s / timing.day_s) > max(forecast_headroom, headroom):
        forecast_headroom, reason = (
            growth,
            f"Its load can rise during the {transfer_s:.0f} s that its state takes to move.",
        )
    target = min(saturation - max(headroom, MIN_HEADROOM), environment.max_busy_fraction - forecast_headroom)
    target = max(target, DEFAULT_TARGET_UTILIZATION)
    # A rise that nothing covers costs about one node start-up, so a job is new until it has saved that much budget.
    evidence_s = (environment.node_startup_s - config.slack_s) / BUDGET_FRACTION
    evidence_s = max(min(evidence_s, timing.day_s), timing.evidence_s)
    if history.observed_s < evidence_s:
        target -= (target - DEFAULT_TARGET_UTILIZATION) * (1 - history.observed_s / evidence_s)
        reason = "The job is new; its utilization rises as it is measured."
    # Rounding keeps the reservations, and so the scheduler's ledger, from changing in every evaluation.
    return round(target, 2), reason


def _estimate_node_loss(config: JobConfig, history: FreshnessHistory) -> _NodeLoss:
    """At utilization u and saturation s, a job that is excess_s over its target is late for excess_s * s / (s - u)."""
    environment = config.environment
    node_count = history.mean_load.value / environment.max_busy_fraction / environment.slots_per_node
    peak_s = history.get_outage_s(config) + 2 * history.steady_freshness_s.value
    excess_s, count_per_day = max(peak_s - config.settings.freshness_target_s, 0.0), node_count / NODE_LIFETIME_DAYS
    budget_s = NODE_LOSS_BUDGET_SHARE * BUDGET_FRACTION * DAY_S
    return _NodeLoss(count_per_day, peak_s, history.get_max_busy_fraction(config) * excess_s * count_per_day / budget_s)
