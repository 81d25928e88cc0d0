"""A fluid model of one job, driven by a JobAutoscaler."""

import math
import random
from dataclasses import dataclass, field

import msgspec

from streamscale.autoscaler.autoscaler import JobAutoscaler
from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.freshness_history import FreshnessHistory
from streamscale.autoscaler.metrics import JobMetrics, OperatorMetrics
from streamscale.autoscaler.risk import Risk
from streamscale.autoscaler.saved_state import SavedState
from streamscale.autoscaler.settings import DAY_S, JobSettings
from streamscale.control.time_compression import build_timing, compress_flink_rules
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec

# events and parse form one forward group.
PIPELINE = JobGraph(
    (
        OperatorSpec("events", "source"),
        OperatorSpec("parse", "map", (Edge("events", "forward"),)),
        OperatorSpec("sessions", "keyed", (Edge("parse", "hash"),)),
        OperatorSpec("store", "sink", (Edge("sessions", "hash"),)),
    ),
    4096,
)
WINDOW_PIPELINE = JobGraph(
    (*PIPELINE.operators[:2], OperatorSpec("sessions", "window", (Edge("parse", "hash"),)), PIPELINE.operators[3]), 4096
)
# At 10,000 events/s the groups of PIPELINE take 2, 7 and 2 slots.
PIPELINE_COSTS_S = {"events": 10e-6, "parse": 190e-6, "sessions": 700e-6, "store": 400e-6}
STEADY_PARALLELISM = {"events": 3, "sessions": 8, "store": 3}  # at the chosen utilization of 0.9


@dataclass
class FluidJob:
    """Tests change the fields between calls of run_for."""

    graph: JobGraph = PIPELINE
    settings: JobSettings = field(default_factory=JobSettings)
    environment: Environment = field(default_factory=lambda: Environment(build_timing(60)))
    is_new: bool = False  # a new job starts at a lower utilization
    parallelism: dict | None = None  # by default, the size of PIPELINE at the job's initial utilization
    rates: dict = field(default_factory=lambda: {"events": 10_000})  # numbers, or functions of the time
    costs_s: dict = field(default_factory=lambda: dict(PIPELINE_COSTS_S))
    selectivities: dict = field(default_factory=lambda: {"sessions": 0.5})
    cost_exponents: dict = field(default_factory=dict)
    fixed_loads: dict = field(default_factory=dict)
    core_shares: dict = field(default_factory=dict)  # by group: the busy fraction that a subtask can reach
    max_rates: dict = field(default_factory=dict)  # external limits; waiting for them is busy time
    waiting_share: float = 1.0  # the mean busy fraction of an operator that is at its max_rate
    core_wait_ratio: float = 0.0  # to the busy time; it is only reported
    fetch_rates: dict = field(default_factory=dict)  # per source subtask; waiting for them is idle time
    windows: dict = field(default_factory=dict)  # operator -> (window_s, result count)
    busiest_shares: dict = field(default_factory=dict)  # of a group's load; a reassignment removes it
    hot_key_shares: dict = field(default_factory=dict)
    gauges: dict = field(default_factory=dict)  # operator -> fields that replace those of its metrics
    partition_count: int = 1024
    noise: float = 0.0
    step_s: float = 1.0
    seed: int = 0
    is_applying: bool = True  # False leaves rescales waiting, as for nodes

    def __post_init__(self):
        rules = compress_flink_rules(self.settings.flink_rules, DAY_S / self.environment.timing.day_s)
        self.settings = msgspec.structs.replace(self.settings, flink_rules=rules)
        state = SavedState(risk=Risk(freshness=FreshnessHistory(observed_s=0 if self.is_new else DAY_S)))
        self.autoscaler = JobAutoscaler(self.graph, self.settings, self.environment, msgspec.json.encode(state))
        utilization = self.autoscaler.get_headroom().target_utilization
        self.parallelism = self.parallelism or STEADY_PARALLELISM | {"sessions": math.ceil(7 / utilization)}
        self.time_s = 0.0
        self.attempt = self.generation = 1
        self.backlogs = dict.fromkeys(self.graph.sources, 0.0)
        self.slot_limit = math.inf
        self.rescales = []  # (time_s, parallelism)
        self.rebalance_count = 0
        self.max_lag_s = 0.0
        self._random = random.Random(self.seed)
        self._pending = None
        self.reset_counters()

    def reset_counters(self):
        self._counters = {name: OperatorMetrics() for name in self.graph.operators_by_name}

    def update_settings(self, **changes):
        self.settings = msgspec.structs.replace(self.settings, **changes)
        self.autoscaler.update_settings(self.settings)

    def fail_over(self):
        self.autoscaler = JobAutoscaler(self.graph, self.settings, self.environment, self.autoscaler.export_state())

    def get_history(self, group):
        return [parallelism[group] for _, parallelism in self.rescales]

    def get_explanations(self):
        return {row.operator: row for row in self.autoscaler.explain_decision(self.decision)}

    def run_for(self, duration_s):
        for _ in range(round(duration_s / self.step_s)):
            self.time_s += self.step_s
            self._process_records()
            self.autoscaler.observe_metrics(self.build_metrics(), self.parallelism)
            is_rescaling = self._pending is not None
            self.decision = self.autoscaler.make_decision(self.time_s, self.parallelism, is_rescaling, self.slot_limit)
            if self.decision.action == "rescale" and self.is_applying:
                target = self.decision.get_parallelism()
                needs_nodes = sum(target.values()) > sum(self.parallelism.values())
                delay_s = self.environment.rescale_duration_s + needs_nodes * self.environment.node_startup_s
                self._pending = (self.time_s + delay_s, target)
            if self._pending and self.time_s >= self._pending[0]:
                self._complete_rescale()
        return self

    def build_metrics(self):
        operators = {
            name: msgspec.structs.replace(counters, **self.gauges.get(name, {}))
            for name, counters in self._counters.items()
        }
        return JobMetrics(self.time_s, self.attempt, self.generation, operators)

    def _complete_rescale(self):
        target, self._pending = self._pending[1], None
        if target == self.parallelism:
            self.rebalance_count += 1
        else:
            self.rescales.append((self.time_s, target))
        self.parallelism, self.busiest_shares = target, {}
        self.generation += 1
        self.reset_counters()
        for name in self.backlogs:
            self.backlogs[name] += self._get_rate(name) * self.environment.rescale_pause_s

    def _get_rate(self, source):
        rate = self.rates[source]
        return rate(self.time_s) if callable(rate) else rate

    def _compute_flows(self, fraction):
        """Return each operator's (records in, records out, busy seconds) if that fraction of the input is read."""
        flows = {}
        for operator in self.graph.operators:
            name = operator.name
            count = sum(flows[edge.upstream][1] for edge in operator.inputs) + fraction * self.backlogs.get(name, 0)
            output_count = count * self.selectivities.get(name, 1.0)
            if name in self.windows:
                window_s, result_count = self.windows[name]
                output_count = result_count if self.time_s % window_s < self.step_s else 0
            contention = self.parallelism[self.graph.group_names[name]] ** self.cost_exponents.get(name, 0.0)
            flows[name] = (count, output_count, count * self.costs_s[name] * contention)
        return flows

    def _get_busiest_share(self, group):
        return max(1 / self.parallelism[group], self.busiest_shares.get(group, 0), self.hot_key_shares.get(group, 0))

    def _find_processed_fraction(self):
        flows, durations_s = self._compute_flows(1.0), [self.step_s]
        bursts = self._compute_flows(0.0) if self.windows else {}
        for name, group in self.graph.groups.items():
            work_s = sum(flows[member][2] - (bursts[member][2] if bursts else 0) for member in group.operators)
            fixed_load = sum(self.fixed_loads.get(member, 0) for member in group.operators)
            durations_s.append(work_s * self._get_busiest_share(name) / (self.core_shares.get(name, 1) - fixed_load))
        durations_s += [flows[name][0] / rate for name, rate in self.max_rates.items()]
        durations_s += [flows[name][0] / rate / self.parallelism[name] for name, rate in self.fetch_rates.items()]
        return self.step_s / max(durations_s)

    def _process_records(self):
        for name in self.backlogs:
            factor = max(self._random.gauss(1, self.noise / math.sqrt(self.step_s)), 0)
            arrived = self._get_rate(name) * factor * self.step_s
            self.backlogs[name] += arrived
            self._counters[name].records_arrived += arrived
        fraction = self._find_processed_fraction()
        for name, (count, output_count, work_s) in self._compute_flows(fraction).items():
            counters, group = self._counters[name], self.graph.group_names[name]
            elapsed_s = self.parallelism[group] * self.step_s
            busiest_s = work_s * self._get_busiest_share(group)
            if count >= 0.999 * self.max_rates.get(name, math.inf) * self.step_s:
                work_s, busiest_s = max(work_s, self.waiting_share * elapsed_s), self.step_s
            counters.subtask_count = self.parallelism[group]
            counters.elapsed_s += elapsed_s
            counters.busy_s += work_s + self.fixed_loads.get(name, 0) * elapsed_s
            counters.records_in += count
            counters.records_out += output_count
            if name in self.windows:
                counters.fired_count += output_count
                counters.window_s = self.windows[name][0] * (self.graph.operators_by_name[name].kind == "window")
            counters.core_wait_s = counters.busy_s * self.core_wait_ratio
            counters.max_busy_fraction = busiest_s / self.step_s
            if name in self.hot_key_shares:
                counters.max_key_group_busy_fraction = work_s * self.hot_key_shares[name] / self.step_s
                counters.hot_key = "viewer-7"
            if name in self.backlogs:
                self.backlogs[name] -= count
                counters.backlog, counters.partition_count = round(self.backlogs[name]), self.partition_count
                counters.backpressured_s += elapsed_s * (fraction < 1 and name not in self.fetch_rates)
                self.max_lag_s = max(self.max_lag_s, self.backlogs[name] / max(self._get_rate(name), 1))


def get_daily_factor(curve_time_s):
    """Return a daily curve between 0.2 and 1 that starts at its peak."""
    return 0.6 + 0.4 * math.cos(2 * math.pi * curve_time_s / 86400)
