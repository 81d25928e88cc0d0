"""The `flink-rules` policy: the rules of the Flink autoscaler (flink-kubernetes-operator at ae68e4f).

A forward group stands for a chained vertex. Options that are off by default in Flink are left out, and the
job's bounds replace vertex.min-parallelism and vertex.max-parallelism.
"""

import math
from collections import deque

import msgspec

from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.decision import Parallelism
from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.autoscaler.proposal import Proposal
from streamscale.autoscaler.samples import Interval, Observation

OBSERVED_RATE_SWITCH_THRESHOLD = 0.15
OBSERVED_RATE_MIN_COUNT = 2


class _VertexSums(msgspec.Struct, frozen=True, gc=False):
    """Running sums of the gauges that Flink averages over its metrics window."""

    max_busy_fraction: float = 0.0
    observed_rate: float = 0.0
    observed_rate_count: int = 0


class _Sample(msgspec.Struct, gc=False):
    time_s: float
    operators: dict[str, OperatorMetrics]
    sums: dict[str, _VertexSums]


class _Recommendation(msgspec.Struct, gc=False):
    time_s: float
    parallelism: int
    is_outside_band: bool


class _Rates(msgspec.Struct, gc=False):
    """Records/s into an operator."""

    measured: float
    target: float
    catch_up: float
    output_ratio: float


class FlinkRulesPolicy:
    def __init__(self, config: JobConfig) -> None:
        self._config = config
        self._latest: dict[str, OperatorMetrics] = {}
        self._window: deque[_Sample] = deque()
        self._parallelism: Parallelism = {}
        self._attempt = -1
        self._stable_time_s = 0.0
        self._is_window_full = False
        # Vertex -> (the time of its first scale-down recommendation, the running maxima since then).
        self._delayed: dict[str, tuple[float, deque[_Recommendation]]] = {}

    def update_config(self, config: JobConfig) -> None:
        self._config = config

    def add_observation(self, observation: Observation, is_lagging: bool) -> None:
        rules, window, self._latest = self._config.settings.flink_rules, self._window, observation.latest
        time_s, intervals, parallelism = observation.time_s, observation.intervals, observation.parallelism
        attempt = observation.execution[0] if observation.execution else 0
        # A migration, which Flink does not have, resets the counters but does not count as a restart.
        if parallelism != self._parallelism or attempt != self._attempt:
            if parallelism != self._parallelism:
                self._delayed.clear()
            self._parallelism, self._attempt = dict(parallelism), attempt
            self._stable_time_s = time_s + rules.stabilization_s
            self._is_window_full = False
            window.clear()
        if time_s < self._stable_time_s or len(intervals) < len(self._latest):
            return
        operators = {}
        for name, interval in intervals.items():
            previous = window[-1].operators[name] if window else OperatorMetrics()
            operators[name] = OperatorMetrics(
                records_in=previous.records_in + int(interval.records_in),
                records_out=previous.records_out + int(interval.records_out),
                elapsed_s=previous.elapsed_s + interval.duration_s,
                backlog=self._latest[name].backlog,
            )
        window.append(
            _Sample(
                time_s, operators, {name: self._sum_gauges(name, intervals[name], is_lagging) for name in parallelism}
            )
        )
        start_s = time_s - rules.metrics_window_s
        self._is_window_full |= len(window) > 1 and window[0].time_s <= start_s
        while len(window) > 2 and window[0].time_s < start_s:
            window.popleft()

    def propose_parallelism(self, now_s: float, parallelism: Parallelism) -> Proposal:
        proposal = Proposal(dict(parallelism), "The metrics window is not full.", dict.fromkeys(parallelism, "policy"))
        if not self._is_window_full or parallelism != self._parallelism:
            return proposal
        rates = self._compute_rates()
        lag_threshold_s = self._config.settings.flink_rules.lag_threshold_s
        has_backlog = any(
            self._window[-1].operators[name].backlog > lag_threshold_s * rates[name].measured
            for name in self._config.graph.sources
        )
        changes = {}
        for name, count in parallelism.items():
            recommendation = self._recommend_parallelism(now_s, name, rates[name], has_backlog)
            if recommendation.parallelism >= count:
                self._delayed.pop(name, None)
                if recommendation.parallelism > count:
                    changes[name] = recommendation
            elif delayed := self._delay_scale_down(name, recommendation):
                changes[name] = delayed
        if outside := [name for name, change in changes.items() if change.is_outside_band]:
            target = parallelism | {name: change.parallelism for name, change in changes.items()}
            reason = f"The processing rate of {outside[0]} is outside the utilization band."
            return Proposal(target, reason, proposal.constraints)
        reason = "No vertex that is due for a change is outside the utilization band."
        return Proposal(parallelism, reason, proposal.constraints)

    def _sum_gauges(self, vertex: str, interval: Interval, is_lagging: bool) -> _VertexSums:
        graph, rules = self._config.graph, self._config.settings.flink_rules
        sums = self._window[-1].sums[vertex] if self._window else _VertexSums()
        observed_rate = 0.0
        if vertex in graph.sources:
            rate = interval.records_in / interval.duration_s
            unblocked = 1 - interval.backpressured_s / (interval.duration_s * self._parallelism[vertex])
            is_catching_up = self._latest[vertex].backlog >= rate * rules.observed_rate_lag_s
            if is_catching_up and is_lagging and unblocked > 0:
                observed_rate = rate / unblocked
        busiest_fraction = sum(self._latest[name].max_busy_fraction for name in graph.groups[vertex].operators)
        return _VertexSums(
            sums.max_busy_fraction + min(busiest_fraction, 1.0),
            sums.observed_rate + observed_rate,
            sums.observed_rate_count + (observed_rate > 0),
        )

    def _compute_rates(self) -> dict[str, _Rates]:
        catch_up_s = self._config.settings.flink_rules.catch_up_duration_s
        rates: dict[str, _Rates] = {}
        for operator in self._config.graph.operators:
            first, last = self._window[0].operators[operator.name], self._window[-1].operators[operator.name]
            duration_s, record_count = last.elapsed_s - first.elapsed_s, last.records_in - first.records_in
            target = catch_up = 0.0
            if not operator.inputs:
                target = max(record_count + last.backlog - first.backlog, 0) / duration_s
                catch_up = last.backlog / catch_up_s if catch_up_s else 0.0
            for edge in operator.inputs:
                upstream = rates[edge.upstream]
                target += upstream.target * upstream.output_ratio
                catch_up += upstream.catch_up * upstream.output_ratio
            output_ratio = (last.records_out - first.records_out) / record_count if record_count else 0.0
            rates[operator.name] = _Rates(record_count / duration_s, target, catch_up, output_ratio)
        return rates

    def _compute_true_rate(self, vertex: str, input_rate: float) -> float:
        """Return the records/s that the whole vertex can process."""
        first, last = self._window[0].sums[vertex], self._window[-1].sums[vertex]
        busy_fraction = (last.max_busy_fraction - first.max_busy_fraction) / (len(self._window) - 1)
        true_rate = input_rate / busy_fraction if input_rate > 0 and busy_fraction > 0 else math.inf
        if (count := last.observed_rate_count - first.observed_rate_count) >= OBSERVED_RATE_MIN_COUNT:
            observed_rate = (last.observed_rate - first.observed_rate) / count
            if true_rate > observed_rate * (1 + OBSERVED_RATE_SWITCH_THRESHOLD) > 0:
                return observed_rate
        return true_rate

    def _compute_capacity(self, rates: _Rates, utilization: float, includes_restart: bool) -> float:
        rules = self._config.settings.flink_rules
        if utilization <= 0:
            return math.inf
        capacity = rates.catch_up + rates.target / min(utilization, 1.0)
        if includes_restart and rules.catch_up_duration_s:
            capacity += rates.target * rules.restart_time_s / rules.catch_up_duration_s
        return round(capacity)

    def _recommend_parallelism(self, now_s: float, vertex: str, rates: _Rates, has_backlog: bool) -> _Recommendation:
        config, rules, current = self._config, self._config.settings.flink_rules, self._parallelism[vertex]
        true_rate = self._compute_true_rate(vertex, rates.measured)
        factor = self._compute_capacity(rates, rules.target_utilization, includes_restart=True) / true_rate
        minimum, maximum = config.bounds[vertex]
        count = min(max(math.ceil(max(factor, 1 - rules.max_scale_down_factor) * current), minimum), maximum)
        partition_count = self._latest[vertex].partition_count
        is_keyed = any(edge.partitioning == "hash" for edge in config.graph.operators_by_name[vertex].inputs)
        if rules.align_parallelism and count != current and (partition_count or is_keyed):
            unit_count = partition_count or config.graph.key_group_count
            count = max(align_parallelism(current, count, unit_count, maximum), minimum)
        boundary = 1.0 if has_backlog else rules.utilization_boundary
        lowest = self._compute_capacity(rates, rules.target_utilization + boundary, includes_restart=False)
        highest = self._compute_capacity(rates, rules.target_utilization - boundary, includes_restart=True)
        return _Recommendation(now_s, count, not lowest <= true_rate <= highest)

    def _delay_scale_down(self, vertex: str, recommendation: _Recommendation) -> _Recommendation | None:
        """Return the largest recommendation of the scale-down interval, once a whole interval has passed."""
        first_time_s, maxima = self._delayed.setdefault(vertex, (recommendation.time_s, deque()))
        while maxima and maxima[-1].parallelism <= recommendation.parallelism:
            maxima.pop()
        maxima.append(recommendation)
        start_s = recommendation.time_s - self._config.settings.flink_rules.scale_down_interval_s
        if start_s < first_time_s:
            return None
        while maxima[0].time_s < start_s:
            maxima.popleft()
        return maxima[0]


def align_parallelism(current: int, target: int, unit_count: int, maximum: int) -> int:
    """Round target up to a size that divides unit_count key groups or partitions, or gives each subtask fewer."""
    upper_bound = min(unit_count, maximum)
    for count in range(target, (upper_bound if target > current else min(current, upper_bound)) + 1):
        if unit_count % count == 0 or unit_count // count < unit_count // target:
            return count
    return min(target, upper_bound)
