"""Merges the metrics of one job's workers, so that a coordinator's messages grow with nodes, not subtasks."""

from msgspec.structs import replace

from streamscale.api.counters import add_increments
from streamscale.autoscaler.metrics import OperatorMetrics, merge_operator_metrics
from streamscale.protocol.worker import MetricsReport

# Workers report at whole seconds.
_MAX_WAIT_S = 0.25


class MetricsMerger:
    def __init__(self) -> None:
        self._latest: dict[int, tuple[MetricsReport, float]] = {}
        self._unsent_slot_indexes: set[int] = set()
        self._unsent_increments: dict[str, float] = {}

    def add_report(self, slot_index: int, report: MetricsReport, now_s: float) -> None:
        self._latest[slot_index] = (report, now_s)
        self._unsent_slot_indexes.add(slot_index)
        self._unsent_increments = add_increments(self._unsent_increments, report.counters)

    def remove_worker(self, slot_index: int) -> None:
        self._latest.pop(slot_index, None)
        self._unsent_slot_indexes.discard(slot_index)

    def is_due(self, now_s: float) -> bool:
        """Return whether every worker has a new report, or one has waited _MAX_WAIT_S for the others."""
        unsent = self._unsent_slot_indexes
        return len(unsent) == len(self._latest) or any(now_s - self._latest[each][1] >= _MAX_WAIT_S for each in unsent)

    def take_reports(self, now_s: float, host_speed: float, occupancy: float = 0.0) -> list[MetricsReport]:
        """Return one report for each (attempt, generation), or none if no worker has reported since the last call.

        A silent worker stays covered by its last report, whose age is added to age_s.
        """
        if not self._unsent_slot_indexes:
            return []
        self._unsent_slot_indexes.clear()
        merged: dict[tuple[int, int], MetricsReport] = {}
        for report, received_s in self._latest.values():
            deployment = (report.attempt, report.generation)
            total = merged.setdefault(deployment, MetricsReport(*deployment, {}))
            total.work += [replace(work, host_speed=host_speed, node_occupancy=occupancy) for work in report.work]
            for name, metrics in report.operators.items():
                merge_operator_metrics(total.operators.setdefault(name, OperatorMetrics()), metrics, now_s - received_s)
        merged[max(merged)].counters, self._unsent_increments = self._unsent_increments, {}
        return [merged[deployment] for deployment in sorted(merged)]
