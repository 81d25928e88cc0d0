"""Merges the metrics of one job's workers, so that a coordinator's messages grow with nodes, not subtasks."""

from streamscale.autoscaler.metrics import OperatorMetrics, merge_operator_metrics
from streamscale.engine.protocol import MetricsReport


class MetricsMerger:
    def __init__(self) -> None:
        self._latest: dict[int, tuple[MetricsReport, float]] = {}
        self._has_new_report = False

    def add_report(self, slot_index: int, report: MetricsReport, now_s: float) -> None:
        self._latest[slot_index] = (report, now_s)
        self._has_new_report = True

    def remove_worker(self, slot_index: int) -> None:
        self._latest.pop(slot_index, None)

    def take_reports(self, now_s: float) -> list[MetricsReport]:
        """Return one report for each (attempt, generation), or none if no worker has reported since the last call.

        A silent worker stays covered by its last report, whose age is added to age_s.
        """
        if not self._has_new_report:
            return []
        self._has_new_report = False
        merged: dict[tuple[int, int], dict[str, OperatorMetrics]] = {}
        for report, received_s in self._latest.values():
            totals = merged.setdefault((report.attempt, report.generation), {})
            for name, metrics in report.operators.items():
                merge_operator_metrics(totals.setdefault(name, OperatorMetrics()), metrics, now_s - received_s)
        return [MetricsReport(*deployment, merged[deployment]) for deployment in sorted(merged)]
