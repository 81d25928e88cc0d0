"""One job's autoscaler: the entry point for the controller, the simulator and the Flink backend."""

import math

import msgspec

from streamscale.autoscaler.decision import (
    Decision,
    Environment,
    GroupDecision,
    Headroom,
    OperatorExplanation,
    Parallelism,
)
from streamscale.autoscaler.default_policy import DefaultPolicy
from streamscale.autoscaler.explanation import explain_operators
from streamscale.autoscaler.flink_rules import FlinkRulesPolicy
from streamscale.autoscaler.guards import (
    block_scale_down,
    clamp_to_bounds,
    enforce_slot_limit,
    enforce_state_fit,
    get_quota_minimums,
)
from streamscale.autoscaler.job_model import JobModel
from streamscale.autoscaler.learning import add_sample
from streamscale.autoscaler.metrics import JobMetrics
from streamscale.autoscaler.proposal import Proposal
from streamscale.autoscaler.reservations import build_group_decisions
from streamscale.autoscaler.saved_state import SavedState, decode_state
from streamscale.autoscaler.settings import JobSettings
from streamscale.graph.spec import JobGraph

REFUSAL_DESCRIPTIONS = {
    "state_fit": "The state would not fit on fewer subtasks.",
    "slot_quota": "The job needs more slots than its quota.",
    "cluster_capacity": "The job needs more slots than the cluster has free.",
}


class JobAutoscaler:
    """Folds a job's metrics into a model and decides from it. Deterministic; reads no clock."""

    def __init__(
        self, graph: JobGraph, settings: JobSettings, environment: Environment, saved_state: bytes | None = None
    ) -> None:
        """saved_state is a result of export_state, from any controller."""
        if environment.timing:
            environment = msgspec.structs.replace(environment, time_scale=environment.timing.time_scale)
        self._state = decode_state(saved_state) if saved_state else SavedState()
        self._model = JobModel(graph, settings, environment, self._state.models)
        self._state.models = self._model.learned
        self._default_policy = DefaultPolicy(self._model, self._state.damping, self._state.drain)
        self._flink_policy = FlinkRulesPolicy(self._model)
        self._parallelism: Parallelism = {}
        self._measured_groups: dict[str, GroupDecision] = {}

    def update_settings(self, settings: JobSettings) -> None:
        if settings.policy != self._model.settings.policy:
            self._flink_policy = FlinkRulesPolicy(self._model)
        self._model.update_settings(settings)

    def observe_metrics(self, metrics: JobMetrics, parallelism: Parallelism) -> None:
        """Add a sample taken at parallelism. Any interval works. metrics is kept, so do not modify it afterwards."""
        intervals = add_sample(self._model, metrics, parallelism)
        if self._model.settings.policy == "flink-rules":
            self._flink_policy.add_intervals(metrics.time_s, intervals, parallelism)

    def make_decision(
        self, now_s: float, parallelism: Parallelism, is_rescaling: bool = False, slot_limit: float = math.inf
    ) -> Decision:
        """Decide for a job running at parallelism. slot_limit is the most that the cluster can reserve for it.

        The action stays "rescale" until parallelism changes or the cause ends.
        """
        model, settings = self._model, self._model.settings
        self._parallelism = parallelism
        if is_rescaling:
            return self._build_decision(now_s, Proposal(parallelism, "A rescale is in flight."))
        if proposal := clamp_to_bounds(model, parallelism):
            return self._build_decision(now_s, proposal)
        if settings.paused or settings.policy == "static":
            reason = "Autoscaling is paused." if settings.paused else "The static policy never rescales."
            return self._build_decision(now_s, Proposal(parallelism, reason, dict.fromkeys(parallelism, "policy")))
        if not model.has_usable_metrics(now_s):
            return self._defer_decision(now_s)

        policy = self._flink_policy if settings.policy == "flink-rules" else self._default_policy
        decision = self._apply_guards(now_s, policy.propose_parallelism(now_s, parallelism), slot_limit)
        return self._convert_to_advice(decision) if settings.advisory else decision

    def get_headroom(self) -> Headroom:
        return Headroom(self._model.band.target, "The job's settings state the target utilization.")

    def explain_decision(self, decision: Decision) -> list[OperatorExplanation]:
        """Return one row per operator for the last result of make_decision."""
        return explain_operators(self._model, decision, self._parallelism)

    def record_rescale(self, duration_s: float, pause_s: float) -> None:
        """Report the measured cost of a completed rescale."""
        self._model.record_rescale(duration_s, pause_s)

    def export_state(self) -> bytes:
        """Return what has been learned, as a few KB of versioned JSON."""
        return msgspec.json.encode(self._state)

    def _build_decision(self, now_s: float, proposal: Proposal) -> Decision:
        model = self._model
        decision = Decision(
            now_s,
            "rescale" if proposal.parallelism != self._parallelism or proposal.rebalance_groups else "hold",
            proposal.reason,
            build_group_decisions(model, proposal, self._parallelism, now_s, self._measured_groups),
            model.settings.policy != "static" and model.has_usable_metrics(now_s),
            proposal.is_urgent,
            proposal.rebalance_groups,
            is_catching_up=model.is_lagging and self._state.drain.is_catching_up,
            headroom=self.get_headroom(),
        )
        if decision.is_measured:
            self._measured_groups = decision.groups
        return decision

    def _defer_decision(self, now_s: float) -> Decision:
        parallelism, samples = self._parallelism, self._model.samples
        proposal = Proposal(
            parallelism, "Waiting for the first records to be measured.", dict.fromkeys(parallelism, "missing_metrics")
        )
        decision = self._build_decision(now_s, proposal)
        if defect := samples.find_defect(now_s):
            decision.action, decision.deferral = "defer", defect[0]
            decision.reason = f"Rescales are deferred: {defect[1]}."
        return decision

    def _apply_guards(self, now_s: float, proposal: Proposal, slot_limit: float) -> Decision:
        model, parallelism, quota = self._model, self._parallelism, self._model.settings.slot_quota
        enforce_state_fit(model, proposal, parallelism)
        is_blocked = block_scale_down(model, proposal, parallelism, now_s)
        decision = self._build_decision(now_s, proposal)
        if "state_fit" in proposal.constraints.values():
            decision.refusal = "state_fit"
        if quota is not None:
            minimums = get_quota_minimums(model, decision.groups, parallelism, quota)
            if enforce_slot_limit(decision.groups, minimums, quota, "slot_quota"):
                decision.refusal = "slot_quota"
        if slot_limit < math.inf and enforce_slot_limit(decision.groups, parallelism, slot_limit, "cluster_capacity"):
            decision.refusal = "cluster_capacity"
        if decision.refusal:
            cause = f"{decision.reason} " if decision.action == "rescale" else ""
            decision.reason = cause + REFUSAL_DESCRIPTIONS[decision.refusal]
            has_change = decision.get_parallelism() != parallelism or decision.rebalance_groups
            decision.action = "rescale" if has_change else "refuse"
        elif is_blocked and decision.action == "hold":
            decision.action, decision.deferral = "defer", "no_scale_down_period"
            decision.reason = "A scale-down is deferred until the period without scale-down ends."
        return decision

    def _convert_to_advice(self, decision: Decision) -> Decision:
        advice = self._build_decision(decision.time_s, Proposal(self._parallelism, decision.reason))
        advice.action = "recommend" if decision.action == "rescale" else decision.action
        advice.deferral, advice.refusal = decision.deferral, decision.refusal
        for name, group in advice.groups.items():
            recommended = decision.groups[name]
            group.recommended_parallelism = recommended.parallelism
            group.constraint, group.detail = recommended.constraint, recommended.detail
        return advice
