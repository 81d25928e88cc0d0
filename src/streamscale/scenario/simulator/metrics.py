"""Produces the metrics that the controller would receive, with drop_metrics and delay_metrics applied."""

import math
from collections import deque

import msgspec
import numpy as np

from streamscale.autoscaler.metrics import LARGE_KEY_GROUP_SLOTS, JobMetrics, OperatorMetrics
from streamscale.scenario.curve import Floats
from streamscale.scenario.events import select_events
from streamscale.scenario.format import METRICS_ACTIONS
from streamscale.scenario.keys import HOT_KEY
from streamscale.scenario.model import ScenarioJob
from streamscale.scenario.seeds import derive_seed
from streamscale.scenario.simulator.constants import GAUGE_WINDOW_S
from streamscale.scenario.simulator.dataflow import Dataflow
from streamscale.scenario.simulator.skew import get_key_group_weights
from streamscale.scenario.simulator.topology import sum_by_index

# The fields of OperatorMetrics that are sums over the covered subtasks.
_SUMMED_FIELDS = OperatorMetrics.__struct_fields__[: OperatorMetrics.__struct_fields__.index("max_busy_fraction")]


class MetricsCollector:
    def __init__(self, dataflow: Dataflow) -> None:
        self._dataflow = dataflow
        self._random = np.random.default_rng(derive_seed(dataflow.table.seed, "metrics"))
        topology = dataflow.topology
        weights = [group for job in topology.jobs for group in get_key_group_weights(job.table).values()]
        self._max_key_group_shares = np.array(
            [0.0 if group.is_round_robin else group.shares.max() for group in weights]
        )
        self._receives_hot_key = np.array([group.hot_key_group is not None for group in weights])
        self._table = np.zeros((len(topology.operators), 0))
        # For operators that an event targets: (time, (attempt, generation), metrics), oldest first.
        self._histories: dict[tuple[str, str], deque[tuple[float, tuple[int, int], OperatorMetrics]]] = {
            (job.name, spec.name): deque()
            for job, spec in topology.operators
            if any(select_events(job.events, action, spec.name) for action in METRICS_ACTIONS)
        }

    def take_snapshot(self) -> None:
        dataflow, topology = self._dataflow, self._dataflow.topology
        max_subtask_shares = self._sample_max_subtask_shares()
        hot_shares = dataflow.hot_key_shares[topology.group_jobs] * self._receives_hot_key
        key_group_shares = self._max_key_group_shares * (1 - hot_shares) + hot_shares
        by_group = np.array([dataflow.layout.parallelism, max_subtask_shares, key_group_shares, hot_shares])
        self._table = np.vstack(
            (
                dataflow.counters,
                dataflow.state_bytes,
                dataflow.queued,
                dataflow.count_keys(),
                dataflow.loads,
                dataflow.input_rates * dataflow.latency.pipeline_s[topology.operator_jobs],
                by_group[:, topology.operator_groups],
            )
        ).T

    def get_metrics(self, job_index: int, version: tuple[int, int], now_s: float) -> JobMetrics:
        """Return a job's metrics as of the last snapshot. version is its (attempt, generation)."""
        topology = self._dataflow.topology
        job = topology.jobs[job_index]
        operators = {}
        for spec, row in zip(
            job.graph.operators, self._table[topology.operator_slices[job_index]].tolist(), strict=True
        ):
            elapsed_s, busy_s, backpressured_s, records_in, records_out, records_arrived = row[:6]
            state_bytes, queued, open_count, load, in_flight_count = row[6:11]
            parallelism, subtask_share, key_group_share, hot_share = row[11:]
            metrics = OperatorMetrics(
                subtask_count=int(parallelism),
                elapsed_s=elapsed_s,
                busy_s=busy_s,
                records_in=int(records_in),
                records_out=int(records_out),
                state_bytes=int(state_bytes),
                max_busy_fraction=min(1.0, load * subtask_share),
                max_key_group_busy_fraction=min(1.0, load * key_group_share),
                hot_key=str(HOT_KEY) if 2 * hot_share > key_group_share else "",
            )
            if load * key_group_share >= LARGE_KEY_GROUP_SLOTS:
                slots = load * get_key_group_weights(job.table)[job.graph.group_names[spec.name]].get_shares(hot_share)
                large_slots = slots[slots >= LARGE_KEY_GROUP_SLOTS]
                metrics.large_key_group_count = len(large_slots)
                metrics.large_key_group_slots = float(large_slots.sum())
            if spec.kind == "source":
                metrics.backpressured_s, metrics.records_arrived = backpressured_s, int(records_arrived)
                metrics.backlog = int(queued + in_flight_count)
                metrics.partition_count = job.sources[spec.name].table.partitions
                metrics.max_partition_backlog, metrics.max_backlog_partition = int(queued * key_group_share), "0"
            elif spec.kind == "window":
                metrics.due_count = int(queued)
                metrics.fired_count = round(records_out + queued) - metrics.due_count
                metrics.window_s = window_s = job.operators[spec.name].window_s
                metrics.next_firing_in_s, metrics.next_firing_count = window_s - now_s % window_s, int(open_count)
            if (job.name, spec.name) not in self._histories:
                operators[spec.name] = metrics
            elif impaired := self._impair_metrics(job, spec.name, metrics, version, now_s):
                operators[spec.name] = impaired
        return JobMetrics(now_s, *version, operators, freshness_s=float(self._dataflow.freshness_s[job_index]))

    def _sample_max_subtask_shares(self) -> Floats:
        """Return the busiest subtask's share of each group's busy time. Record counts have sampling noise."""
        dataflow, layout, shares = self._dataflow, self._dataflow.layout, self._dataflow.get_record_shares()
        counts = shares * dataflow.input_rates[dataflow.topology.first_operators][layout.subtask_groups]
        times = (shares + self._random.poisson(counts * GAUGE_WINDOW_S)) * layout.subtask_slowdowns
        return layout.get_group_maximums(times) / sum_by_index(layout.subtask_groups, times, 0)

    def _impair_metrics(
        self, job: ScenarioJob, operator: str, metrics: OperatorMetrics, version: tuple[int, int], now_s: float
    ) -> OperatorMetrics | None:
        history = self._histories[job.name, operator]
        history.append((now_s, version, metrics))
        delay_s = float(job.get_metric_delays_s(operator, now_s))
        while len(history) > 1 and history[1][0] <= now_s - delay_s:
            history.popleft()
        time_s, sample_version, sample = history[0]
        dropped_count = math.ceil(sample.subtask_count * float(job.get_dropped_metric_shares(operator, now_s)))
        if sample_version != version or dropped_count == sample.subtask_count:
            return None
        covered_count = sample.subtask_count - dropped_count
        values = {name: getattr(sample, name) for name in _SUMMED_FIELDS}
        covered = {name: type(value)(value * covered_count / sample.subtask_count) for name, value in values.items()}
        return msgspec.structs.replace(sample, age_s=now_s - time_s, **covered)
