"""The control cycle of one Flink job: observe, follow the rescale in flight, decide, act, report."""

import math
import operator
import time
from contextlib import suppress

from msgspec.structs import replace

from streamscale.autoscaler.decision import Decision, OperatorExplanation, Parallelism
from streamscale.cluster.api import ExternalJobControls
from streamscale.cluster.decision_history import create_entry, describe_decision
from streamscale.flink.advisor import JobAdvisor
from streamscale.flink.options import FlinkOptions
from streamscale.flink.overrides import parse_operator_generation
from streamscale.flink.report import JobReport, build_job_detail
from streamscale.flink.rescaler import Rescaler, get_upper_bounds, is_settled
from streamscale.flink.responses import CheckpointConfig, ClusterOverview, ConfigEntry, JobSummary
from streamscale.flink.rest import FlinkClient, FlinkRequestError
from streamscale.flink.slots import SlotLedger, count_allocated_slots, fetch_heap_per_slot_bytes
from streamscale.flink.snapshot import JobSnapshot, fetch_restart_pause_s, fetch_snapshot
from streamscale.flink.store import JobStore, name_job
from streamscale.flink.topology import Topology, build_topology, find_forward_edges

SAVE_INTERVAL_S = 60.0
# A job is stalled if Flink does not deploy it for this long. A restore may take rescale_timeout_s.
DEPLOYMENT_TIMEOUT_S = 30.0


class JobController:
    def __init__(
        self,
        client: FlinkClient,
        summary: JobSummary,
        options: FlinkOptions,
        slots: SlotLedger,
        is_name_shared: bool = False,
        is_published: bool = False,
    ) -> None:
        self._name = name_job(options.state_directory, client.url, summary, is_name_shared)
        self._client = client
        self._summary = summary
        self._options = options
        self._slots = slots
        self._settings = options.settings
        self._has_settings = not is_published  # a controller may store settings that replace those of options
        self._store = JobStore(options.state_directory, self._name, summary.job_id)
        self._rescaler = Rescaler(client, summary.job_id, self._store, options.rescale_timeout_s)
        self._advisor: JobAdvisor | None = None
        self._manual_parallelism: Parallelism | None = None
        self._measured_execution: tuple[object, object] = ((), ())
        self._config: dict[str, str] = {}
        self._config_execution: object = None
        self._has_periodic_checkpoints = False
        self._has_completed_checkpoint = False
        self._has_heap_state = False
        self._restart_pause_s = 0.0
        self._recorded_decision: object = None
        self._save_time_s = 0.0
        self._stopped_at_s: float | None = None  # since when not all subtasks run

    def apply_controls(self, controls: ExternalJobControls) -> None:
        self._settings, self._has_settings = controls.settings, True
        self._manual_parallelism = controls.manual_parallelism or self._manual_parallelism

    async def run_cycle(self) -> JobReport:
        summary = self._summary
        report = JobReport(url=self._client.url, job_id=summary.job_id, job_name=summary.name)
        snapshot = await fetch_snapshot(self._client, summary.job_id)
        now_s = time.time()
        if snapshot.plan.type == "BATCH":
            return replace(report, messages=["Not autoscaled: it is a batch job."], is_conclusive=True)
        topology = self._update_topology(snapshot)
        if topology is None:
            return replace(report, messages=[f"Waiting for the job to run; it is {snapshot.details.state}."])
        overview = await self._client.get("/overview", ClusterOverview)
        if self._advisor is None or self._advisor.topology.graph != topology.graph:
            # What was learned about one set of forward groups does not apply to another.
            state = None if self._advisor else self._store.saved.autoscaler_state
            source_limits = self._store.saved.source_limits
            self._advisor = JobAdvisor(
                topology, self._settings, self._options, overview.slots_per_taskmanager, state, source_limits
            )
        advisor, config = self._advisor, await self._load_config(snapshot)
        snapshot.has_checkpoint = self._track_checkpoints(snapshot)
        overrides = self._rescaler.track_overrides(snapshot, parse_operator_generation(config))
        advisor.observe_snapshot(snapshot, topology, self._settings, config, overrides, now_s)
        await self._measure_restart(snapshot, advisor, now_s)

        messages = advisor.diagnosis.messages
        if self._options.apply and not self._has_settings:
            messages = [*messages, "Rescales wait until the controller has sent the job's settings."]
        is_enabled = self._options.apply and self._has_settings and snapshot.requirements is not None
        is_rescaling = is_enabled and await self._follow_rescale(snapshot, advisor, now_s)
        manual_parallelism = None
        if snapshot.is_running and not is_rescaling:
            manual_parallelism, self._manual_parallelism = self._manual_parallelism, None
        is_blocked = advisor.diagnosis.is_read_only if manual_parallelism else advisor.diagnosis.is_advisory
        # The diagnosis is current only while all subtasks run.
        can_write = is_enabled and snapshot.is_running and not is_blocked
        proposal = advisor.make_decision(snapshot, is_rescaling, manual_parallelism, now_s)
        # A job without periodic checkpoints gets only advice, which cannot wait for a checkpoint's size.
        if self._has_heap_state and self._has_periodic_checkpoints and proposal[0].action in ("rescale", "recommend"):
            await self._update_heap_size(advisor)
        free_slot_count = self._slots.count_free_slots(overview) if can_write else math.inf
        decision = advisor.fit_to_limits(snapshot, free_slot_count, *proposal)
        if can_write and decision.refusal == "cluster_capacity":
            idle_slot_count = await self._count_idle_slots(overview, topology)
            # Another job may have claimed free slots during that call.
            free_slot_count = idle_slot_count + self._slots.count_free_slots(overview)
            decision = advisor.fit_to_limits(snapshot, free_slot_count, *proposal)
        is_manual_change = not (manual_parallelism or {}).items() <= topology.get_parallelism().items()
        if is_manual_change and (is_blocked or decision.action == "hold"):
            decision = replace(decision, action="refuse", reason=" ".join([decision.reason, *messages]))
        elif decision.action == "rescale" and not can_write:
            decision = replace(decision, action="recommend")
        elif decision.action == "rescale" and now_s < self._rescaler.retry_time_s and not manual_parallelism:
            reason = f"{decision.reason} The last rescale failed; it is retried later."
            decision = replace(decision, action="defer", reason=reason)
        explanation = advisor.autoscaler.explain_decision(decision)
        await self._execute_decision(snapshot, advisor, decision, explanation)
        if can_write and not advisor.is_advisory and not self._rescaler.pending and is_settled(snapshot):
            await self._raise_lower_bounds(snapshot, advisor, now_s)
        elif can_write and not advisor.is_advisory and not self._rescaler.pending and decision.action != "rescale":
            await self._limit_upper_bounds(snapshot, advisor, now_s)
        if now_s >= self._save_time_s:
            self._save_time_s = now_s + SAVE_INTERVAL_S
            self._store.saved.autoscaler_state = advisor.autoscaler.export_state()
            self._store.write_state()

        state_name, state_reason = self._track_state(snapshot, is_rescaling, now_s)
        recommended = decision.get_recommended_parallelism()
        return replace(
            report,
            detail=build_job_detail(self._name, state_name, state_reason, advisor, decision, explanation, messages),
            is_conclusive=decision.is_measured and snapshot.is_running,
            slot_count=topology.count_held_slots(),
            recommended_slot_count=topology.count_slots(recommended),
            slot_sharing_groups=topology.get_slot_sharing_groups(),
            vertex_ids={name: vertex.id for name, vertex in topology.vertices.items()},
            partition_counts={
                name: sample.partition_count
                for name in topology.graph.sources
                if (sample := snapshot.samples.get(topology.vertices[name].id))
            },
            restart_pause_s=self._restart_pause_s or None,
            messages=messages,
            history=self._store.take_new_entries(),
        )

    def _track_state(self, snapshot: JobSnapshot, is_rescaling: bool, now_s: float) -> tuple[str, str]:
        """Return the state and the reason of the job's JobStatus."""
        self._stopped_at_s = None if snapshot.is_running else self._stopped_at_s or now_s
        outage_s = now_s - (self._stopped_at_s or now_s)
        if outage_s > (self._options.rescale_timeout_s if snapshot.has_graph else DEPLOYMENT_TIMEOUT_S):
            return "stalled", f"Subtasks have been missing for {outage_s:.0f} s; the job is {snapshot.details.state}."
        return "rescaling" if is_rescaling else "running" if snapshot.is_running else "starting", ""

    async def _count_idle_slots(self, overview: ClusterOverview, topology: Topology) -> int:
        """Count the slots that are allocated to the job, and so not free, but run none of its subtasks."""
        held_count = topology.count_held_slots()
        if overview.slot_count - overview.free_slot_count > held_count:
            with suppress(FlinkRequestError):  # The job can still take the free slots.
                return max(0, await count_allocated_slots(self._client, self._summary.job_id) - held_count)
        return 0

    async def _update_heap_size(self, advisor: JobAdvisor) -> None:
        try:
            advisor.heap_per_slot_bytes = await fetch_heap_per_slot_bytes(self._client)
        except FlinkRequestError as error:
            if not error.is_rejection:  # A proxy that denies `/taskmanagers` must not prevent every rescale.
                raise

    async def _load_config(self, snapshot: JobSnapshot) -> dict[str, str]:
        """Read the configuration once for each execution: an upgrade can keep the job's ID."""
        if snapshot.execution_key != self._config_execution:
            entries = await self._client.get_optional("/jobmanager/config", list[ConfigEntry])
            self._config = {entry.key: entry.value for entry in entries or ()}
            path = f"/jobs/{self._summary.job_id}/checkpoints/config"
            checkpoint_config = await self._client.get_optional(path, CheckpointConfig)
            self._has_periodic_checkpoints = checkpoint_config is not None and checkpoint_config.is_periodic
            self._has_heap_state = checkpoint_config is not None and checkpoint_config.has_heap_state
            # Flink can serve a cached placeholder graph, which has no checkpoint configuration.
            self._config_execution = snapshot.execution_key if checkpoint_config else None
        return self._config

    def _track_checkpoints(self, snapshot: JobSnapshot) -> bool:
        """Return JobSnapshot.has_checkpoint. A restart can reset the statistics, and a restore can be a savepoint's."""
        latest = snapshot.checkpoints.latest
        self._has_completed_checkpoint |= latest.completed is not None
        is_restorable = bool(latest.completed or latest.restored)
        return self._has_periodic_checkpoints and self._has_completed_checkpoint and is_restorable

    def _update_topology(self, snapshot: JobSnapshot) -> Topology | None:
        """Return the topology that the job was last deployed with."""
        if not snapshot.has_graph:
            return self._advisor.topology if self._advisor else None
        forward_edges = self._store.saved.forward_edges
        forward_edges.update(find_forward_edges(snapshot.plan))
        return build_topology(snapshot.details.vertices, snapshot.plan, forward_edges)

    async def _measure_restart(self, snapshot: JobSnapshot, advisor: JobAdvisor, now_s: float) -> None:
        """Measure each restart once, whether a rescale or a failure caused it, also one before this process began."""
        # While one part of the key is unchanged, Flink may serve it from its cache.
        if not snapshot.is_running or any(map(operator.eq, snapshot.execution_key, self._measured_execution)):
            return
        pending = self._rescaler.pending if self._options.apply else None
        pause_s = await fetch_restart_pause_s(self._client, self._summary.job_id, snapshot, pending is not None)
        self._restart_pause_s, self._measured_execution = pause_s, snapshot.execution_key
        if pause_s:
            duration_s = min(now_s - pending.entry.time_s, self._options.rescale_timeout_s) if pending else 0.0
            advisor.autoscaler.record_rescale(max(duration_s, pause_s + self._options.interval_s), pause_s)

    async def _follow_rescale(self, snapshot: JobSnapshot, advisor: JobAdvisor, now_s: float) -> bool:
        """Return whether a rescale is in flight."""
        rescaler, topology = self._rescaler, advisor.topology
        pause_s = self._restart_pause_s if snapshot.execution_key == self._measured_execution else None
        await rescaler.follow_rescale(snapshot, topology, advisor.get_min_parallelism(), pause_s, now_s)
        if snapshot.has_graph and not (advisor.is_advisory or advisor.settings.paused):
            rescaler.adopt_rescale(snapshot, topology, now_s)
        if rescaler.pending is None:
            self._slots.claims.pop(self._summary.job_id, None)
        return rescaler.pending is not None

    async def _execute_decision(
        self, snapshot: JobSnapshot, advisor: JobAdvisor, decision: Decision, explanation: list[OperatorExplanation]
    ) -> None:
        topology, current = advisor.topology, advisor.topology.get_parallelism()
        entry = describe_decision(decision, current, explanation)
        summary = (entry.action, entry.outcome_reason, entry.changes)
        if decision.action == "rescale":
            target = decision.get_parallelism()
            added_slot_count = topology.count_slots(target) - topology.count_held_slots()
            self._slots.claims[self._summary.job_id] = max(0, added_slot_count)
            requirements = topology.build_requirements(target, advisor.get_min_parallelism())
            await self._rescaler.request_rescale(snapshot, current, requirements, entry)
        elif decision.action != "hold" and summary != self._recorded_decision:
            self._store.append_history(entry)
        self._recorded_decision = summary

    async def _raise_lower_bounds(self, snapshot: JobSnapshot, advisor: JobAdvisor, now_s: float) -> None:
        """A job starts with lower bounds of 1, which let a lost TaskManager break a forward edge."""
        if not snapshot.has_backlog_metric:  # The first records can still show that the job gets advice only.
            return
        actual = snapshot.requirements or {}
        expected = advisor.topology.build_requirements(
            advisor.topology.get_parallelism(), advisor.get_min_parallelism()
        )
        is_too_low = any(actual[key].parallelism.lower_bound < expected[key].parallelism.lower_bound for key in actual)
        is_restart_free = not advisor.topology.has_forward_mismatch()
        if is_too_low and is_restart_free and await self._rescaler.replace_requirements(snapshot, expected):
            reason = "Raised Flink's lower bounds, so that a slot shortage cannot break a forward edge or a bound."
            self._store.append_history(create_entry(now_s, "configure", reason))

    async def _limit_upper_bounds(self, snapshot: JobSnapshot, advisor: JobAdvisor, now_s: float) -> None:
        """Flink takes a job that is short of slots to its upper bounds as soon as slots appear."""
        topology = advisor.topology
        expected = topology.build_requirements(topology.get_parallelism(), advisor.get_min_parallelism())
        if (
            not topology.has_forward_mismatch()
            and advisor.exceeds_max_parallelism(get_upper_bounds(snapshot.requirements))
            and not advisor.exceeds_max_parallelism(get_upper_bounds(expected))
            and not self._store.saved.overrides
            and await self._rescaler.replace_requirements(snapshot, expected)
        ):
            reason = "Lowered Flink's upper bounds, so that new slots cannot take the job beyond its bounds."
            self._store.append_history(create_entry(now_s, "configure", reason))
