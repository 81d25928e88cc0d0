"""The models of a job's sources, operators and forward groups, and the predictions that combine them."""

import statistics

import msgspec

from experiments.rule_based_policy.external_limit import MIN_BOTTLENECK_S, LimitDetector
from experiments.rule_based_policy.group_model import ScalingModel, SkewModel
from experiments.rule_based_policy.operator_model import OperatorModel
from experiments.rule_based_policy.samples import SampleTracker
from experiments.rule_based_policy.source_model import SourceModel
from experiments.rule_based_policy.timing import build_timing
from experiments.rule_based_policy.utilization_band import build_band
from experiments.rule_based_policy.window_cycles import WindowCycles
from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.autoscaler.settings import JobSettings, get_group_bounds
from streamscale.graph.spec import JobGraph

RESCALE_COST_COUNT = 5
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
        self.cycles = WindowCycles(graph, self.timing.max_window_s)
        self.topology = [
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
        cycles, measured = self.cycles, self.learned.burst_work_s
        if not cycles.open_cycles:
            return 0.0
        names = [name for name in self.graph.groups[group].operators if name in cycles.totals]
        return sum(measured[name] if name in measured else cycles.measure_burst_s(name) for name in names)

    def get_lead_s(self) -> float:
        """Return the time from a decision to scale up until the capacity is in use."""
        return self.environment.node_startup_s + self.get_rescale_cost()[0]

    def has_usable_metrics(self, now_s: float) -> bool:
        """Return whether the metrics are complete and recent, and every rate and cost has been measured once."""
        if not self._is_measured:
            self._is_measured = all(operator.parallelism for operator in self.operators.values()) and all(
                source.forecast.sample_count for source in self.sources.values()
            )
            # A job that was sized for traffic keeps that size for a while if its input starts later.
            has_input = any(source.forecast.recent_peak_rate for source in self.sources.values())
            self._is_measured &= has_input or all(
                operator.parallelism == 1 or operator.unchanged_s >= self.timing.reversal_window_s
                for operator in self.operators.values()
            )
        return self._is_measured and self.samples.find_defect(now_s) is None

    def is_group_ready(self, group: str, parallelism: int) -> bool:
        """Return whether a rescale may rely on the group's costs. It does not wait for the end of a window."""
        if self.limits[group].is_confirming_limit:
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

    def has_unexplained_shortfall(self) -> bool:
        """Return whether the job falls behind while no subtask is saturated, as when workers wait for a core."""
        return any(source.is_falling_behind() for source in self.sources.values()) and any(
            detector.bottleneck_s >= MIN_BOTTLENECK_S
            and detector.limit is None
            and self.get_busiest_fraction(name) < self.band.upper
            for name, detector in self.limits.items()
        )

    def is_awaiting_window(self, group: str) -> bool:
        """Return whether a window affects the group and no whole window has been measured yet."""
        cycles, measured = self.cycles.open_cycles, self.learned.burst_work_s
        return bool(cycles) and any(
            name in cycles and name not in measured for name in self.graph.groups[group].operators
        )

    def get_arrival_rates(self) -> SourceRates:
        return {name: source.forecast.rate for name, source in self.sources.items()}

    def compute_loads(self, rates: SourceRates, demands: dict[str, float] | None = None) -> GroupLoads:
        """Carry rates through the graph. demands, if given, receives each operator's input rate."""
        loads = dict.fromkeys(self.members, 0.0)
        outputs: dict[str, float] = {}
        for name, group, operator, upstreams in self.topology:
            demand = 0.0 if upstreams else rates[name]
            for upstream in upstreams:
                demand += outputs[upstream]
            demand *= operator.received_count / operator.offered_count
            outputs[name] = operator.predict_output_rate(demand)
            loads[group] += demand * operator.cost_s
            if demands is not None:
                demands[name] = demand
        return loads

    def get_measured_load(self, group: str) -> float:
        """Return the group's load at its measured input rates."""
        return sum([operator.cost_s * operator.input_rate for operator in self.members[group]])

    def list_latest_metrics(self, group: str) -> list[OperatorMetrics]:
        latest = self.samples.latest
        return [latest[name] for name in self.graph.groups[group].operators if name in latest]

    def get_state_bytes(self, group: str) -> int:
        return sum([sample.state_bytes for sample in self.list_latest_metrics(group)])

    def get_busiest_fraction(self, group: str) -> float:
        return min(sum([sample.max_busy_fraction for sample in self.list_latest_metrics(group)]), 1.0)
