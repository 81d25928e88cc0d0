"""Chooses the utilization that a job is sized for. See journal/chosen-utilization.md."""

import math

import msgspec

from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.decision import Headroom
from streamscale.autoscaler.estimate import Estimate
from streamscale.autoscaler.metrics import JobMetrics
from streamscale.autoscaler.settings import DEFAULT_TARGET_UTILIZATION

# A job may be over its freshness target for this fraction of the time.
BUDGET_FRACTION = 0.001
MAX_TARGET_UTILIZATION = 0.9
CATCH_UP_UTILIZATION = 0.95


class FreshnessHistory(msgspec.Struct, frozen=True):
    time_s: float | None = None
    observed_s: float = 0.0
    over_target_s: float = 0.0  # decays over a day
    is_late: bool = False

    def add_sample(
        self,
        config: JobConfig,
        estimate: Estimate,
        metrics: JobMetrics,
        load: float,
        headroom: Headroom,
        has_spike: bool,
    ) -> "FreshnessHistory":
        now_s, timing = metrics.time_s, config.timing
        elapsed_s = 0.0 if self.time_s is None else min(max(now_s - self.time_s, 0.0), timing.reversal_window_s)
        excess_s = (metrics.freshness_s or estimate.get_lag_s()) - config.settings.freshness_target_s
        # Freshness grows by at most one second per second, which bounds the first part of an incident.
        late_s = 0.0 if excess_s <= 0 else elapsed_s if self.is_late else min(elapsed_s, excess_s)
        over_target_s = math.exp(-elapsed_s / timing.day_s) * self.over_target_s + late_s
        return FreshnessHistory(now_s, self.observed_s + elapsed_s, over_target_s, excess_s > 0)


def choose_headroom(config: JobConfig, history: FreshnessHistory) -> Headroom:
    settings, budget_s = config.settings, BUDGET_FRACTION * config.timing.day_s
    stated = (
        settings.flink_rules.target_utilization if settings.policy == "flink-rules" else settings.target_utilization
    )
    if stated or settings.policy == "static":
        reason = "The job's settings fix it."
        return Headroom(stated or DEFAULT_TARGET_UTILIZATION, reason, history.over_target_s, budget_s)
    target, reason = MAX_TARGET_UTILIZATION, "The rest absorbs noise, and lets the job catch up after a stall."
    # A rise that nothing covers costs about one node start-up, so a job is new until it has saved that much budget.
    evidence_s = (config.environment.node_startup_s - config.slack_s) / BUDGET_FRACTION
    evidence_s = max(min(evidence_s, config.timing.day_s), config.timing.evidence_s)
    if history.observed_s < evidence_s:
        target -= (target - DEFAULT_TARGET_UTILIZATION) * (1 - history.observed_s / evidence_s)
        reason = "The job is new; its utilization rises as it is measured."
    # Rounding keeps the reservations, and so the scheduler's ledger, from changing in every evaluation.
    return Headroom(round(target, 2), reason, history.over_target_s, budget_s)
