"""Runs the earlier policy behind the interface that the control loop uses. It has no controls and no saved state."""

import math

import msgspec

from experiments.rule_based_policy.damping import Damping
from experiments.rule_based_policy.default_policy import DefaultPolicy
from experiments.rule_based_policy.drain import DrainPlan
from experiments.rule_based_policy.guards import enforce_state_fit
from experiments.rule_based_policy.job_model import JobModel, LearnedModels
from experiments.rule_based_policy.learning import add_sample
from experiments.rule_based_policy.proposal import Proposal
from experiments.rule_based_policy.reservations import build_group_decisions
from streamscale.autoscaler.decision import Decision, Environment, Headroom
from streamscale.autoscaler.settings import DAY_S, DEFAULT_TARGET_UTILIZATION


class CompressedEnvironment(Environment, frozen=True):
    time_scale: float = 1.0


class RuleBasedAutoscaler:
    def __init__(self, graph, settings, environment, _saved_state=None):
        self._headroom = Headroom(settings.target_utilization or DEFAULT_TARGET_UTILIZATION)
        settings = msgspec.structs.replace(settings, target_utilization=self._headroom.target_utilization)
        environment = CompressedEnvironment(*msgspec.structs.astuple(environment), DAY_S / environment.timing.day_s)
        self._model = JobModel(graph, settings, environment, LearnedModels())
        self._drain = DrainPlan()
        self._policy = DefaultPolicy(self._model, Damping(), self._drain)
        self._measured_groups = {}
        self.record_rescale = self._model.record_rescale

    def get_headroom(self):
        return self._headroom

    def export_state(self):
        return b""

    def observe_metrics(self, metrics, parallelism):
        add_sample(self._model, metrics, parallelism)

    def make_decision(self, now_s, parallelism, is_rescaling=False, _slot_limit=math.inf):
        model, proposal = self._model, Proposal(parallelism, "A rescale is in flight, or metrics are missing.")
        is_measured = model.has_usable_metrics(now_s)
        if is_measured and not is_rescaling:
            proposal = self._policy.propose_parallelism(now_s, parallelism)
            enforce_state_fit(model, proposal, parallelism)
        groups = build_group_decisions(model, proposal, parallelism, now_s, self._measured_groups)
        if is_measured:
            self._measured_groups = groups
        return Decision(
            now_s,
            "rescale" if proposal.parallelism != parallelism or proposal.rebalance_groups else "hold",
            proposal.reason,
            groups,
            is_measured,
            proposal.is_urgent,
            proposal.rebalance_groups,
            is_catching_up=model.is_lagging and self._drain.is_catching_up,
            headroom=self._headroom,
        )
