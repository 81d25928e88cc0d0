"""The `default` policy, and `whole-job`, which differs only in giving every group the largest size."""

from experiments.rule_based_policy.damping import REVERSAL_LOAD_RATIO, Damping
from experiments.rule_based_policy.demand import MAX_TREND_FACTOR, Demand, estimate_demand, get_pause_cost_s
from experiments.rule_based_policy.drain import DRAIN_UTILIZATION, DrainPlan
from experiments.rule_based_policy.guards import get_state_fit_parallelism
from experiments.rule_based_policy.job_model import GroupLoads, JobModel
from experiments.rule_based_policy.proposal import Proposal
from experiments.rule_based_policy.sizing import GroupSizer, build_sizers
from streamscale.autoscaler.decision import Constraint, Parallelism

# A saving under this share of the band's width never causes a scale-down.
IGNORED_SAVING_SHARE = 0.6
# A scale-up also shrinks the groups that need at most this share of their subtasks.
OVERSIZED_SHARE = 0.7
# While the job falls behind without a saturated subtask, groups above this share of the target grow.
SHORTFALL_TARGET_SHARE = 0.85
NO_CHANGE_REASON = "No forward group needs another size within its bounds."

Sizers = dict[str, GroupSizer]


class DefaultPolicy:
    def __init__(self, model: JobModel, damping: Damping, drain: DrainPlan) -> None:
        self._model = model
        self._damping = damping
        self._drain = drain

    def propose_parallelism(self, now_s: float, parallelism: Parallelism) -> Proposal:
        model = self._model
        if self._is_far_below_one_subtask(parallelism):
            return Proposal(dict(parallelism), "Every forward group fits in one subtask.")
        sizers = build_sizers(model, now_s, parallelism)
        demand = estimate_demand(model, now_s)
        step_time_s = max([source.forecast.step_time_s for source in model.sources.values()])
        self._damping.track_changes(now_s, parallelism, demand.current, step_time_s, model.timing)
        is_measured = all(model.is_group_ready(name, count) for name, count in parallelism.items())
        up_reasons = {}
        if is_measured:
            self._drain.update_plan(model, sizers, demand.current)
            for name, sizer in sizers.items():
                if reason := self._find_scale_up_reason(now_s, name, parallelism, sizer, demand):
                    up_reasons[name] = reason
        if up_reasons:
            demand.scale_up = self._damping.stabilize_scale_up(demand.scale_up, 2 * model.band.width)
        else:
            self._damping.pending_loads = {}

        proposal = self._size_groups(sizers, demand.scale_down, demand)
        required = proposal.parallelism
        reduced = {
            name: required[name]
            if required[name] < count and self._may_shrink(now_s, name, sizers[name], demand)
            else count
            for name, count in parallelism.items()
        }
        reduced |= self._get_whole_job_sizes(reduced, sizers)
        if up_reasons:
            proposal, required = self._propose_scale_up(now_s, parallelism, reduced, up_reasons, sizers, demand)
        elif is_measured and self._is_scale_down_due(now_s, parallelism, reduced, demand):
            proposal.parallelism, proposal.reason = reduced, "The saving outweighs the cost of a rescale."
        else:
            proposal.parallelism = dict(parallelism)
            proposal.reason = (
                self._describe_hold(parallelism, required, reduced, demand)
                if is_measured
                else "The cost per record is being measured."
            )
        self._apply_external_limits(proposal, sizers)
        self._plan_reservations(proposal, required, demand)
        self._request_rebalances(now_s, proposal, parallelism)
        return proposal

    def _propose_scale_up(
        self,
        now_s: float,
        parallelism: Parallelism,
        reduced: Parallelism,
        up_reasons: dict[str, str],
        sizers: Sizers,
        demand: Demand,
    ) -> tuple[Proposal, Parallelism]:
        """Return the scale-up of the groups in up_reasons, which others can join, and the sizes without damping."""
        proposal = self._size_groups(sizers, demand.scale_up, demand)
        required = dict(proposal.parallelism)
        # The model cannot size for a shortfall, and one more subtask would not repay the pause of a wide group.
        min_growth = self._model.band.width if self._model.has_unexplained_shortfall() else 0.0
        for name, count in parallelism.items():
            if name in up_reasons:
                step = min(int(count * min_growth), sizers[name].maximum - count)
                proposal.parallelism[name] = required[name] = max(required[name], count + max(1, step))
            elif reduced[name] <= OVERSIZED_SHARE * count:
                proposal.parallelism[name] = max(required[name], reduced[name])
            elif (
                required[name] < count
                or self._is_early_reversal(now_s, name, 1, demand)
                or (
                    proposal.constraints[name] == "demand"
                    and self._can_skip_scale_up(sizers[name], demand.scale_up[name], count)
                )
            ):
                proposal.parallelism[name] = count
        proposal.parallelism |= self._get_whole_job_sizes(proposal.parallelism, sizers)
        proposal.reason = next(iter(up_reasons.values()))
        proposal.is_urgent = any(demand.current[name] > count for name, count in parallelism.items())
        return proposal, required

    def _can_skip_scale_up(self, sizer: GroupSizer, load: float, parallelism: int) -> bool:
        """Return whether a group is so little above the target that it need not join another group's scale-up."""
        band = self._model.band
        return sizer.predict_utilization(load, parallelism) <= (band.target + band.upper) / 2

    def _describe_hold(
        self, parallelism: Parallelism, required: Parallelism, reduced: Parallelism, demand: Demand
    ) -> str:
        if self._drain.is_catching_up:
            return "The job is catching up."
        if self._model.is_lagging:
            return "The job lags, and no permitted scale-up would help."
        if all(required[name] >= count for name, count in parallelism.items()):
            return NO_CHANGE_REASON
        if not demand.is_settled:
            return "A scale-down waits for the arrival rate to settle."
        if reduced == parallelism:
            return "A scale-down waits for a whole window, a rebalance, or more time since the last scale-up."
        return "The saving of a scale-down does not outweigh the cost of a rescale yet."

    def _apply_external_limits(self, proposal: Proposal, sizers: Sizers) -> None:
        for name, sizer in sizers.items():
            if sizer.upper_constraint == "external_limit" and proposal.parallelism[name] > sizer.maximum:
                proposal.parallelism[name], proposal.constraints[name] = sizer.maximum, "external_limit"
                proposal.reason = f"More subtasks did not raise the throughput of {name}."

    def _plan_reservations(self, proposal: Proposal, required: Parallelism, demand: Demand) -> None:
        band = self._model.band
        if self._damping.pending_loads:
            proposal.planned_loads = demand.scale_up
        else:
            proposal.planned_loads = {name: load * band.target / band.upper for name, load in demand.peak.items()}
        for name, count in proposal.parallelism.items():
            if count > required[name]:
                is_state_bound = count <= get_state_fit_parallelism(self._model, name)
                proposal.constraints[name] = "state_fit" if is_state_bound else "damping"
                proposal.required_parallelism[name] = required[name]

    def _request_rebalances(self, now_s: float, proposal: Proposal, parallelism: Parallelism) -> None:
        if self._model.environment.can_rebalance:
            proposal.rebalance_groups = tuple(
                [name for name, skew in self._model.skew.items() if skew.is_skewed and now_s >= skew.rebalance_time_s]
            )
            if proposal.rebalance_groups and proposal.parallelism == parallelism:
                proposal.reason = f"One subtask of {proposal.rebalance_groups[0]} is overloaded while others are not."

    def _is_far_below_one_subtask(self, parallelism: Parallelism) -> bool:
        """The fast path for most jobs of a fleet: no forecast within MAX_TREND_FACTOR could change their size."""
        model = self._model
        if model.is_lagging or model.settings.schedules or self._drain.extra_loads:
            return False
        for name, count in parallelism.items():
            scaling, change = model.scaling[name], self._damping.changes.get(name)
            if change is None or not count == change.parallelism == scaling.parallelism == 1:
                return False
            if scaling.busy_fraction > model.band.target / MAX_TREND_FACTOR or model.get_burst_work_s(name):
                return False
        return all(source.lagging_partition is None for source in model.sources.values())

    def _find_scale_up_reason(
        self, now_s: float, name: str, parallelism: Parallelism, sizer: GroupSizer, demand: Demand
    ) -> str | None:
        band, count = self._model.band, parallelism[name]
        if count >= sizer.maximum:
            return None
        # Lower thresholds keep a decision in force while its nodes start.
        hysteresis = (band.upper - band.target) / 2 if self._damping.pending_loads else 0.0
        if (utilization := sizer.predict_utilization(demand.peak[name], count)) > band.risk - hysteresis:
            return f"Freshness is at risk: the utilization of {name} is forecast to reach {utilization:.2f}."
        utilization = sizer.predict_utilization(demand.sustained[name], count)
        is_above_band = utilization > band.get_upper_limit(count) - hysteresis
        if is_above_band and not self._is_reversal(now_s, name, 1, sizer, demand):
            return f"The sustained utilization of {name} is forecast to reach {utilization:.2f}."
        if (
            utilization > SHORTFALL_TARGET_SHARE * band.target
            and self._model.has_unexplained_shortfall()
            and not self._is_early_reversal(now_s, name, 1, demand)
        ):
            return f"The job falls behind although the utilization of {name} is only {utilization:.2f}."
        scheduled = demand.scheduled[name]
        if scheduled and sizer.predict_utilization(scheduled, count) > band.target * (1 + band.width / 4):
            return f"A schedule requires more subtasks of {name}."
        if self._is_drain_too_slow(name, count, sizer, demand):
            return f"The backlog would drain too slowly through {name}."
        if sizer.upper_constraint == "external_limit" and self._model.limits[name].bottleneck_s:
            return f"The external limit of {name} is probed."
        if sizer.burst_parallelism > count:
            return f"The results of one window keep {name} busy for too long."
        if self._model.settings.policy == "whole-job" and count < max(parallelism.values()):
            return "The whole-job policy runs all operators at one parallelism."
        return None

    def _is_reversal(self, now_s: float, name: str, direction: int, sizer: GroupSizer, demand: Demand) -> bool:
        """Return whether a change in direction would undo the group's last one too soon, or because of noise."""
        change, band = self._damping.changes[name], self._model.band
        if change.direction != -direction:
            return False
        if direction > 0:
            # The long-term mean trails a slow rise, so its threshold is below the band's upper limit.
            threshold = (band.target + 2 * band.upper) / 3
            is_justified = sizer.predict_utilization(demand.denoised[name], change.parallelism) > threshold
        else:
            # Near the load of the scale-up, noise alone can cross the target.
            has_fallen = demand.current[name] * REVERSAL_LOAD_RATIO < change.load
            load = demand.denoised[name] * (1 if has_fallen else 1 + band.width)
            is_justified = sizer.find_required_parallelism(load, band.target) < change.parallelism
        return not is_justified or self._is_early_reversal(now_s, name, direction, demand)

    def _is_early_reversal(self, now_s: float, name: str, direction: int, demand: Demand) -> bool:
        change = self._damping.changes[name]
        return change.direction == -direction and change.is_similar(now_s, demand.current[name], self._model.timing)

    def _is_drain_too_slow(self, name: str, parallelism: int, sizer: GroupSizer, demand: Demand) -> bool:
        if self._get_drain_parallelism(name, sizer, demand) <= parallelism * (1 + 2 * self._model.band.width):
            return False
        # In a small group, noise that rounds the planned size up by one subtask exceeds that margin.
        min_load = demand.current[name] + self._drain.min_extra_loads.get(name, 0.0)
        return sizer.predict_utilization(min_load, parallelism) > DRAIN_UTILIZATION

    def _get_drain_parallelism(self, name: str, sizer: GroupSizer, demand: Demand) -> int:
        extra_load = self._drain.extra_loads.get(name)
        return (
            sizer.find_required_parallelism(demand.current[name] + extra_load, DRAIN_UTILIZATION) if extra_load else 0
        )

    def _size_groups(self, sizers: Sizers, loads: GroupLoads, demand: Demand) -> Proposal:
        """Return the sizes for loads and the backlog, without damping."""
        model = self._model
        proposal = Proposal({}, NO_CHANGE_REASON, drain_loads=self._drain.extra_loads)
        for name, sizer in sizers.items():
            count = sizer.find_required_parallelism(loads[name], model.band.target)
            constraint: Constraint = "schedule" if 0 < loads[name] <= demand.scheduled[name] else "demand"
            if sizer.burst_parallelism > count:
                count, constraint = sizer.burst_parallelism, "window_burst"
            if (drain_count := self._get_drain_parallelism(name, sizer, demand)) > count:
                proposal.steady_parallelism[name] = max(count, sizer.minimum)
                count, constraint = drain_count, "backlog"
            if sizer.has_hot_key(demand.current[name]):
                constraint = "hot_key"
            if model.is_lagging and sizer.upper_constraint == "external_limit":
                count, constraint = max(count, sizer.maximum), "external_limit"
            if count > sizer.maximum:
                count, constraint = sizer.maximum, sizer.upper_constraint
            elif count < sizer.minimum:
                count, constraint = sizer.minimum, "min_parallelism"
            proposal.parallelism[name], proposal.constraints[name] = count, constraint
        for name, source in model.sources.items():
            if source.lagging_partition is not None:
                proposal.constraints[model.graph.group_names[name]] = "partition_backlog"
        raised = self._get_whole_job_sizes(proposal.parallelism, sizers)
        proposal.parallelism |= raised
        proposal.constraints |= dict.fromkeys(raised, "policy")
        return proposal

    def _get_whole_job_sizes(self, parallelism: Parallelism, sizers: Sizers) -> Parallelism:
        """Return the new sizes of the groups that the whole-job policy raises to the largest in parallelism."""
        if self._model.settings.policy != "whole-job":
            return {}
        largest = max(parallelism.values())
        sizes = {name: min(largest, sizer.maximum) for name, sizer in sizers.items()}
        return {name: count for name, count in sizes.items() if count > parallelism[name]}

    def _may_shrink(self, now_s: float, name: str, sizer: GroupSizer, demand: Demand) -> bool:
        model = self._model
        return not (
            self._drain.is_catching_up
            or any(source.forecast.has_unconfirmed_rise() for source in model.sources.values())
            or model.skew[name].skewed_s > 0
            or model.is_awaiting_window(name)
            or self._is_reversal(now_s, name, -1, sizer, demand)
        )

    def _is_scale_down_due(self, now_s: float, parallelism: Parallelism, reduced: Parallelism, demand: Demand) -> bool:
        model = self._model
        saved_count = sum(
            max(count - max(reduced[name], get_state_fit_parallelism(model, name)), 0)
            for name, count in parallelism.items()
            if reduced[name] < count
        )
        # Nearly idle subtasks share slots, so the groups that keep their size count by their load.
        slot_count = sum(
            count if reduced[name] < count else min(count, demand.current[name] / model.band.target)
            for name, count in parallelism.items()
        )
        saving_fraction = saved_count / max(slot_count, 1) - IGNORED_SAVING_SHARE * model.band.width
        self._damping.accumulate_saving(now_s, saving_fraction, model.timing)
        if model.settings.advisory:
            return saving_fraction > 0
        cost_s = model.timing.rescale_cost_s + get_pause_cost_s(model)
        return demand.is_settled and self._damping.is_scale_down_due(cost_s, saving_fraction)
