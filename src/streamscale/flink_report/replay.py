"""Runs the Flink backend's decisions against the simulator's dataflow, with Flink's slots and restarts."""

import math

import msgspec
import numpy as np

from streamscale.autoscaler.autoscaler import JobAutoscaler
from streamscale.autoscaler.decision import Parallelism
from streamscale.autoscaler.settings import PolicyName
from streamscale.flink.advisor import FLINK_MAX_BUSY_FRACTION, build_environment
from streamscale.flink.fitting import Limits, fit_decision
from streamscale.flink.responses import Vertex
from streamscale.flink.topology import Topology as FlinkTopology
from streamscale.graph.assignment import Slot
from streamscale.graph.balancing import build_assignment
from streamscale.scenario.model import Scenario
from streamscale.scenario.settings import build_job_settings
from streamscale.scenario.simulator.dataflow import Dataflow
from streamscale.scenario.simulator.metrics import MetricsCollector
from streamscale.scenario.simulator.topology import Topology
from streamscale.scenario.sizing import size_for_start

TIMELINE_LENGTH = 200


class JobPrediction(msgspec.Struct, kw_only=True):
    job: str
    slot_count: int  # today's allocation
    mean_slot_count: float
    peak_slot_count: int  # from the first change on, since the replay starts with today's allocation
    saved_slot_count: float
    saving: float
    over_target_s_per_day: float
    within_target: float
    rescales_per_day: float
    restart_pause_s: float
    is_restart_pause_assumed: bool
    duration_s: float
    timeline: list[dict[str, float]]
    freshness_target_s: float
    start_time_of_day_s: float | None  # None unless a curve is replayed in real time
    exclusion_reasons: list[str] = []  # why its saving cannot be had, and is not in the fleet's total


class FlinkReplay:
    """Replays a scenario whose only job has a flink table."""

    def __init__(self, scenario: Scenario, policy: PolicyName) -> None:
        (self._job,), self._table = scenario.jobs, scenario.table
        assert self._job.table.flink
        self._flink = flink = self._job.table.flink
        self._step_count = math.ceil(self._table.duration_s / flink.interval_s)
        self._dataflow = Dataflow(
            self._table, Topology(scenario.jobs), flink.interval_s, self._step_count, FLINK_MAX_BUSY_FRACTION
        )
        self._collector = MetricsCollector(self._dataflow)
        environment = build_environment(self._table.time_scale, flink.interval_s)
        self._autoscaler = JobAutoscaler(self._job.graph, build_job_settings(scenario, self._job, policy), environment)
        self._pause_s = flink.restart_pause_s or environment.rescale_pause_s
        self._rescale_count = 0
        self._deploy_job({name: each.parallelism for name, each in size_for_start(scenario, self._job, policy).items()})

    def run_to_end(self) -> JobPrediction:
        table, step_s = self._table, self._flink.interval_s
        samples = np.zeros((self._step_count, 4))
        for step in range(self._step_count):
            freshness_s, arrival_count, _ = self._dataflow.advance_step(step)
            samples[step] = step * step_s, arrival_count / step_s, self._topology.count_held_slots(), freshness_s[0]
            if (step + 1) * step_s > self._dataflow.paused_until_s[0]:
                self._run_cycle((step + 1) * step_s)
        _, _, slot_counts, freshness_s = samples.T
        day_s, late_fraction = 86400 / table.time_scale, float((freshness_s > table.freshness_target_s).mean())
        starts_s = [
            each.curve.time_of_day_s + each.table.curve_start_s
            for each in self._job.sources.values()
            if each.table.curve
        ]
        first_change_index = (slot_counts != slot_counts[0]).argmax()
        return JobPrediction(
            job=table.name,
            slot_count=self._flink.slot_count,
            mean_slot_count=float(slot_counts.mean()),
            peak_slot_count=math.ceil(slot_counts[first_change_index:].max(initial=slot_counts.mean())),
            saved_slot_count=self._flink.slot_count - float(slot_counts.mean()),
            saving=1 - float(slot_counts.mean()) / self._flink.slot_count,
            over_target_s_per_day=late_fraction * day_s,
            within_target=1 - late_fraction,
            rescales_per_day=self._rescale_count * day_s / table.duration_s,
            restart_pause_s=self._pause_s,
            is_restart_pause_assumed=self._flink.restart_pause_s is None,
            duration_s=table.duration_s,
            freshness_target_s=table.freshness_target_s,
            start_time_of_day_s=starts_s[0] % 86400 if starts_s and table.time_scale == 1 else None,
            timeline=[
                dict(zip(("t_s", "source_rate", "slot_count", "freshness_s"), part.max(axis=0).tolist(), strict=True))
                for part in np.array_split(samples, min(TIMELINE_LENGTH, self._step_count))
            ],
        )

    def _run_cycle(self, now_s: float) -> None:
        current = self._topology.get_parallelism()
        self._collector.take_snapshot()
        metrics = self._collector.get_metrics(0, (self._rescale_count, self._rescale_count), now_s)
        self._autoscaler.observe_metrics(msgspec.structs.replace(metrics, freshness_s=0.0), current)
        decision = self._autoscaler.make_decision(now_s, current)
        decision = fit_decision(decision, self._topology, Limits(self._table.cluster.max_nodes))
        if decision.action == "rescale":
            self._rescale_count += 1
            self._dataflow.pause_job(0, now_s + self._pause_s)
            self._deploy_job(decision.get_parallelism())

    def _deploy_job(self, parallelism: Parallelism) -> None:
        """Each subtask has a thread of its own in Flink, so it gets a simulated node of its own."""
        graph = self._job.graph
        placement = {
            name: tuple(Slot(f"{name}/{index}", 0) for index in range(count)) for name, count in parallelism.items()
        }
        assignment = build_assignment(self._rescale_count, placement, graph.key_group_count)
        node_indexes = {slot.node_id: index for index, slot in enumerate(assignment.get_slots())}
        self._dataflow.set_assignment(0, assignment, node_indexes)
        self._autoscaler.record_rescale(self._pause_s + self._flink.interval_s, self._pause_s)
        sharing_groups = {
            name: str(index) for index, names in enumerate(self._flink.slot_sharing_groups) for name in names
        }
        vertices = {}
        for spec in graph.operators:
            inherited_group = sharing_groups[spec.inputs[0].upstream] if spec.inputs else "default"
            sharing_group = sharing_groups.setdefault(spec.name, inherited_group)
            count = parallelism[graph.group_names[spec.name]]
            vertices[spec.name] = Vertex(spec.name, spec.name, count, graph.key_group_count, 0, {}, sharing_group)
        self._topology = FlinkTopology(graph, vertices)
