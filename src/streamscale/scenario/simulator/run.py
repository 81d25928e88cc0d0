"""Runs a scenario in virtual time."""

import itertools
import math

import msgspec
import numpy as np

from streamscale.autoscaler.settings import DEFAULT_RESCALE_MODE, PolicyName
from streamscale.control.time_compression import build_timing
from streamscale.control.views import ClusterSettings, JobView
from streamscale.scenario.measurements import CAPACITY_INTERVAL_S, RunMeasurements
from streamscale.scenario.model import Scenario
from streamscale.scenario.settings import build_job_settings
from streamscale.scenario.simulator.clock import VirtualClock
from streamscale.scenario.simulator.controller import Controller
from streamscale.scenario.simulator.coordinator import Coordinator
from streamscale.scenario.simulator.dataflow import Dataflow
from streamscale.scenario.simulator.faults import FaultInjector
from streamscale.scenario.simulator.nodes import NodePool
from streamscale.scenario.simulator.topology import Topology
from streamscale.scenario.sizing import get_node_capacity, size_for_start

STEP_LENGTHS_S = (0.25, 0.5, 1.0, 2.0, 5.0, 10.0)
MAX_TRACE_STEP_S = 1.0  # with node_speeds; a longer step would average the slow periods out
PREFERRED_STEP_COUNT = 30_000
MAX_STEP_COUNT = 500_000
# Bounds time and memory: the run keeps a few values for each job and step.
MAX_OPERATOR_STEP_COUNT = 200_000_000
# A real controller plans about once a second. Long runs plan less often, but at least every 10 s or every step.
PREFERRED_CYCLE_COUNT = 6_000
CYCLE_INTERVAL_RANGE_S = (1.0, 10.0)


def choose_step_s(duration_s: float, operator_count: int, max_step_s: float = STEP_LENGTHS_S[-1]) -> float:
    """max_step_s is exceeded only if the run would have too many steps."""
    required_s = duration_s / min(MAX_STEP_COUNT, MAX_OPERATOR_STEP_COUNT / operator_count)
    preferred_s = min(duration_s / PREFERRED_STEP_COUNT, max_step_s)
    return next((step_s for step_s in STEP_LENGTHS_S if step_s >= max(required_s, preferred_s)), math.ceil(required_s))


class Simulation:
    """One run. Call advance_step step_count times and then get_measurements, or call run_to_end."""

    def __init__(
        self,
        scenario: Scenario,
        policy: PolicyName = "default",
        rescale_mode: str | None = None,
        **setting_overrides: object,
    ) -> None:
        """setting_overrides replace fields of every job's JobSettings."""
        self._table = table = scenario.table
        self._policy, self._rescale_mode = policy, rescale_mode or DEFAULT_RESCALE_MODE
        self._capacity = get_node_capacity(scenario)
        topology = Topology(scenario.jobs)
        max_step_s = MAX_TRACE_STEP_S if scenario.node_speeds else STEP_LENGTHS_S[-1]
        self.step_s = choose_step_s(table.duration_s, len(topology.operators), max_step_s)
        self.step_count = math.ceil(table.duration_s / self.step_s)
        cycle_interval_s = float(np.clip(table.duration_s / PREFERRED_CYCLE_COUNT, *CYCLE_INTERVAL_RANGE_S))
        self._steps_per_cycle = max(1, round(cycle_interval_s / self.step_s))
        if scenario.node_speeds and cycle_interval_s > CYCLE_INTERVAL_RANGE_S[0]:
            # Otherwise the controller would sample the same few rows in each repetition of the speeds.
            period_steps = round(scenario.node_speeds.end_times_s[-1] / self.step_s)
            counts = itertools.count(self._steps_per_cycle)
            self._steps_per_cycle = next(count for count in counts if math.gcd(count, max(period_steps, 1)) == 1)
        self._steps_per_capacity_check = max(1, round(CAPACITY_INTERVAL_S / self.step_s))
        settings = ClusterSettings(
            self._capacity,
            table.cluster.max_nodes,
            node_startup_s=table.cluster.node_startup_s / table.time_scale,
            min_billing_s=table.cluster.min_billing_s / table.time_scale,
            policy_timing=build_timing(table.time_scale),
        )
        restarts = self._rescale_mode == "restart"
        views = [
            JobView(
                job.name,
                job.graph,
                msgspec.structs.replace(build_job_settings(scenario, job, policy), **setting_overrides),
                restarts_to_rescale=restarts,
                initial_demand=size_for_start(scenario, job, policy),
            )
            for job in scenario.jobs
        ]
        self._clock = clock = VirtualClock()
        self._dataflow = dataflow = Dataflow(
            table, topology, self.step_s, self.step_count, node_speeds=scenario.node_speeds
        )
        self._nodes = nodes = NodePool(scenario, settings, clock)
        self._coordinator = coordinator = Coordinator(table, self._capacity, restarts, dataflow, nodes, clock)
        self._controller = Controller(settings, views, dataflow, coordinator, nodes, table.duration_s, table.time_scale)
        self._faults = FaultInjector(scenario, clock, dataflow, nodes, coordinator, self._controller)
        self._controller.start_jobs()
        self._initial_parallelism = {name: job.get_operator_parallelism() for name, job in coordinator.jobs.items()}
        self._step = 0
        self._freshness_s = np.zeros((self.step_count, len(views)), np.float32)
        self._source_rates, self._backlogs = np.zeros((2, self.step_count))
        self._busy_slot_s = 0.0
        self._over_capacity_count = 0

    def run_to_end(self) -> RunMeasurements:
        while self._step < self.step_count:
            self.advance_step()
        return self.get_measurements()

    def advance_step(self) -> None:
        step, dataflow = self._step, self._dataflow
        now_s = step * self.step_s
        is_measured = now_s >= self._table.warmup_s
        self._clock.advance_to(now_s)
        if step and step % self._steps_per_cycle == 0:
            self._controller.run_cycle(now_s, is_measured)
        self._faults.poll_events()
        if step % self._steps_per_capacity_check == 0:
            self._check_capacity()
        self._freshness_s[step], arrival_count, busy_s = dataflow.advance_step(step)
        self._source_rates[step] = arrival_count / self.step_s
        self._backlogs[step] = dataflow.queued[dataflow.topology.sources].sum()
        self._busy_slot_s += busy_s * is_measured
        self._step += 1

    def get_measurements(self) -> RunMeasurements:
        return RunMeasurements(
            mode="simulate",
            policy=self._policy,
            rescale_mode=self._rescale_mode,
            times_s=np.minimum(np.arange(1, self.step_count + 1) * self.step_s, self._table.duration_s),
            freshness_s=self._freshness_s,
            source_rates=self._source_rates,
            backlogs=self._backlogs,
            nodes=self._nodes.intervals,
            busy_slot_s=self._busy_slot_s,
            initial_parallelism=self._initial_parallelism,
            rescales=self._coordinator.rescales,
            deferred=dict(self._controller.deferred),
            refused=dict(self._controller.refused),
            faults=list(self._faults.measurements.values()),
            over_capacity_count=self._over_capacity_count,
            events_appended=round(self._source_rates.sum() * self.step_s),
            final_backlog=round(self._backlogs[-1]),
            target_utilizations=self._controller.get_target_utilizations(),
        )

    def _check_capacity(self) -> None:
        """Count the nodes that exceed their memory or disk. The model cannot exceed a node's slots."""
        self._dataflow.update_state_bytes()
        _, memory_bytes, disk_bytes = self._coordinator.measure_nodes()
        is_over = (memory_bytes > self._capacity.memory_bytes) | (disk_bytes > self._capacity.disk_bytes)
        self._over_capacity_count += int(is_over.sum())
