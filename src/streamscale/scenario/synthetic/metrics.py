"""What happens to a worker's metrics reports in a scenario: they are dropped, delayed, and logged for bench."""

import math
import os
import time
from collections import defaultdict, deque
from pathlib import Path

import msgspec
import numpy as np

from streamscale.api.context import get_context
from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.engine.worker.meter import Meter
from streamscale.scenario.format import METRICS_ACTIONS
from streamscale.scenario.model import ScenarioJob
from streamscale.scenario.synthetic.clock import RunClock

Report = dict[str, OperatorMetrics]

BUSY_LOG_NAME = "busy-time"
# One worker's busy time in an interval of the run. A node's workers are in the process group of its agent.
BUSY_LOG_ENTRY = np.dtype([("process_group", "<i8"), ("start_s", "<f8"), ("end_s", "<f8"), ("busy_s", "<f8")])

_build_metrics = Meter.build_metrics


class MetricsFilter:
    def __init__(self, job: ScenarioJob, clock: RunClock) -> None:
        self._job = job
        self._clock = clock
        self._affected_operators = {event.table.target for event in job.events if event.table.action in METRICS_ACTIONS}
        self._counter_origin = (-1, -1)
        self._logged_busy_s = 0.0
        self._logged_time_s = time.time()
        self._delayed: dict[str, deque[tuple[float, OperatorMetrics]]] = defaultdict(deque)

    def wrap_meter(self) -> None:
        """Filter every report of this process's worker, in place of any earlier filter."""
        Meter.build_metrics = lambda *arguments: self.filter_report(_build_metrics(*arguments))  # type: ignore[method-assign]

    def filter_report(self, report: Report) -> Report:
        context, time_s = get_context(), self._clock.get_time_s()
        if self._counter_origin != (context.attempt, context.generation):
            self._counter_origin, self._logged_busy_s = (context.attempt, context.generation), 0.0
            self._delayed.clear()
        if directory := self._clock.parameters.shared_directory:
            self._log_busy_time(Path(directory, BUSY_LOG_NAME), report, time_s)
        filtered = {
            name: self._filter_operator(name, metrics, time_s) if name in self._affected_operators else metrics
            for name, metrics in report.items()
        }
        return {name: metrics for name, metrics in filtered.items() if metrics is not None}

    def _filter_operator(self, name: str, metrics: OperatorMetrics, time_s: float) -> OperatorMetrics | None:
        context = get_context()
        dropped_share = float(self._job.get_dropped_metric_shares(name, time_s))
        if min(context.subtask_indexes[name]) < math.ceil(round(dropped_share * context.parallelism[name], 9)):
            return None
        queue = self._delayed[name]
        queue.append((time_s, msgspec.structs.replace(metrics)))
        delay_s = float(self._job.get_metric_delays_s(name, time_s))
        arrived = None
        while queue and queue[0][0] + delay_s <= time_s:
            measured_s, arrived = queue.popleft()
            arrived.age_s += time_s - measured_s
        return arrived

    def _log_busy_time(self, path: Path, report: Report, time_s: float) -> None:
        busy_s, now_s = sum(metrics.busy_s for metrics in report.values()), time.time()
        entry = (os.getpgrp(), time_s - (now_s - self._logged_time_s), time_s, busy_s - self._logged_busy_s)
        self._logged_busy_s, self._logged_time_s = busy_s, now_s
        with path.open("ab", buffering=0) as file:
            file.write(np.array(entry, BUSY_LOG_ENTRY).tobytes())
