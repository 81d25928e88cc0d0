"""What a job's workers report: operator metrics and the load of each key group."""

import math
from collections import Counter
from typing import Any

import numpy as np
from numpy.typing import NDArray

from streamscale.api.counters import add_increments
from streamscale.autoscaler.metrics import JobMetrics, OperatorMetrics, merge_operator_metrics
from streamscale.autoscaler.samples import subtract_counters
from streamscale.checkpoint.manifest import SubtaskLoad
from streamscale.cluster.coordinator.rescaling.key_group_loads import KeyGroupLoadEstimate
from streamscale.cluster.coordinator.worker_memory import WorkerMemory
from streamscale.graph.assignment import Slot
from streamscale.graph.balancing import KeyGroupStats
from streamscale.graph.fitting import count_subtasks_for_key_groups
from streamscale.graph.key_groups import get_partition_key_group
from streamscale.graph.spec import JobGraph
from streamscale.protocol.worker import EpochDone, KeyGroupLoad, MetricsReport, PartitionNames, StartEpoch

# The load, in records, that a partition has in addition to its traffic, so that idle partitions are spread too.
_IDLE_PARTITION_LOAD = 1e-3
LOAD_REPORT_INTERVAL_S = 3.0
_METRICS_ROUND_S = 0.5
_STATE_SIZE_TOLERANCE = 0.1  # between the last report and the last checkpoint of the same state
# Key group sizes are logged again once the sum of their absolute changes exceeds this.
_MAX_UNLOGGED_BYTES = 256 << 10


class JobMeasurements:
    def __init__(self, state_bytes: dict[str, int], last_commit_time_s: float | None) -> None:
        self.state_bytes = state_bytes  # by forward group; replaced, never modified
        self.busy_slots: dict[str, float] = {}  # by forward group, as of the latest sample_loads call
        self.last_commit_time_s = last_commit_time_s
        self.memory = WorkerMemory()
        self.counters: dict[str, float] = {}  # replaced, never modified
        self._new_report_times_s: dict[Slot, float] = {}  # oldest first
        self.store_bytes_per_s: float | None = None  # of the latest prefetch from the checkpoint store
        self._reports: dict[Slot, tuple[float, MetricsReport]] = {}
        self._key_groups: dict[str, KeyGroupLoadEstimate] = {}  # by forward group
        self._restored_bytes: dict[str, NDArray[np.int64]] = {}  # by forward group: its checkpointed key group sizes
        self._state_parallelism: dict[str, int] = {}  # by forward group; see OperatorMetrics
        self._rate_sample: JobMetrics | None = None
        # By (attempt, generation), then by origin: the records of the epochs that every worker has reported.
        self._processed_counts: dict[tuple[int, int], Counter[str]] = {}

    def add_processed_records(self, start: StartEpoch, total: EpochDone) -> None:
        if (counts := self._processed_counts.get((start.attempt, start.generation))) is None:
            self._processed_counts = dict(sorted(self._processed_counts.items())[-1:])
            counts = self._processed_counts[start.attempt, start.generation] = Counter()
        for name, origin in total.origins.items():
            counts[name] += origin.total_count

    def add_metrics(self, slot: Slot, report: MetricsReport, now_s: float) -> None:
        self._reports[slot] = (now_s, report)
        self.counters = add_increments(self.counters, report.counters)
        self.memory.add_measurement(slot.node_id, report.worker_memory_bytes, now_s)
        self._new_report_times_s.pop(slot, None)
        self._new_report_times_s[slot] = now_s

    def take_complete_round(self, node_count: int, now_s: float) -> bool:
        """Return True, once for each second, when node_count nodes have sent their metrics of that second."""
        times_s = self._new_report_times_s
        while times_s and now_s - times_s[oldest := next(iter(times_s))] > _METRICS_ROUND_S:
            del times_s[oldest]
        if is_complete := len(times_s) >= node_count:
            times_s.clear()
        return is_complete

    def add_loads(self, reports: dict[str, KeyGroupLoad], key_group_count: int, disk_bytes: float = math.inf) -> None:
        """Add EpochDone.loads, merged over all workers. disk_bytes is the largest disk of the job's nodes."""
        for group, report in reports.items():
            estimate = self._key_groups[group] = self._key_groups.get(group) or KeyGroupLoadEstimate(key_group_count)
            estimate.add_report(report)
            self._update_totals(group, disk_bytes)

    def add_size_changes(self, reports: dict[str, KeyGroupLoad], key_group_count: int, disk_bytes: float) -> None:
        """Add EpochDone.loads of a checkpoint without reports_loads, which has only some workers' sizes."""
        for group, report in reports.items():
            if group not in self._key_groups:
                estimate = KeyGroupLoadEstimate(key_group_count)
                estimate.state_bytes = self.get_key_group_bytes(group, key_group_count)
                self._key_groups[group] = estimate
            self._key_groups[group].update_sizes(report)
            self._update_totals(group, disk_bytes)

    def _update_totals(self, group: str, disk_bytes: float) -> None:
        sizes = self._key_groups[group].state_bytes
        self.state_bytes = {**self.state_bytes, group: int(sizes.sum())}
        self._state_parallelism[group] = count_subtasks_for_key_groups(sizes, disk_bytes)

    def get_operator_bytes(self, graph: JobGraph) -> dict[str, int]:
        """Return state_bytes as Checkpoint.state_bytes, which stays valid if a new version regroups the operators."""
        sizes: dict[str, int] = {}
        for name, group_bytes in self.state_bytes.items():
            operators = [each for each in graph.groups[name].operators if graph.operators_by_name[each].is_stateful]
            weights = dict.fromkeys(operators or [name], 1)
            for _, report in self._reports.values() if len(operators) > 1 else ():
                for operator in weights.keys() & report.operators.keys():
                    weights[operator] += report.operators[operator].state_bytes
            sizes |= {operator: group_bytes * weight // sum(weights.values()) for operator, weight in weights.items()}
        return sizes

    def encode_changed_key_groups(self, graph: JobGraph, logged: dict[str, bytes]) -> dict[str, bytes]:
        """Return Checkpoint.key_group_bytes, for the operators whose reported sizes differ from those in logged."""
        changed = {}
        for operator in graph.operators:
            name, group = operator.name, graph.group_names[operator.name]
            may_differ = name in logged or self.state_bytes.get(group, 0) > _MAX_UNLOGGED_BYTES
            if may_differ and operator.is_stateful and (estimate := self._key_groups.get(group)):
                sizes, previous = estimate.state_bytes.astype("<f4"), np.frombuffer(logged.get(name, b""), "<f4")
                if len(previous) != len(sizes) or np.abs(sizes - previous).sum() > _MAX_UNLOGGED_BYTES:
                    changed[name] = sizes.tobytes()
        return changed

    def restore_state_bytes(
        self, graph: JobGraph, operator_bytes: dict[str, int], key_group_bytes: dict[str, bytes]
    ) -> None:
        """Adopt a checkpoint's sizes, and forget the key groups of the forward groups whose state it replaces."""
        totals, self._restored_bytes = Counter[str](), {}
        for operator in operator_bytes.keys() & graph.group_names.keys():
            group, weights = graph.group_names[operator], np.frombuffer(key_group_bytes.get(operator, b""), "<f4")
            totals[group] += operator_bytes[operator]
            if len(weights) == graph.key_group_count and weights.any():
                sizes = np.rint(weights * (operator_bytes[operator] / weights.sum(dtype=np.float64))).astype(np.int64)
                self._restored_bytes[group] = sizes + self._restored_bytes.get(group, 0)
        self._key_groups = {
            name: estimate
            for name, estimate in self._key_groups.items()
            if name in totals and math.isclose(totals[name], self.state_bytes[name], rel_tol=_STATE_SIZE_TOLERANCE)
        }
        self.state_bytes = dict(sorted(totals.items()))
        for name, sizes in self._restored_bytes.items():
            sizes += max(0, totals[name] - sizes.sum()) // len(sizes)  # operators without logged key groups
            if name in self._key_groups:
                self._key_groups[name].state_bytes = sizes

    def get_key_group_bytes(self, group: str, key_group_count: int) -> NDArray[Any]:
        """Before the group's first report, these are the checkpointed sizes, or else equal parts of their sum."""
        if estimate := self._key_groups.get(group):
            return estimate.state_bytes
        if group in self._restored_bytes:
            return self._restored_bytes[group]
        return np.full(key_group_count, math.ceil(self.state_bytes.get(group, 0) / key_group_count))

    def get_key_group_stats(self, graph: JobGraph, partitions: PartitionNames) -> dict[str, KeyGroupStats]:
        """A forward group that has not been reported is assumed to be uniform."""
        count = graph.key_group_count
        result = {}
        for name, group in graph.groups.items():
            loads: NDArray[Any] = np.zeros(count)
            for operator in group.operators:
                for index in range(len(partitions.get(operator, ()))):
                    loads[get_partition_key_group(index, count)] += _IDLE_PARTITION_LOAD
            if estimate := self._key_groups.get(name):
                loads = loads + estimate.get_recent_counts() if loads.any() else estimate.estimate_loads()
            result[name] = KeyGroupStats(loads, self.get_key_group_bytes(name, count))
        return result

    def merge_metrics(self, attempt: int, generation: int, now_s: float) -> JobMetrics | None:
        operators: dict[str, OperatorMetrics] = {}
        work = []
        for slot, (received_at_s, report) in list(self._reports.items()):
            if (report.attempt, report.generation) < (attempt, generation):
                del self._reports[slot]
            elif report.generation == generation:
                work += report.work
                for name, part in report.operators.items():
                    merge_operator_metrics(operators.setdefault(name, OperatorMetrics()), part, now_s - received_at_s)
        for name in operators.keys() & self._key_groups.keys():
            operators[name].state_parallelism = self._state_parallelism[name]
        processed_counts = self._processed_counts.get((attempt, generation)) or Counter()
        for name, source in operators.items():
            if source.partition_count:
                source.backlog += max(0, source.records_in + source.dead_letter_count - processed_counts[name])
        return JobMetrics(now_s, attempt, generation, operators, work) if operators else None

    def sample_loads(self, metrics: JobMetrics, graph: JobGraph, parallelism: dict[str, int]) -> dict[str, SubtaskLoad]:
        """Return the mean subtask load since the previous call, for the groups with complete metrics in both."""
        previous, self._rate_sample = self._rate_sample, metrics
        if previous is None or (previous.attempt, previous.generation) != (metrics.attempt, metrics.generation):
            return {}
        busy_fractions = dict.fromkeys(parallelism, 0.0)
        for name, group in graph.group_names.items():
            old, new = previous.operators.get(name), metrics.operators.get(name)
            is_complete = old and new and old.subtask_count == new.subtask_count == parallelism[group]
            if old is None or new is None or not is_complete or new.elapsed_s <= old.elapsed_s:
                busy_fractions.pop(group, None)
                continue
            if group in busy_fractions:
                interval = subtract_counters(new, old)
                busy_fractions[group] += interval.busy_s / (interval.duration_s * new.subtask_count)
        self.busy_slots |= {group: fraction * parallelism[group] for group, fraction in busy_fractions.items()}
        return {
            group: SubtaskLoad(busy_fraction, self.state_bytes.get(group, 0) // parallelism[group])
            for group, busy_fraction in busy_fractions.items()
        }

    def record_checkpoint(self, now_s: float) -> None:
        self.last_commit_time_s = now_s

    def record_store_prefetch(self, size_bytes: int, duration_s: float) -> None:
        self.store_bytes_per_s = size_bytes / duration_s if duration_s else None
