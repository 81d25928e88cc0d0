"""Decides whether a backlog gets temporary capacity."""

import math

import msgspec

from experiments.rule_based_policy.job_model import GroupLoads, JobModel
from experiments.rule_based_policy.sizing import GroupSizer

DRAIN_UTILIZATION = 0.95
# A backlog should be gone this many freshness targets, or pauses, after the capacity is ready.
DRAIN_FRESHNESS_TARGETS = 5.0
DRAIN_PAUSES = 10.0
# The planned capacity stays unless it needs this many times as long as a new plan would.
REPLAN_RATIO = 1.5
MAX_CAPACITY_RATIO = 2.0
STALLED_FRACTION = 0.05


class DrainPlan(msgspec.Struct):
    # The load added to each group. It stays fixed while the backlog shrinks, so one backlog causes one scale-up.
    extra_loads: GroupLoads = {}
    # A group that has room for this load drains the remaining backlog soon enough without a scale-up.
    min_extra_loads: GroupLoads = {}
    is_catching_up: bool = False  # a backlog exists and every group can outrun the arrivals

    def update_plan(self, model: JobModel, sizers: dict[str, GroupSizer], loads: GroupLoads) -> None:
        self.is_catching_up = False
        if not model.is_lagging:
            self.extra_loads = {}
            return
        sources = model.sources.values()
        is_stalled = all(source.read_rate <= STALLED_FRACTION * source.forecast.rate for source in sources)
        if is_stalled or any(source.forecast.outliers for source in sources):
            self.is_catching_up = True  # the plan waits until the job reads again and the arrival rate is known
            return
        target, lead_s = model.band.target, model.get_lead_s()
        drain_s = max(
            DRAIN_FRESHNESS_TARGETS * model.settings.freshness_target_s,
            DRAIN_PAUSES * model.get_rescale_cost()[1],
            lead_s,
        )
        draining = model.compute_loads(
            {name: source.forecast.rate + source.backlog / drain_s for name, source in model.sources.items()}
        )
        backlog_work_s = {name: (draining[name] - load) * drain_s for name, load in loads.items()}
        planned_s = 0.0
        for name, work_s in backlog_work_s.items():
            if work_s <= 0:
                continue
            load = loads[name]
            steady_capacity = load / target
            max_capacity = min(sizers[name].get_max_capacity(), MAX_CAPACITY_RATIO * max(steady_capacity, 2))
            drain_s = max(drain_s, _get_drain_time_s(work_s, max_capacity - load))
            spare_slots = max(steady_capacity - load, self.extra_loads.get(name, 0.0))
            planned_s = max(planned_s, _get_drain_time_s(work_s, spare_slots))
        if drain_s == math.inf:
            self.extra_loads = {}
            return
        self.is_catching_up = True
        self.min_extra_loads = {name: work_s / (REPLAN_RATIO * drain_s) for name, work_s in backlog_work_s.items()}
        if planned_s > lead_s + REPLAN_RATIO * drain_s:
            self.extra_loads = {name: work_s / drain_s for name, work_s in backlog_work_s.items() if work_s > 0}


def _get_drain_time_s(work_s: float, spare_slots: float) -> float:
    return work_s / spare_slots if spare_slots > 0 else math.inf
