"""Feeds the pure control loop with the cluster's state, and applies its plans."""

import asyncio
import time
from collections import Counter
from functools import partial

import structlog
from msgspec.structs import replace

from streamscale.autoscaler.decision import Decision, Headroom, Hold, OperatorExplanation
from streamscale.checkpoint.manifest import SubtaskLoad
from streamscale.cluster.api import JobStatus, TimelinePoint
from streamscale.cluster.controller.archive import FLEET_NAME, Archive
from streamscale.cluster.controller.capacity_limits import describe_pending_job
from streamscale.cluster.controller.interleaving import Interleaver
from streamscale.cluster.controller.job_changes import satisfies_bounds
from streamscale.cluster.controller.job_table import JobTable
from streamscale.cluster.controller.nodes import NodeManager
from streamscale.cluster.controller.request_outcomes import (
    list_open_requests,
    list_refusing_nodes,
    resolve_request,
    restore_unsaved_entries,
)
from streamscale.cluster.controller.tracked_job import TrackedJob
from streamscale.cluster.decision_history import create_entry, describe_decision, describe_outcome, describe_request
from streamscale.cluster.metadata.base import MAX_VALUE_BYTES
from streamscale.cluster.records import JobRecord, RescaleRequest, encode_record, get_bounds
from streamscale.cluster.time_slices import iterate_in_time_slices
from streamscale.control.actions import CyclePlan, PlacementAction
from streamscale.control.cycle import isolate_errors
from streamscale.control.loop import ControlLoop
from streamscale.errors import InvalidInputError
from streamscale.graph.assignment import get_node_ids, get_parallelism
from streamscale.scheduler.demand import WeightedPlacement, compute_peak_worker_load, get_total_slots
from streamscale.scheduler.ledger import SLOW_NODE_SPEED
from streamscale.storage.base import ObjectStore
from streamscale.team_names import get_team_name

# No job is started beyond this many unwritten requests, so that a rescale never waits behind thousands of starts.
MAX_PENDING_WRITES = 500

logger = structlog.get_logger()


class AutoscalingDriver:
    """Writes run as tasks, so one job's request delays no other job."""

    def __init__(
        self, table: JobTable, nodes: NodeManager, archive: Archive, store: ObjectStore, tasks: asyncio.TaskGroup
    ) -> None:
        self.loop = ControlLoop(nodes.get_cluster_settings())
        self.outcome_counts = Counter[str]()  # of the rescales that ended during this term
        self.error_count = 0
        self._table = table
        self._nodes = nodes
        self._archive = archive
        self._store = store
        self._tasks = tasks
        self._interleaver = Interleaver(self._evaluate_named_job, self._must_defer_evaluation, tasks)
        self._pending_write_count = 0
        self._logged_speeds: dict[str, float] = {}
        self._errors: dict[str, str] = {}
        self._job_node_ids: dict[str, set[str]] = {}
        self._jobs_with_new_bounds: set[str] = set()
        self._jobs_with_holds: set[str] = set()  # as of their last evaluations

    def build_status(self, job: TrackedJob, now_s: float) -> JobStatus:
        managed, error = self.loop.jobs.get(job.name), self._nodes.provisioning_error
        reserved_slots = get_total_slots(managed.demand) if managed and job.placement else 0.0
        pending_reason = describe_pending_job(self.loop, job.name, error, len(self._nodes.nodes))
        return job.build_status(reserved_slots, pending_reason, now_s)

    def get_decision(self, name: str) -> Decision | None:
        outcome = self.loop.get_outcome(name)
        return outcome.build_report() if outcome else None

    def get_node_speed(self, node_id: str) -> float:
        """Return 1 for the median node in use, and 0 for one that cannot reach the store or a peer."""
        return 0.0 if self._nodes.health.has_partial_failure(node_id) else self.loop.get_node_speed(node_id)

    def remove_job(self, name: str) -> None:
        self.loop.remove_job(name)
        self._job_node_ids.pop(name, None)
        self._jobs_with_holds.discard(name)

    def get_headroom(self, name: str) -> Headroom | None:
        return self.loop.jobs[name].autoscaler.get_headroom() if name in self.loop.jobs else None

    def explain_job(self, name: str) -> list[OperatorExplanation]:
        decision = self.get_decision(name)
        rows = self.loop.jobs[name].autoscaler.explain_decision(decision) if decision else []
        # The policy recommends no change while a rescale is in flight.
        if request := self._table.jobs[name].request:
            for row in rows:
                row.recommended_parallelism = len(request.placement.get(row.group, ())) or row.recommended_parallelism
        return rows

    def list_holds(self, name: str) -> list[Hold]:
        """Return what is held for the job's incidents, by the job itself and in the spare pool."""
        reserved = self.loop.jobs[name].autoscaler.list_holds(name) if name in self.loop.jobs else []
        return reserved + [hold for hold in self.loop.spare_status.holds if hold.job == name]

    def list_jobs_with_holds(self) -> list[str]:
        names = self._jobs_with_holds.union(hold.job for hold in self.loop.spare_status.holds)
        return sorted(name for name in names if name in self.loop.jobs)

    def export_learned_state(self, name: str) -> None:
        """Copy what the control loop has learned about the job to its archive record."""
        managed = self.loop.jobs.get(name)
        if managed and managed.view.placement:
            with isolate_errors(name, self._errors):
                record = self._archive.records[name]
                record.demand, record.policy_state = managed.demand, managed.autoscaler.export_state()

    def request_evaluation(self, job: TrackedJob) -> None:
        """Call evaluate_job now or, during a cycle, as soon as that allows."""
        self._interleaver.request_evaluation(job.name)

    def evaluate_job(self, job: TrackedJob, now_s: float) -> None:
        job.evaluated_at_s = now_s
        with isolate_errors(job.name, self._errors):
            if not self._is_view_current(job, now_s):
                self._update_view(job, now_s)
            if job.summary and job.summary.failed_nodes:
                self._nodes.health.record_partial_failures(job.summary.failed_nodes, now_s)
            if job.summary and job.summary.flapping_nodes:
                self._nodes.health.record_flapping_nodes(job.summary.flapping_nodes, now_s)
            metrics = job.consume_metrics()
            if not job.awaits_first_metrics(now_s):
                self.loop.evaluate_job(job.name, metrics, now_s)
            outcome = self.loop.get_outcome(job.name) if job.placement else None
            load_slots = sum([group.load_slots for group in outcome.decision.groups.values()]) if outcome else None
            status, managed = self.build_status(job, now_s), self.loop.jobs.get(job.name)
            has_holds = managed and managed.autoscaler.list_holds(job.name)
            (self._jobs_with_holds.add if has_holds else self._jobs_with_holds.discard)(job.name)
            if managed and job.summary and status.is_over_target:
                freshness_s = (job.summary.freshness_s or 0.0) - job.summary.hold_delay_s
                managed.autoscaler.observe_freshness(job.summary_time_s, freshness_s)
            point = TimelinePoint.from_status(now_s, status, job.parallelism, load_slots)
            self._archive.records[job.name].timeline.add_point(point)

    def resolve_ended_requests(self, job: TrackedJob) -> None:
        """Find the outcome of each request in the job's history that has none and is not in flight."""
        for entry in list_open_requests(self._archive, job.name):
            if not job.request or job.request.rescale_id != entry.entry_id:
                self._tasks.create_task(resolve_request(self._archive, self._store, job.record, entry))

    def has_pending_changes(self) -> bool:
        return bool(self._table.changed_names) or self.loop.has_pending_resizes

    async def run_cycle(self) -> float:
        """Plan and apply one cycle, and return the CPU time of its planning. Meanwhile, use request_evaluation."""
        async for name in iterate_in_time_slices(list(self._table.changed_names)):
            with isolate_errors(name, self._errors):
                self._update_view(self._table.jobs[name], time.time())
        for name in sorted(self._jobs_with_new_bounds):
            with isolate_errors(name, self._errors):
                self._request_new_bounds(name, time.time())
        now_s, used_node_ids = time.time(), set[str]().union(*self._job_node_ids.values())
        self._nodes.reconcile_nodes(used_node_ids, now_s)
        self.loop.settings = self._nodes.get_cluster_settings()
        max_start_count = MAX_PENDING_WRITES - self._pending_write_count
        plan_cycle = partial(self.loop.plan_cycle, self._nodes.get_views(), now_s, max_start_count)
        async with self._interleaver.run_cycle(plan_cycle) as plan:
            await self._apply_plan(plan, used_node_ids, now_s)
        return self._interleaver.planning_cpu_s

    async def _apply_plan(self, plan: CyclePlan, used_node_ids: set[str], now_s: float) -> None:
        async for name, outcome in iterate_in_time_slices(plan.decisions):
            with isolate_errors(name, self._errors):
                self._record_decision(self._table.jobs[name], outcome.build_report())
        async for action in iterate_in_time_slices((*plan.rescales, *plan.starts)):
            with isolate_errors(action.job, self._errors):
                self._request_placement(self._table.jobs[action.job], action)
        for name in plan.withdrawn_jobs:
            self._withdraw_request(self._table.jobs[name])
        async for name, favored_name in iterate_in_time_slices(plan.preempted_jobs.items()):
            self._preempt_job(self._table.jobs[name], self._table.jobs[favored_name])
        self._log_speed_changes()
        slow_node_ids = [key for key in plan.released_node_ids if self.loop.get_node_speed(key) < SLOW_NODE_SPEED]
        self._nodes.health.record_unhealthy_nodes(slow_node_ids, now_s)
        self._nodes.release_nodes(set(plan.released_node_ids) - used_node_ids)
        self._nodes.request_nodes(plan.node_request_count, used_node_ids, now_s)
        for name, traceback in (plan.errors | self._errors).items():
            self.error_count += 1
            logger.error("job evaluation failed", job=name, traceback=traceback)
        self._errors.clear()

    def _evaluate_named_job(self, name: str) -> None:
        if job := self._table.jobs.get(name):
            self.evaluate_job(job, time.time())

    def _must_defer_evaluation(self, name: str) -> bool:
        """No view may change during a cycle."""
        job = self._table.jobs.get(name)
        return not job or name in self.loop.planned_jobs or not self._is_view_current(job, time.time())

    def _is_view_current(self, job: TrackedJob, now_s: float) -> bool:
        """Return True only for a measured job that has been running unchanged."""
        managed = self.loop.jobs.get(job.name)
        if not (managed and managed.is_measured and managed.view.is_running and not managed.view.pending_placement):
            return False
        if job.summary and job.summary.last_rescale not in (None, job.recorded_rescale):
            return False
        return job.name not in self._table.changed_names and job.get_cached_status(now_s) is not None

    def _update_view(self, job: TrackedJob, now_s: float) -> None:
        self._table.changed_names.discard(job.name)
        if job.summary is None:
            return
        self._record_outcome(job, now_s)
        self._nodes.suspect_nodes(job.consume_failed_node_ids(), now_s)
        self._job_node_ids[job.name] = job.get_node_ids() if job.is_active else set()
        managed = self.loop.jobs.get(job.name)
        # Without a placement, or with another graph, the loop starts again from the archived state.
        if managed and (managed.view.graph != job.graph or job.summary.lost_nodes or not job.placement):
            self.export_learned_state(job.name)
        if not job.is_active:
            self.loop.remove_job(job.name)
            return
        view = job.build_view(job.summary, self._archive.records[job.name].demand, now_s)
        requested_shares = job.request.shares if job.request else {}
        if view.placement is job.summary.placement:
            view = replace(view, shares=job.summary.shares, pending_shares=requested_shares)
        elif view.placement:
            view = replace(view, shares=requested_shares)
        if job.changed_bounds:
            self._jobs_with_new_bounds.add(job.name)
        self.loop.update_job(view, now_s, self._archive.records[job.name].policy_state)

    def _request_new_bounds(self, name: str, now_s: float) -> None:
        """Bounds that the job satisfies take effect through a rescale that moves nothing, which no node can refuse."""
        job, managed = self._table.jobs.get(name), self.loop.jobs.get(name)
        if not (job and managed and job.changed_bounds):
            self._jobs_with_new_bounds.discard(name)
        elif (
            managed.can_rescale(now_s)
            and satisfies_bounds(job.graph, managed.parallelism)
            and not job.record.manual_parallelism
        ):
            current, generation, demand = managed.current, managed.view.generation, managed.demand
            loads = {group: each.subtask_slots * managed.target_utilization for group, each in demand.items()}
            action = PlacementAction(
                name, "manual", "New bounds take effect.", generation, current.placement, demand, loads
            )
            self._request_placement(job, replace(action, shares=current.shares))
            self._update_view(job, now_s)

    def _record_outcome(self, job: TrackedJob, now_s: float) -> None:
        rescale = job.summary.last_rescale if job.summary else None
        if rescale and rescale != job.recorded_rescale:
            job.recorded_rescale = rescale
            previous = self._archive.get_entry(job.name, rescale.rescale_id)
            self._archive.add_entry(job.name, entry := describe_outcome(rescale, previous))
            if previous is None and rescale.request_number > 1:
                self._tasks.create_task(restore_unsaved_entries(self._archive, self._store, job.record, entry.time_s))
            if job.request and job.request.rescale_id == rescale.rescale_id:
                self.loop.record_refusal(job.name, list_refusing_nodes(rescale), now_s)
            if rescale.old_parallelism and (previous is None or previous.duration_s is None):
                self.outcome_counts[entry.outcome] += 1
                if entry.outcome == "committed" and job.name in self.loop.jobs:
                    self.loop.jobs[job.name].record_rescale(entry.duration_s or 0.0, rescale.pause_s)
        if job.clear_ended_request(now_s):
            self.resolve_ended_requests(job)

    def _record_decision(self, job: TrackedJob, decision: Decision) -> None:
        fleet = self._archive.records[FLEET_NAME]
        for counts, reason in ((fleet.deferred, decision.deferral), (fleet.refused, decision.refusal)):
            if reason:
                counts[reason] = counts.get(reason, 0) + 1
                self._archive.unsaved_names.add(FLEET_NAME)
        if decision.action == "rescale":  # recorded with its request
            return
        entry = describe_decision(decision, job.parallelism, self.explain_job(job.name))
        self._archive.add_entry(job.name, entry)

    def _request_placement(self, job: TrackedJob, action: PlacementAction) -> None:
        is_outdated = job.name in self._table.changed_names
        self._table.changed_names.add(job.name)
        is_stopping = job.record.is_preempted and job.placement
        if is_outdated or job.request or job.record.desired_state != "running" or is_stopping:
            return
        now_s, record, parallelism = time.time(), job.record, get_parallelism(action.placement)
        reason = action.reason
        if job.summary and job.summary.lost_nodes:
            reason = f"Subtasks were lost with {', '.join(job.summary.lost_nodes)}."
        elif record.is_preempted:
            reason = "There is room for the job again."
        entry = describe_request(now_s, reason, job.parallelism, parallelism, self.explain_job(job.name))
        loads = {
            name: SubtaskLoad(action.subtask_loads[name], group.subtask_bytes, group.worker_memory_bytes)
            for name, group in action.demand.items()
        }
        request = RescaleRequest(
            rescale_id=entry.entry_id,
            expected_generation=action.generation,
            bounds=get_bounds(record.graph),
            placement=action.placement,
            loads=loads,
            shares=action.shares,
            node_speeds=action.node_speeds,
            mode=record.rescale_mode,
            reason=reason,
            requested_at_s=now_s,
            request_number=job.last_request_number + 1,
            new_bounds=job.changed_bounds if satisfies_bounds(job.graph, parallelism) else {},
            is_required=action.is_required,
            may_restart=self.loop.jobs[job.name].view.is_failing,
            is_relief=action.cause in ("overload", "drain") and not action.is_drain,
            is_drain=action.is_drain,
        )
        manual_parallelism = None if action.cause == "manual" else record.manual_parallelism
        record = replace(record, rescale=request, manual_parallelism=manual_parallelism, is_preempted=False)
        if (size_bytes := len(encode_record(record))) > MAX_VALUE_BYTES:
            raise InvalidInputError(
                f"the job record with a rescale request has {size_bytes} bytes; the limit is {MAX_VALUE_BYTES}"
            )
        job.set_request(request)
        self._archive.add_entry(job.name, entry)
        self._start_write(job, record)
        if action.cause != "start":
            self._log_placement(action)

    def _log_placement(self, action: PlacementAction) -> None:
        weighted = WeightedPlacement(action.placement, action.shares)
        peak_load = compute_peak_worker_load(weighted, action.demand, action.node_speeds)
        logger.info(
            "placement requested",
            job=action.job,
            cause=action.cause,
            node_count=len(get_node_ids(action.placement)),
            reserved_slots=round(get_total_slots(action.demand), 2),
            peak_worker_slots=round(peak_load, 2),
        )

    def _withdraw_request(self, job: TrackedJob) -> None:
        request = job.record.rescale
        if request and not request.is_withdrawn and not job.is_writing_request:
            logger.info("withdrawing a rescale", job=job.name, rescale_id=request.rescale_id)
            self._start_write(job, replace(job.record, rescale=replace(request, is_withdrawn=True)))

    def _preempt_job(self, job: TrackedJob, favored: TrackedJob) -> None:
        record = job.record
        if job.placement and not (job.request or job.is_writing_request or record.is_preempted):
            # The reason does not name a job that the team may not see.
            other = favored.name if get_team_name(favored.name) == get_team_name(job.name) else "Another job"
            reason = f"{other} has the priority {favored.record.settings.priority}, and needs the capacity of this job."
            self._archive.add_entry(job.name, create_entry(time.time(), "preempt", reason))
            self._start_write(job, replace(record, is_preempted=True))

    def _log_speed_changes(self) -> None:
        previous, self._logged_speeds = (
            self._logged_speeds,
            {key: self.get_node_speed(key) for key in self._nodes.nodes},
        )
        for node_id, speed in self._logged_speeds.items():
            if speed != previous.get(node_id, 1.0):
                logger.info("node speed changed", node_id=node_id, speed=speed)

    def _start_write(self, job: TrackedJob, record: JobRecord) -> None:
        job.is_writing_request = True
        self._pending_write_count += 1
        self._tasks.create_task(self._write_request(job, job.revision, record))

    async def _write_request(self, job: TrackedJob, decided_revision: int, record: JobRecord) -> None:
        await self._table.compare_and_swap(decided_revision, record)
        job.is_writing_request = False
        self._pending_write_count -= 1
