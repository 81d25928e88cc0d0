"""One job's autoscaler: the entry point for the controller, the simulator and the Flink backend.

The policy is four functions over immutable values: update_estimate, size_job, damp_sizes and constrain_proposal.
"""

import math

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.coalescing import can_skip_sample
from streamscale.autoscaler.config import build_config
from streamscale.autoscaler.constrain import (
    Groups,
    clamp_to_bounds,
    constrain_proposal,
    convert_to_advice,
    limit_decision,
    reserve_slots,
)
from streamscale.autoscaler.damp import damp_sizes
from streamscale.autoscaler.decision import Decision, Environment, Headroom, Hold, OperatorExplanation, Parallelism
from streamscale.autoscaler.drain import forecast_drain_ratio, get_max_drain_ratio
from streamscale.autoscaler.estimate import restore_estimate, update_estimate
from streamscale.autoscaler.explanation import describe_constraint, explain_operators
from streamscale.autoscaler.flink_rules import FlinkRulesPolicy
from streamscale.autoscaler.metrics import JobMetrics
from streamscale.autoscaler.proposal import Proposal
from streamscale.autoscaler.risk import list_holds, measure_spike, restore_risk, update_risk
from streamscale.autoscaler.samples import create_observation, observe_sample
from streamscale.autoscaler.saved_state import SavedState, decode_state
from streamscale.autoscaler.settings import JobSettings
from streamscale.autoscaler.size import JobSize, size_job
from streamscale.autoscaler.spares import uses_spare_slots
from streamscale.autoscaler.utilization import choose_group_headroom, choose_headroom, choose_widest_headroom
from streamscale.graph.spec import JobGraph


class JobAutoscaler:
    """Holds the latest value of each step. Deterministic; reads no clock."""

    def __init__(
        self, graph: JobGraph, settings: JobSettings, environment: Environment, saved_state: bytes | None = None
    ) -> None:
        """saved_state is a result of export_state, from any controller."""
        saved = decode_state(saved_state) if saved_state else SavedState()
        self._config = build_config(graph, settings, environment)
        self._observation = create_observation(self._config)
        self._estimate = restore_estimate(self._config, saved.estimate)
        self._damping, self._job_version = saved.damping, saved.job_version
        self._risk = restore_risk(self._config, saved.risk)
        self._headroom = choose_headroom(self._config, self._risk.freshness)
        self._flink_policy = FlinkRulesPolicy(self._config)
        self._parallelism: Parallelism = {}
        self._measured_groups: Groups = {}
        self._is_measured = False
        self._metrics: JobMetrics | None = None
        self._freshness_s = 0.0  # the last that was reported
        self._input_time_s = math.inf  # of the last sample in which the job was fresh or its sources had advanced
        self.measured_at_s = -math.inf  # of the last sample that gave rates; a generation's first may give none
        self.first_measured_at_s = -math.inf  # when every rate and cost had its first sample
        self.scale_up_since_s = -math.inf  # of the scale-up that the policy has proposed without a break
        # The last decision, if it changed nothing and no sample was added since.
        self._steady_decision: Decision | None = None

    def update_settings(self, settings: JobSettings) -> None:
        previous, self._steady_decision = self._config, None
        self._config = build_config(previous.graph, settings, previous.environment)
        self._headroom = choose_headroom(self._config, self._risk.freshness)
        if (settings.slot_quota or math.inf) > (previous.settings.slot_quota or math.inf):
            # The previous quota may have forced a scale-down, which then does not delay a scale-up.
            changes = {name: change for name, change in self._damping.changes.items() if change.direction >= 0}
            self._damping = replace(self._damping, changes=changes)
        if settings.policy != previous.settings.policy:
            self._flink_policy = FlinkRulesPolicy(self._config)
        self._flink_policy.update_config(self._config)

    def update_environment(self, environment: Environment) -> None:
        self._config = replace(self._config, environment=environment)
        self.update_settings(self._config.settings)

    def update_job_version(self, version: int) -> None:
        """Forget the external limits, warm-ups and undone scale-downs of another version of the job's code."""
        if self._job_version not in (None, version):
            self._estimate, self._steady_decision = self._estimate.discard_findings(), None
            self._damping = replace(self._damping, changes={})
        self._job_version = version

    def observe_metrics(self, metrics: JobMetrics, parallelism: Parallelism) -> None:
        """Add a sample taken at parallelism. Any interval works. metrics is kept, so do not modify it afterwards."""
        config, previous, self._metrics = self._config, self._metrics, metrics
        self._freshness_s = metrics.freshness_s
        if metrics.freshness_s <= config.slack_s or not previous or self._has_read_input(previous, metrics):
            self._input_time_s = metrics.time_s
        if (
            self._steady_decision
            and previous
            and can_skip_sample(config, self._estimate, self._steady_decision, previous, metrics)
        ):
            self._observation = replace(self._observation, time_s=metrics.time_s)
            return
        self._steady_decision = None
        if observation := observe_sample(config, self._observation, metrics, parallelism):
            self._observation = observation
            self.measured_at_s = metrics.time_s if observation.intervals else self.measured_at_s
            if previous and metrics.attempt != previous.attempt:  # a pending size ignores the rollback's backlog
                self._damping = replace(self._damping, pending={})
            estimate = update_estimate(config, self._estimate, observation, self._headroom)
            self._risk = update_risk(config, self._risk, self._estimate, estimate, metrics, self._headroom)
            self._estimate = estimate
            self._headroom = choose_headroom(config, self._risk.freshness)
            if config.settings.policy == "flink-rules":
                self._flink_policy.add_observation(observation, estimate.get_lag_s() > config.slack_s)

    def observe_freshness(self, time_s: float, freshness_s: float) -> None:
        """Count the time over the freshness target of a job that may report no metrics, as when it fails."""
        self._freshness_s = freshness_s
        if time_s == self._risk.freshness.time_s:
            return
        metrics = JobMetrics(time_s, 0, 0, {}, freshness_s=freshness_s)
        self._risk = update_risk(self._config, self._risk, self._estimate, self._estimate, metrics, self._headroom)
        self._headroom = replace(self._headroom, over_target_s=self._risk.freshness.over_target_s)

    def make_decision(
        self, now_s: float, parallelism: Parallelism, is_rescaling: bool = False, slot_limit: float = math.inf
    ) -> Decision:
        """Decide for a job running at parallelism. slot_limit is the most that the cluster can reserve for it.

        The action stays "rescale" until parallelism changes or the cause ends.
        """
        config, estimate, settings = self._config, self._estimate, self._config.settings
        has_skipped_sample = (
            self._steady_decision is not None and self._steady_decision.time_s < self._observation.time_s
        )
        if (
            self._steady_decision
            and has_skipped_sample
            and parallelism == self._parallelism
            and not is_rescaling
            and self._has_usable_metrics(now_s)
        ):
            return replace(self._steady_decision, time_s=now_s)
        self._parallelism = parallelism
        size = size_job(config, estimate, self._observation, self._risk, self._headroom, now_s)
        if is_rescaling:
            decision = self._build_decision(now_s, size, self._build_rescaling_proposal(size))
        elif proposal := clamp_to_bounds(config, parallelism):
            decision = self._build_decision(now_s, size, proposal)
        elif settings.paused or settings.policy == "static":
            reason = "Autoscaling is paused." if settings.paused else "The static policy never rescales."
            decision = self._build_decision(
                now_s, size, Proposal(parallelism, reason, dict.fromkeys(parallelism, "policy"))
            )
        elif not self._has_usable_metrics(now_s):
            decision = self._defer_decision(now_s, size)
        else:
            if settings.policy == "flink-rules":
                proposal = self._flink_policy.propose_parallelism(now_s, parallelism)
            else:
                self.scale_up_since_s = self.scale_up_since_s if self._damping.pending else now_s
                proposal, self._damping = damp_sizes(config, estimate, size, self._damping, parallelism, now_s)
            end_s = now_s + estimate.get_rescale_cost(config)[0]
            decision = self._build_decision(
                now_s, size, constrain_proposal(config, size, proposal, parallelism, now_s, end_s)
            )
            decision = limit_decision(config, size, decision, parallelism, slot_limit)
            if decision.refusal == "cluster_capacity":
                # It would be applied once the backlog reserves less, as subtasks that only share the same slots.
                granted = decision.get_parallelism()
                pending = {name: min(count, granted[name]) for name, count in self._damping.pending.items()}
                self._damping = replace(self._damping, pending=pending, is_cut=bool(pending))
            if settings.advisory:
                decision = convert_to_advice(decision, reserve_slots(size, Proposal(parallelism, ""), parallelism, {}))
        if decision.is_measured and not is_rescaling:
            self._measured_groups = decision.groups
        self._steady_decision = (
            decision if decision.is_measured and decision.action == "hold" and not is_rescaling else None
        )
        return self._add_spike(decision, size)

    def is_late(self) -> bool:
        """Return whether the last reported freshness or backlog exceeds the freshness target."""
        return max(self._freshness_s, self._estimate.get_lag_s()) > self._config.settings.freshness_target_s

    def is_backfilling(self) -> bool:
        """Return whether the backlog is longer than the time within which the job should not change direction."""
        return self._estimate.get_lag_s() > self._config.timing.reversal_window_s

    def awaits_measurement(self, parallelism: Parallelism) -> bool:
        """Return whether a job that has been measured still lacks the costs that a rescale from parallelism needs."""
        groups = self._estimate.groups
        return self._is_measured and not all(groups[name].is_measured_at(count) for name, count in parallelism.items())

    def can_forecast_backlog(self) -> bool:
        """Return False while the costs may include cache misses or waits for an external system."""
        config, estimate = self._config, self._estimate
        return not (
            config.settings.policy == "flink-rules"
            or estimate.is_warming_up()
            or any(group.detector.limit or group.detector.is_comparing for group in estimate.groups.values())
            or any(cost.is_overestimated(config.timing.smoothing_s) for cost in estimate.operators.values())
            or any(group.load_slots > group.steady_parallelism for group in self._measured_groups.values())
        )

    def is_stalled(self) -> bool:
        """Return whether the job has read no input for longer than its freshness target."""
        return (self._risk.freshness.time_s or 0.0) - self._input_time_s > self._config.settings.freshness_target_s

    def forecast_backlog_s(self, slots: float) -> float:
        """Return the slot seconds of unread input after one lead time on slots. A stalled job is assumed to resume."""
        config, groups = self._config, self._measured_groups.values()
        load_slots, lag_s = sum([group.load_slots for group in groups]), self._estimate.get_lag_s()
        if self.is_stalled():
            lag_s = max(lag_s, self._freshness_s)
        missing_slots = load_slots - slots * self._headroom.saturation
        if variation := self._observation.speed_variation:
            # Slow periods limit each group below its slots, which the lag shows only after much of a start-up.
            missing_slots = max(missing_slots, load_slots * self._estimate_shortfall(variation))
        if not load_slots or (lag_s <= config.slack_s and not (variation and missing_slots > 0)):
            return 0.0
        return max(lag_s * load_slots + missing_slots * self._estimate.get_lead_s(config), 0.0)

    def count_drain_slots(self, backlog_s: float) -> float:
        """Return the slots that the job asks for with backlog_s slot seconds of unread input; 0 if it is fresh."""
        config, headroom, groups = self._config, self._headroom, self._measured_groups
        load_slots = sum([group.load_slots for group in groups.values()])
        if not load_slots or (lag_s := backlog_s / load_slots) <= config.settings.freshness_target_s:
            return 0.0
        ratio = min(
            forecast_drain_ratio(config, self._estimate, headroom, lag_s),
            get_max_drain_ratio(config, self._estimate, lag_s, load_slots, self._risk.freshness.mean_load),
        )
        # The steady reservation of a scale-up includes the rest of a rise.
        steady_slots = {
            name: max(group.load_slots / headroom.target_utilization, group.reserved_slots - group.drain_slots)
            for name, group in groups.items()
        }
        slots = [min(ratio * each, config.bounds[name][1]) for name, each in steady_slots.items()]
        return min(sum(slots), config.settings.slot_quota or math.inf)

    def release_held_slots(self) -> None:
        """Stop reserving slots for subtasks that only damping keeps."""
        self._measured_groups = {
            name: replace(group, reserved_slots=min(group.reserved_slots, group.planned_slots))
            for name, group in self._measured_groups.items()
        }
        self._steady_decision = None

    def get_rescale_duration_s(self) -> float:
        """Return the expected duration of a move, with its transfer even if none has been measured."""
        return self._estimate.get_lead_s(self._config) - self._config.environment.node_startup_s

    def get_headroom(self) -> Headroom:
        return choose_widest_headroom(self._headroom, self._observation)

    def list_holds(self, job: str) -> list[Hold]:
        """Return the slots that the job reserves for the return of incidents. job is its name."""
        if self._config.settings.policy not in ("default", "whole-job"):
            return []
        return list_holds(self._config, self._risk, self._estimate, self._headroom, job)

    def explain_decision(self, decision: Decision) -> list[OperatorExplanation]:
        """Return one row per operator for the last result of make_decision."""
        return explain_operators(self._config.graph, self._estimate, self._observation, decision, self._parallelism)

    def record_rescale(self, duration_s: float, pause_s: float) -> None:
        """Report the measured cost of a completed rescale."""
        self._estimate = self._estimate.add_rescale(duration_s, pause_s)

    def export_state(self) -> bytes:
        """Return what has been learned, as a few KB of versioned JSON."""
        state = SavedState(
            estimate=self._estimate, damping=self._damping, risk=self._risk, job_version=self._job_version
        )
        return msgspec.json.encode(state)

    def _estimate_shortfall(self, speed_variation: float) -> float:
        """Return the fraction of the arrivals that the tightest group cannot process; negative if it could do more."""
        fractions = [
            count * choose_group_headroom(self._headroom, speed_variation, count).saturation / group.load_slots
            for name, group in self._measured_groups.items()
            if group.load_slots and (count := self._parallelism[name])
        ]
        return 1 - min(fractions, default=1.0)

    def _has_read_input(self, previous: JobMetrics, metrics: JobMetrics) -> bool:
        """The counters restart in each attempt and generation."""
        counts = [
            sum([each.operators[name].records_in for name in self._config.graph.sources if name in each.operators])
            for each in (previous, metrics)
        ]
        return 0 < counts[1] != counts[0]

    def _has_usable_metrics(self, now_s: float) -> bool:
        """Return whether the metrics are complete and recent, and every rate and cost has been measured once."""
        if not self._is_measured:
            costs, sources = self._estimate.operators.values(), self._estimate.sources.values()
            # A job that was sized for traffic keeps that size for a while if its input starts later.
            awaits_input = (
                not any(source.trend.rate or source.backlog for source in sources)
                and any(cost.parallelism > 1 for cost in costs)
                and self._risk.freshness.observed_s < self._config.timing.reversal_window_s
            )
            has_samples = all(cost.parallelism for cost in costs) and all(each.trend.sample_count for each in sources)
            self._is_measured = has_samples and not awaits_input
            self.first_measured_at_s = now_s if self._is_measured else -math.inf
        max_age_s = self._config.environment.max_metrics_age_s
        return self._is_measured and self._observation.find_deferral(now_s, max_age_s) is None

    def _build_rescaling_proposal(self, size: JobSize) -> Proposal:
        """Keep reporting an external limit: it delays checkpoints, so its probes are in flight most of the time."""
        limited_names = [
            name
            for groups in (size.groups, self._measured_groups)
            for name in groups
            if groups[name].constraint == size.groups[name].capacity.upper_constraint == "external_limit"
        ]
        return Proposal(self._parallelism, "A rescale is in flight.", dict.fromkeys(limited_names, "external_limit"))

    def _build_decision(self, now_s: float, size: JobSize, proposal: Proposal) -> Decision:
        groups = reserve_slots(size, proposal, self._parallelism, self._measured_groups)
        for name, group in groups.items():
            constraint, group_size = group.constraint, size.groups[name]
            # The cause of a lag matters more than a scale-down that is pending.
            if constraint == "damping" and group_size.constraint in ("hot_key", "partition_backlog"):
                constraint = group_size.constraint
            if constraint != "demand":
                forward_group = self._config.graph.groups[name]
                detail = describe_constraint(forward_group, constraint, group_size, self._estimate, self._observation)
                groups[name] = replace(group, constraint=constraint, detail=detail)
        return Decision(
            now_s,
            "rescale" if proposal.parallelism != self._parallelism or proposal.rebalance_groups else "hold",
            proposal.reason,
            groups,
            self._config.settings.policy != "static" and self._has_usable_metrics(now_s),
            proposal.is_urgent,
            proposal.rebalance_groups,
            is_catching_up=size.is_catching_up,
            headroom=size.headroom,
        )

    def _add_spike(self, decision: Decision, size: JobSize) -> Decision:
        has_rise = any(source.rise for source in self._risk.sources.values())
        if not (has_rise and decision.is_measured and uses_spare_slots(self._config.settings)):
            return decision
        # Load that no permitted size can process needs no capacity.
        target, quota = self._headroom.target_utilization, self._config.settings.slot_quota or math.inf
        load = sum([min(group.load, group.steady_parallelism * target) for group in size.groups.values()])
        spike = measure_spike(self._config, self._risk, self._estimate, self._headroom, min(load, quota * target))
        return replace(decision, spike=spike)

    def _defer_decision(self, now_s: float, size: JobSize) -> Decision:
        reason = "Waiting for the first records to be measured."
        proposal = Proposal(self._parallelism, reason, dict.fromkeys(self._parallelism, "missing_metrics"))
        decision = self._build_decision(now_s, size, proposal)
        if deferral := self._observation.find_deferral(now_s, self._config.environment.max_metrics_age_s):
            return replace(
                decision, action="defer", deferral=deferral[0], reason=f"Rescales are deferred: {deferral[1]}."
            )
        return decision
