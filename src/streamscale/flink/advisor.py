"""Runs the shared policy on snapshots of one Flink job. No I/O."""

import math
from collections.abc import Mapping

from msgspec.structs import replace

from streamscale.autoscaler.autoscaler import JobAutoscaler
from streamscale.autoscaler.decision import Decision, Environment, Parallelism
from streamscale.autoscaler.settings import JobSettings, get_group_bounds
from streamscale.control.time_compression import build_timing, compress_flink_rules
from streamscale.flink.diagnostics import Diagnosis, diagnose_job
from streamscale.flink.fitting import Limits, fit_decision
from streamscale.flink.metrics import MetricsConverter
from streamscale.flink.options import FlinkOptions
from streamscale.flink.overrides import (
    describe_autoscaler_conflict,
    find_autoscaler_evidence,
    parse_overrides,
    pin_overrides,
)
from streamscale.flink.snapshot import JobSnapshot
from streamscale.flink.source_limits import SourceLimit, SourceLimitTracker
from streamscale.flink.topology import Topology
from streamscale.graph.spec import JobGraph

# Used until a restart of the job has been measured.
ASSUMED_RESTART_PAUSE_CURVE_S = 15.0
ASSUMED_RESCALE_DURATION_CURVE_S = 45.0
# Three times Flink's default metrics.fetcher.update-interval.
MAX_METRICS_AGE_S = 30.0
FLINK_MAX_BUSY_FRACTION = 0.98  # of a subtask under backlog


def build_environment(time_scale: float, interval_s: float, disk_per_slot_bytes: float = math.inf) -> Environment:
    return Environment(
        timing=build_timing(time_scale),
        max_busy_fraction=FLINK_MAX_BUSY_FRACTION,
        disk_per_node_bytes=disk_per_slot_bytes,
        rescale_duration_s=ASSUMED_RESCALE_DURATION_CURVE_S / time_scale + interval_s,
        rescale_pause_s=ASSUMED_RESTART_PAUSE_CURVE_S / time_scale,
        max_metrics_age_s=max(MAX_METRICS_AGE_S, 3 * interval_s),
        has_partial_edges=True,
        can_share_slots=False,
        can_rebalance=False,
    )


class JobAdvisor:
    def __init__(
        self,
        topology: Topology,
        settings: JobSettings,
        options: FlinkOptions,
        slots_per_taskmanager: int,
        saved_state: bytes | None,
        source_limits: dict[str, list[SourceLimit]],
    ) -> None:
        self.topology = topology
        self.user_settings = _restrict_settings(settings, topology.graph)
        self.settings = self.user_settings  # with other clients' overrides as bounds
        self.diagnosis = Diagnosis()
        self.backlog: int | None = None
        self.heap_per_slot_bytes = math.inf  # finite only if the job keeps its state on the heap
        self._last_state_bytes: dict[str, int] | None = None  # a restart can reset the checkpoint statistics
        self._has_source_intervals = False  # until then the policy does not know the backlog that a restart left
        self._converter = MetricsConverter()
        self._time_scale = options.time_scale
        self._is_apply_enabled = options.apply
        self._is_sole_autoscaler = options.is_sole_autoscaler or not options.apply
        self._disk_per_slot_bytes = options.taskmanager_disk_bytes / slots_per_taskmanager
        environment = build_environment(options.time_scale, options.interval_s, self._disk_per_slot_bytes)
        self.autoscaler = JobAutoscaler(topology.graph, self.settings, environment, saved_state)
        self._source_limits = SourceLimitTracker(source_limits, environment.timing.day_s)

    @property
    def is_advisory(self) -> bool:
        return self.settings.advisory or self.diagnosis.is_advisory or not self._is_apply_enabled

    def get_min_parallelism(self) -> Parallelism:
        return {name: bounds[0] for name, bounds in get_group_bounds(self.topology.graph, self.settings).items()}

    def exceeds_max_parallelism(self, upper_bounds: Mapping[str, int]) -> bool:
        """Return whether Flink's upper_bounds, by vertex ID, allow more than the settings do."""
        graph, bounds = self.topology.graph, get_group_bounds(self.topology.graph, self.settings)
        vertices = self.topology.vertices
        return any(upper_bounds[vertex.id] > bounds[graph.group_names[name]][1] for name, vertex in vertices.items())

    def observe_snapshot(
        self,
        snapshot: JobSnapshot,
        topology: Topology,
        settings: JobSettings,
        flink_config: Mapping[str, str],
        overrides: dict[str, int],
        now_s: float,
    ) -> None:
        evidence = find_autoscaler_evidence(flink_config, topology, has_foreign_request=bool(overrides))
        # Another autoscaler's choices do not constrain the advice.
        overrides = {} if evidence else parse_overrides(flink_config) | overrides
        self.topology, self.backlog = topology, None
        self._last_state_bytes = snapshot.state_bytes or self._last_state_bytes
        self.user_settings = _restrict_settings(settings, topology.graph)
        self.settings = pin_overrides(self.user_settings, topology, overrides)
        if snapshot.is_running:
            conflict = describe_autoscaler_conflict(flink_config, evidence, self._is_sole_autoscaler)
            self.diagnosis = diagnose_job(snapshot, topology, settings, flink_config, overrides, conflict)
        rules = compress_flink_rules(self.settings.flink_rules, self._time_scale)
        self.autoscaler.update_settings(replace(self.settings, advisory=self.is_advisory, flink_rules=rules))
        if snapshot.is_running:
            metrics = self._converter.convert_snapshot(snapshot, topology, now_s)
            self.autoscaler.observe_metrics(metrics, topology.get_parallelism())
            for name in topology.graph.sources:
                counters = self._converter.get_counters(name)
                if counters and counters.reading.subtask_count == topology.vertices[name].parallelism:
                    self._source_limits.observe_counters(name, counters, now_s)
            if any(map(self._converter.is_demand_hidden, topology.graph.sources)):
                self.diagnosis.is_demand_known = False
            sources = [metrics.operators.get(name) for name in topology.graph.sources]
            self._has_source_intervals = all(source and source.elapsed_s > 0 for source in sources)
            if self.diagnosis.has_backlog_metrics and all(sources):
                self.backlog = sum(operator.backlog for operator in metrics.operators.values())

    def make_decision(
        self, snapshot: JobSnapshot, is_rescaling: bool, manual_parallelism: Parallelism | None, now_s: float
    ) -> tuple[Decision, bool]:
        """Return the arguments decision and is_mandatory of fit_to_limits."""
        topology, current = self.topology, self.topology.get_parallelism()
        decision = self.autoscaler.make_decision(now_s, current, is_rescaling or not snapshot.is_running)
        if is_rescaling:
            return decision, False
        if not snapshot.is_running:
            reason = f"Rescales are deferred: not all subtasks run (the job is {snapshot.details.state})."
            decision = replace(decision, action="defer", deferral="incomplete_metrics", reason=reason)
            return replace(decision, is_measured=False), False
        bounds = get_group_bounds(topology.graph, self.settings)
        is_mandatory = any(not lower <= current[name] <= upper for name, (lower, upper) in bounds.items())
        if manual_parallelism or topology.has_forward_mismatch():
            largest = {
                name: max(topology.vertices[operator].parallelism for operator in group.operators)
                for name, group in topology.graph.groups.items()
            }
            requested = largest | (manual_parallelism or {})
            target = {name: min(max(requested[name], lower), upper) for name, (lower, upper) in bounds.items()}
            reason = "A manual rescale." if manual_parallelism else "Forward-linked vertices differ in parallelism."
            decision, is_mandatory = _override_decision(decision, target, reason), True
        return decision, is_mandatory

    def fit_to_limits(
        self, snapshot: JobSnapshot, free_slot_count: float, decision: Decision, is_mandatory: bool
    ) -> Decision:
        limits = self._build_limits(snapshot, free_slot_count, {} if is_mandatory else self._count_readers(decision))
        return fit_decision(decision, self.topology, limits, is_mandatory)

    def _count_readers(self, decision: Decision) -> Parallelism:
        """Return Limits.min_reader_counts. The quota, an external limit and the other policies take precedence."""
        counts: Parallelism = {}
        if self.settings.policy == "default":
            for row in self.autoscaler.explain_decision(decision):
                if row.constraint not in ("slot_quota", "external_limit"):
                    count = self._source_limits.find_min_parallelism(row, decision.headroom.max_utilization)
                    counts[row.group] = max(count, counts.get(row.group, 1))
        return counts

    def _build_limits(self, snapshot: JobSnapshot, free_slot_count: float, min_reader_counts: Parallelism) -> Limits:
        slot_count = self.topology.count_held_slots() + free_slot_count
        quota = self.settings.slot_quota or slot_count
        return Limits(
            min(slot_count, quota),
            "slot_quota" if quota < slot_count else "cluster_capacity",
            self._disk_per_slot_bytes,
            # With a disk limit, a scale-down waits for the next checkpoint's sizes.
            self._last_state_bytes if self._disk_per_slot_bytes == math.inf else snapshot.state_bytes,
            self.diagnosis.unmeasured_groups,
            self.diagnosis.is_demand_known and self._has_source_intervals,
            min_reader_counts,
            self.heap_per_slot_bytes,
        )


def _restrict_settings(settings: JobSettings, graph: JobGraph) -> JobSettings:
    """Drop bounds and schedules of vertices that graph lacks: one command line configures several jobs."""
    return replace(
        settings,
        bounds={name: bounds for name, bounds in settings.bounds.items() if name in graph.operators_by_name},
        schedules=tuple(schedule for schedule in settings.schedules if schedule.source in graph.sources),
    )


def _override_decision(decision: Decision, target: Parallelism, reason: str) -> Decision:
    groups = {
        name: replace(group, parallelism=target[name], recommended_parallelism=target[name])
        for name, group in decision.groups.items()
    }
    return replace(decision, action="rescale", reason=reason, groups=groups, deferral=None, refusal=None)
