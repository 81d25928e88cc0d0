"""Converts between a forward group's load, parallelism and utilization."""

import math

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.decision import Constraint, Headroom
from streamscale.autoscaler.estimate import Estimate
from streamscale.autoscaler.external_limit import CONFIRMATION_S
from streamscale.autoscaler.groups import GroupEstimate, Saturation
from streamscale.autoscaler.partitions import compute_partition_skew
from streamscale.autoscaler.samples import Observation
from streamscale.autoscaler.utilization import choose_group_headroom

ROUNDING_TOLERANCE = 1e-3
# More skew than this stems from a key whose load is not reported, which subtasks cannot divide.
MAX_SKEW = 1.5
# More subtasks may not end a wait that busy time omits, so one rescale adds at most this fraction for it.
MAX_SATURATION_STEP = 0.1


class GroupCapacity(msgspec.Struct, frozen=True):
    """Loads are those of compute_loads."""

    estimate: GroupEstimate
    headroom: Headroom
    fixed_load: float
    partition_count: int  # 0 unless only the subtasks that read a partition have work
    minimum: int
    maximum: int
    upper_constraint: Constraint
    # Rounding up wastes half a slot for each group, unless slots are shared. A stated utilization is never exceeded.
    rounds_to_nearest: bool = False

    @property
    def _measured_parallelism(self) -> int:
        """The one that loads refer to. While caches warm up after a rescale, that is still the previous one."""
        return self.estimate.contention.parallelism or self.estimate.parallelism or 1

    def predict_busy_slots(self, load: float, parallelism: int) -> float:
        estimate = self.estimate
        if exponent := estimate.contention.exponent:
            load *= (parallelism / self._measured_parallelism) ** exponent
        return load / estimate.saturation.busy_fraction + self.fixed_load * parallelism

    def predict_utilization(self, load: float, parallelism: int) -> float:
        """Return the mean busy fraction, raised where skew would overload the busiest subtask first."""
        estimate, headroom = self.estimate, self.headroom
        large, max_ratio = estimate.large_key_groups, headroom.max_utilization / headroom.max_busiest_utilization
        packed_load = math.ceil(large.key_group_count / parallelism) * min(
            load * large.share, headroom.target_utilization
        )
        # A key group that fills a subtask counts as one subtask, since no parallelism can split it.
        hot_load = min(load * estimate.hot_share, headroom.target_utilization)
        load -= load * estimate.hot_share - hot_load
        utilization = self.predict_busy_slots(load, parallelism) / parallelism
        if parallelism == 1:
            return utilization
        # Fewer subtasks have more key groups each, which evens out their loads.
        size_ratio = parallelism / max(estimate.parallelism, parallelism)
        skew = 1 + (min(estimate.skew.residual, MAX_SKEW) - 1) * size_ratio**2
        if self.partition_count:
            skew = max(skew, compute_partition_skew(self.partition_count, parallelism, hot_load / (load or 1.0)))
        return max(utilization * max(skew * max_ratio, 1.0), packed_load * max_ratio * (not self.partition_count))

    def find_parallelism(self, load: float) -> int:
        """Return the fewest subtasks that stay within the target utilization. It exceeds maximum if that is too few."""
        limit, measured = self.headroom.target_utilization + ROUNDING_TOLERANCE, self._measured_parallelism
        if self.predict_utilization(load, 1) <= limit:
            return 1
        divisible_load = load - max(load * self.estimate.hot_share - limit, 0.0)
        ratio = divisible_load / self.estimate.saturation.busy_fraction / (limit - self.fixed_load) / measured
        parallelism = max(int(measured * math.pow(ratio, 1 / (1 - self.estimate.contention.exponent))), 1)
        while parallelism <= self.maximum and self.predict_utilization(load, parallelism) > limit:
            parallelism += 1
        if self.rounds_to_nearest and parallelism > 1:
            rounding_limit = min(limit * (1 + 0.5 / (parallelism - 1)), (limit + self.headroom.max_utilization) / 2)
            parallelism -= self.predict_utilization(load, parallelism - 1) <= rounding_limit
        if (saturation := self.estimate.saturation).busy_fraction < 1:
            step = math.ceil(MAX_SATURATION_STEP * saturation.parallelism)
            return min(parallelism, max(self.find_unsaturated_parallelism(load), saturation.parallelism + step))
        return parallelism

    def find_unsaturated_parallelism(self, load: float) -> int:
        """Like find_parallelism, but without the waits that busy time omits, as on overcommitted nodes."""
        return replace(self, estimate=replace(self.estimate, saturation=Saturation())).find_parallelism(load)

    def get_max_load(self) -> float:
        """Return the highest load that the bounds allow. An external limit may end, so it does not count."""
        if self.upper_constraint == "external_limit":
            return math.inf
        variable_slots = self.predict_busy_slots(1.0, self.maximum) - self.fixed_load * self.maximum
        return self.maximum * (1 - self.fixed_load) / variable_slots


def build_capacity(
    config: JobConfig, estimate: Estimate, observation: Observation, headroom: Headroom, name: str, now_s: float
) -> GroupCapacity:
    graph, group, (minimum, maximum) = config.graph, estimate.groups[name], config.bounds[name]
    headroom = choose_group_headroom(headroom, observation.speed_variation, observation.parallelism.get(name, 1))
    fixed_load, partition_count, is_repartitioned = 0.0, 0, False
    for operator in graph.groups[name].operators:
        fixed_load += estimate.operators[operator].fixed_load
        partition_count = max(partition_count, observation.latest[operator].partition_count)
        for edge in graph.operators_by_name[operator].inputs:
            is_repartitioned |= edge.partitioning != "forward"
    partition_count = 0 if is_repartitioned else min(partition_count, graph.key_group_count)
    constraint: Constraint = "max_parallelism"
    if 0 < partition_count < maximum:
        maximum, constraint = partition_count, "partition_count"
    if group.detector.limit and (limit := group.detector.limit.get_max_parallelism(now_s)) < maximum:
        # A user's rescale beyond the limit is a probe, so it stays until it has been measured.
        count = observation.parallelism.get(name, 0)
        is_measured = count == group.parallelism and (
            abs(group.detector.bottleneck_s) >= CONFIRMATION_S or group.measured_s >= 2 * CONFIRMATION_S
        )
        maximum, constraint = limit if is_measured else min(max(limit, count), maximum), "external_limit"
    fixed_load = min(fixed_load, headroom.target_utilization / 2)
    rounds_to_nearest = not (config.environment.can_share_slots or config.settings.target_utilization)
    return GroupCapacity(
        group, headroom, fixed_load, partition_count, minimum, max(maximum, minimum), constraint, rounds_to_nearest
    )
