"""Converts between a forward group's load, parallelism and utilization."""

import math

from experiments.rule_based_policy.job_model import JobModel
from streamscale.autoscaler.decision import Constraint, Parallelism

ROUNDING_TOLERANCE = 1e-6
# A window's burst of work may take this share of the freshness target. A longer one also stalls the stages above it.
BURST_FRESHNESS_SHARE = 0.27
# The same for the bursts of all groups together, which process a window's results one after the other.
TOTAL_BURST_FRESHNESS_SHARE = 0.5
BURST_TOLERANCE = 1.3  # a group keeps its size while its bursts need up to this factor more or fewer subtasks


class GroupSizer:
    """A view of one group's models at one time. Loads are those of JobModel.compute_loads."""

    def __init__(self, model: JobModel, name: str, now_s: float, burst_parallelism: int) -> None:
        members, scaling, skew = model.members[name], model.scaling[name], model.skew[name]
        self._model, self._name, self._band = model, name, model.band
        self._measured_parallelism = members[0].parallelism or 1
        self._exponent = scaling.cost_exponent
        self._fixed_load = min(sum([operator.fixed_load for operator in members]), model.band.target / 2)
        self._skew, self._hot_share = skew, skew.hot_share
        self.minimum, self.maximum = model.bounds[name]
        self.upper_constraint: Constraint = "max_parallelism"
        partition_count = get_partition_limit(model, name)
        self._partition_count = min(partition_count, model.graph.key_group_count)
        if partition_count and partition_count < self.maximum:
            self.maximum, self.upper_constraint = max(partition_count, self.minimum), "partition_count"
        self._limit = model.limits[name].limit
        if self._limit and (limit := self._limit.get_max_parallelism(now_s)) < self.maximum:
            self.maximum, self.upper_constraint = max(limit, self.minimum), "external_limit"
        self.burst_parallelism = burst_parallelism

    def predict_utilization(self, load: float, parallelism: int) -> float:
        """Return the mean busy fraction, raised where skew would take the busiest subtask out of the band."""
        mean_partition_count = self._partition_count / parallelism or 1.0
        partition_skew = math.ceil(mean_partition_count) / mean_partition_count
        skew = max(partition_skew, self._skew.predict_skew(parallelism)) / (1 + self._band.width)
        busy_slots = self._model.predict_busy_slots(self._name, self._get_divisible_load(load), parallelism)
        return busy_slots / parallelism * max(skew, 1.0)

    def find_required_parallelism(self, load: float, utilization: float) -> int:
        """Return the fewest subtasks that stay within utilization. It exceeds maximum if that is too few."""
        linear = self._get_divisible_load(load) / (utilization - self._fixed_load) / self._measured_parallelism
        estimate = self._measured_parallelism * math.pow(linear, 1 / (1 - self._exponent))
        parallelism = max(math.ceil(estimate - ROUNDING_TOLERANCE), 1)
        limit = utilization + ROUNDING_TOLERANCE
        while parallelism <= self.maximum and self.predict_utilization(load, parallelism) > limit:
            parallelism += 1
        return parallelism

    def get_max_capacity(self) -> float:
        """Return the highest load that any permitted parallelism can process."""
        if self._limit:
            input_rate = self._model.members[self._name][0].input_rate
            return self._model.get_measured_load(self._name) * self._limit.rate / input_rate if input_rate else 0.0
        return min(self.maximum, 1 / self._hot_share) if self._hot_share > 0 else self.maximum

    def has_hot_key(self, load: float) -> bool:
        return load * self._hot_share > self._band.target

    def _get_divisible_load(self, load: float) -> float:
        """Count a key group that fills a subtask as one subtask: no parallelism can split it."""
        return load - max(load * self._hot_share - self._band.target, 0.0)


def build_sizers(model: JobModel, now_s: float, parallelism: Parallelism) -> dict[str, GroupSizer]:
    # Dividing the time for bursts by the square roots of their work needs the fewest subtasks.
    roots = {name: math.sqrt(model.get_burst_work_s(name)) for name in parallelism}
    total_factor = sum(roots.values()) / TOTAL_BURST_FRESHNESS_SHARE
    sizers = {}
    for name, root in roots.items():
        count = root * max(root / BURST_FRESHNESS_SHARE, total_factor) / model.settings.freshness_target_s
        if (parallelism[name] - 1) / BURST_TOLERANCE < count <= BURST_TOLERANCE * parallelism[name]:
            count = parallelism[name]
        sizers[name] = GroupSizer(model, name, now_s, math.ceil(count))
    return sizers


def get_partition_limit(model: JobModel, group: str) -> int:
    """Return the partition count if only the subtasks of group that read a partition have work, and otherwise 0."""
    partition_count = 0
    for name in model.graph.groups[group].operators:
        operator = model.graph.operators_by_name[name]
        if operator.kind == "source":
            partition_count = max(partition_count, model.samples.latest[name].partition_count)
        elif operator.kind != "map" or any(edge.partitioning != "forward" for edge in operator.inputs):
            return 0
    return partition_count
