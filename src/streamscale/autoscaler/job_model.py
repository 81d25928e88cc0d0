"""Folds a job's metrics into the models of its sources, operators and forward groups."""

import statistics

import msgspec

from streamscale.autoscaler.decision import Environment, Parallelism
from streamscale.autoscaler.external_limit import Capacity, LimitDetector
from streamscale.autoscaler.group_model import ScalingModel, SkewModel
from streamscale.autoscaler.metrics import JobMetrics
from streamscale.autoscaler.operator_model import MIN_MEASURED_S, OperatorModel
from streamscale.autoscaler.samples import Interval, SampleTracker
from streamscale.autoscaler.settings import JobSettings, get_group_bounds
from streamscale.autoscaler.source_model import SourceModel
from streamscale.autoscaler.timing import build_timing
from streamscale.autoscaler.utilization_band import build_band
from streamscale.autoscaler.window_cycles import WindowCycles
from streamscale.graph.spec import JobGraph

BURST_DECAY = 0.9
RESCALE_COST_COUNT = 5
# Key-group loads are averages, so the first rebalances after a change see only a part of it.
MAX_FAILED_REBALANCE_COUNT = 3
MIN_BOTTLENECK_BUSY_FRACTION = 0.35
HOT_KEY_SHARE = 0.6  # of the busiest subtask's load
SATURATED_BUSY_FRACTION = 0.7
# Up to one epoch of input is unread at any time.
MIN_TOLERATED_LAG_S = 1.5

# Source name -> records/s.
SourceRates = dict[str, float]
# Forward group name -> busy seconds per second at the current parallelism, without the fixed cost.
GroupLoads = dict[str, float]


class LearnedModels(msgspec.Struct):
    """The part of a JobModel that survives a controller failover."""

    sources: dict[str, SourceModel] = {}
    operators: dict[str, OperatorModel] = {}
    scaling: dict[str, ScalingModel] = {}
    skew: dict[str, SkewModel] = {}
    limits: dict[str, LimitDetector] = {}
    burst_work_s: dict[str, float] = {}  # by operator, once a whole window has been measured
    rescale_costs: list[tuple[float, float]] = []  # (duration_s, pause_s) of the last few rescales


class JobModel:
    def __init__(self, graph: JobGraph, settings: JobSettings, environment: Environment, saved: LearnedModels) -> None:
        self.graph = graph
        self.environment = environment
        self.timing = build_timing(environment.time_scale)
        self.samples = SampleTracker(graph, environment.max_metrics_age_s)
        self.sources = {name: saved.sources.get(name, SourceModel()) for name in graph.sources}
        self.operators = {name: saved.operators.get(name, OperatorModel()) for name in graph.operators_by_name}
        self.scaling = {name: saved.scaling.get(name, ScalingModel()) for name in graph.groups}
        self.skew = {name: saved.skew.get(name, SkewModel()) for name in graph.groups}
        self.limits = {name: saved.limits.get(name, LimitDetector()) for name in graph.groups}
        self.learned = LearnedModels(
            self.sources, self.operators, self.scaling, self.skew, self.limits, saved.burst_work_s, saved.rescale_costs
        )
        self.members = {
            name: [self.operators[operator] for operator in group.operators] for name, group in graph.groups.items()
        }
        self.is_lagging = False
        self._is_measured = False
        self._rescale_cost: tuple[float, float] | None = None
        for operator in self.operators.values():
            operator.measured_s = 0.0  # saved costs can be old
        self._cycles = WindowCycles(graph, self.timing.max_window_s)
        self._topology = [
            (spec.name, graph.group_names[spec.name], self.operators[spec.name], [e.upstream for e in spec.inputs])
            for spec in graph.operators
        ]
        self.update_settings(settings)

    def update_settings(self, settings: JobSettings) -> None:
        self.bounds = get_group_bounds(self.graph, settings)
        self.settings = settings
        self.band = build_band(settings.target_utilization)
        self.tolerated_lag_s = max(settings.freshness_target_s / 2, MIN_TOLERATED_LAG_S)

    def record_rescale(self, duration_s: float, pause_s: float) -> None:
        self.learned.rescale_costs = [*self.learned.rescale_costs, (duration_s, pause_s)][-RESCALE_COST_COUNT:]
        self._rescale_cost = None

    def get_rescale_cost(self) -> tuple[float, float]:
        """Return the expected (duration_s, pause_s) of a rescale. Medians ignore one that coincided with a stall."""
        if self._rescale_cost is None:
            assumed = (self.environment.rescale_duration_s, self.environment.rescale_pause_s)
            durations_s, pauses_s = zip(*self.learned.rescale_costs or [assumed], strict=True)
            self._rescale_cost = (statistics.median_high(durations_s), statistics.median_low(pauses_s))
        return self._rescale_cost

    def get_burst_work_s(self, group: str) -> float:
        """Return the busy time that the results of one window cause in the group."""
        cycles, measured = self._cycles, self.learned.burst_work_s
        if not cycles.open_cycles:
            return 0.0
        names = [name for name in self.graph.groups[group].operators if name in cycles.totals]
        return sum(measured[name] if name in measured else cycles.measure_burst_s(name) for name in names)

    def get_lead_s(self) -> float:
        """Return the time from a decision to scale up until the capacity is in use."""
        return self.environment.node_startup_s + self.get_rescale_cost()[0]

    def add_sample(self, metrics: JobMetrics, parallelism: Parallelism) -> dict[str, Interval]:
        """Update the models, and return the intervals that metrics completed."""
        time_s, execution = metrics.time_s, self.samples.execution
        intervals = self.samples.add_sample(metrics, parallelism)
        if execution != self.samples.execution:
            for skew in self.skew.values():
                skew.record_reassignment(time_s)
        self._update_sources(time_s, intervals, parallelism)
        self._update_operators(intervals, parallelism)
        if self.environment.has_partial_edges and len(intervals) == len(self.operators):
            for name, _, operator, upstreams in self._topology:
                if upstreams:
                    offered_count = sum(intervals[upstream].records_out for upstream in upstreams)
                    operator.add_edge_counts(intervals[name], offered_count, self.timing.max_window_s)
        bottleneck = self._find_bottleneck(intervals, parallelism)
        for name, count in parallelism.items():
            if interval := intervals.get(name):
                throughput = Capacity(count, interval.records_in / interval.duration_s)
                self.limits[name].add_throughput(
                    time_s, interval.duration_s, throughput, name == bottleneck, self.timing
                )
                busy_fraction = sum([operator.busy_fraction for operator in self.members[name]])
                self._update_scaling(time_s, name, count, busy_fraction)
                if count > 1 or busy_fraction > SATURATED_BUSY_FRACTION:
                    self._update_skew(name, count, busy_fraction, intervals)
        return intervals

    def has_usable_metrics(self, now_s: float) -> bool:
        """Return whether the metrics are complete and recent, and every rate and cost has been measured once."""
        if not self._is_measured:
            self._is_measured = all(operator.parallelism for operator in self.operators.values()) and all(
                source.forecast.sample_count for source in self.sources.values()
            )
        return self._is_measured and self.samples.find_defect(now_s) is None

    def is_group_ready(self, group: str, parallelism: int) -> bool:
        """Return whether a rescale may rely on the group's costs. It does not wait for the end of a window."""
        if self.is_lagging and self.limits[group].previous:
            return False
        return all(
            name in self.learned.burst_work_s or self.operators[name].is_measured_at(parallelism)
            for name in self.graph.groups[group].operators
        )

    def predict_busy_slots(self, group: str, load: float, parallelism: int) -> float:
        """Return the busy seconds per second that a load of compute_loads takes at parallelism."""
        members = self.members[group]
        if exponent := self.scaling[group].cost_exponent:
            load *= (parallelism / (members[0].parallelism or parallelism)) ** exponent
        for operator in members:
            load += operator.fixed_load * parallelism
        return load

    def is_awaiting_window(self, group: str) -> bool:
        """Return whether a window affects the group and no whole window has been measured yet."""
        cycles, measured = self._cycles.open_cycles, self.learned.burst_work_s
        return bool(cycles) and any(
            name in cycles and name not in measured for name in self.graph.groups[group].operators
        )

    def get_arrival_rates(self) -> SourceRates:
        return {name: source.forecast.rate for name, source in self.sources.items()}

    def compute_loads(self, rates: SourceRates, demands: dict[str, float] | None = None) -> GroupLoads:
        """Carry rates through the graph. demands, if given, receives each operator's input rate."""
        loads = dict.fromkeys(self.members, 0.0)
        outputs: dict[str, float] = {}
        for name, group, operator, upstreams in self._topology:
            demand = 0.0 if upstreams else rates[name]
            for upstream in upstreams:
                demand += outputs[upstream]
            demand *= operator.received_count / operator.offered_count
            outputs[name] = operator.predict_output_rate(demand)
            loads[group] += demand * operator.cost_s
            if demands is not None:
                demands[name] = demand
        return loads

    def get_state_bytes(self, group: str) -> int:
        latest = self.samples.latest
        return sum([latest[name].state_bytes for name in self.graph.groups[group].operators if name in latest])

    def get_busiest_fraction(self, group: str) -> float:
        latest = self.samples.latest
        busiest = sum(latest[name].max_busy_fraction for name in self.graph.groups[group].operators if name in latest)
        return min(busiest, 1.0)

    def _update_sources(self, time_s: float, intervals: dict[str, Interval], parallelism: Parallelism) -> None:
        self.is_lagging = False
        for name, source in self.sources.items():
            if interval := intervals.get(name):
                # The first epoch of a generation counts arrivals from before the generation started.
                if not interval.starts_generation or interval.duration_s > 2 * MIN_MEASURED_S:
                    rate = max(interval.records_arrived, 0) / interval.duration_s
                    source.forecast.add_sample(time_s, rate, interval.duration_s, self.get_lead_s(), self.timing)
                source.update_backlog(self.samples.latest[name], interval, self.tolerated_lag_s)
                if source.lag_s > self.tolerated_lag_s or source.fetch_wait_s or source.slow_fetch_count:
                    self._add_fetch_wait(time_s, name, intervals, parallelism)
            self.is_lagging = self.is_lagging or source.lag_s > self.tolerated_lag_s

    def _add_fetch_wait(
        self, time_s: float, name: str, intervals: dict[str, Interval], parallelism: Parallelism
    ) -> None:
        """Count the time that the source waits for fetches as busy time in its interval."""
        source, interval, group = self.sources[name], intervals[name], self.graph.group_names[name]
        is_starved = source.lag_s > self.tolerated_lag_s and all(
            max(self.get_busiest_fraction(other), self._get_busy_slots(other, intervals) / subtask_count)
            < SATURATED_BUSY_FRACTION
            for other, subtask_count in parallelism.items()
        )
        busy_fraction = self._get_busy_slots(group, intervals) / parallelism[group]
        source.update_fetch_wait(time_s, interval, parallelism[group], busy_fraction, is_starved, self.timing.memory_s)
        interval.busy_s += source.fetch_wait_s * interval.records_in

    def _get_busy_slots(self, group: str, intervals: dict[str, Interval]) -> float:
        names = self.graph.groups[group].operators
        return sum(intervals[name].busy_s / intervals[name].duration_s for name in names if name in intervals)

    def _update_operators(self, intervals: dict[str, Interval], parallelism: Parallelism) -> None:
        cycles = self._cycles.add_intervals(intervals)
        open_cycles, burst_work_s = self._cycles.open_cycles, self.learned.burst_work_s
        smoothing_s = self.timing.cost_smoothing_s
        for name, group, operator, _ in self._topology:
            if name not in open_cycles:
                if name in intervals:
                    operator.add_interval(intervals[name], parallelism[group], smoothing_s, self.is_lagging)
            elif name in cycles:
                if name not in burst_work_s:
                    operator.measured_s = 0.0
                # A cycle can miss a burst that coincides with a rescale.
                burst_work_s[name] = max(
                    self._cycles.measure_burst_s(name, cycles[name]), BURST_DECAY * burst_work_s.get(name, 0.0)
                )
                operator.add_interval(cycles[name].total, parallelism[group], smoothing_s, self.is_lagging)
                if not self.is_lagging:
                    operator.learn_output_exponent()
            elif name not in burst_work_s and name in intervals:
                # Until a whole window has been measured, the mean so far is the best estimate.
                operator.measured_s = 0.0
                operator.add_interval(self._cycles.totals[name], parallelism[group], smoothing_s, is_lagging=True)

    def _find_bottleneck(self, intervals: dict[str, Interval], parallelism: Parallelism) -> str | None:
        """Return the group that has the busiest subtask, if the job cannot read all of its input."""
        is_backlogged = self.is_lagging
        for name in self.sources:
            if interval := intervals.get(name):
                elapsed_s = interval.duration_s * parallelism[self.graph.group_names[name]]
                is_backlogged |= interval.backpressured_s > elapsed_s / 2
        if not is_backlogged:
            return None
        bottleneck = max(parallelism, key=self.get_busiest_fraction)
        busiest = self.get_busiest_fraction(bottleneck)
        is_divisible = self._get_hottest_fraction(bottleneck) < HOT_KEY_SHARE * busiest
        return bottleneck if busiest >= MIN_BOTTLENECK_BUSY_FRACTION and is_divisible else None

    def _get_hottest_fraction(self, group: str) -> float:
        latest, names = self.samples.latest, self.graph.groups[group].operators
        return sum([latest[name].max_key_group_busy_fraction for name in names if name in latest])

    def _update_scaling(self, time_s: float, name: str, parallelism: int, busy_fraction: float) -> None:
        scaling, detector, members = self.scaling[name], self.limits[name], self.members[name]
        if parallelism == scaling.parallelism and detector.limit is None:
            scaling.busy_fraction = busy_fraction
            return
        if not all(operator.is_measured_at(parallelism) for operator in members):
            return
        load = sum(operator.cost_s * operator.input_rate for operator in members)
        previous_load = sum(operator.previous_cost_s * operator.input_rate for operator in members)
        is_resized = scaling.parallelism not in (0, parallelism) and load > 0 and previous_load > 0
        if is_resized:
            scaling.learn_exponent(parallelism, load / previous_load, busy_fraction)
        if load > 0 and not self.is_lagging:
            # Throughput equals demand, so only busy time can show the capacity.
            after = Capacity(parallelism, members[0].input_rate * parallelism / load)
            if is_resized and (detector.limit or busy_fraction > self.band.upper):
                before = Capacity(scaling.parallelism, members[0].input_rate * scaling.parallelism / previous_load)
                detector.compare_capacities(time_s, before, after, self.timing)
            detector.check_limit(after.rate)
        if detector.limit:
            scaling.reset_exponent()
        scaling.parallelism, scaling.busy_fraction = parallelism, busy_fraction

    def _update_skew(self, name: str, parallelism: int, busy_fraction: float, intervals: dict[str, Interval]) -> None:
        skew, duration_s = self.skew[name], intervals[name].duration_s
        busiest, hottest = self.get_busiest_fraction(name), self._get_hottest_fraction(name)
        mean = max(self._get_busy_slots(name, intervals) / parallelism, busy_fraction)
        if mean > 0:
            weight = duration_s / (duration_s + MIN_MEASURED_S)
            skew.hot_share += weight * (min(hottest / (mean * parallelism), 1.0) - skew.hot_share)
        can_rebalance = self.environment.can_rebalance
        memory_s = 4 * self.timing.reversal_window_s if can_rebalance else self.timing.memory_s
        skew.add_gauges(duration_s, mean, busiest, hottest, self.band.risk, memory_s)
        if self.limits[name].limit:
            # The subtask that waits for the external system is not overloaded by its key groups.
            skew.skewed_s, skew.residual_skew = 0.0, 1.0
        elif skew.is_skewed and (skew.rebalance_count >= MAX_FAILED_REBALANCE_COUNT or not can_rebalance):
            skew.accept_skew(mean, busiest)
