"""The control loop: views of jobs and nodes go in, a plan comes out. It reads no clock and does no I/O."""

import itertools
import math
from collections.abc import Callable, Collection, Sequence

import msgspec

from streamscale.autoscaler.decision import Environment, RefusalReason
from streamscale.autoscaler.metrics import JobMetrics
from streamscale.control.actions import CyclePlan, Outcome
from streamscale.control.consolidation import SurplusObserver
from streamscale.control.cycle import Cycle, isolate_errors
from streamscale.control.evictions import SlowNodeObserver, evict_jobs, reserve_replacement
from streamscale.control.grants import SlotGrants, get_priority_index
from streamscale.control.job import ManagedJob
from streamscale.control.lost_workers import LostWorkerObserver
from streamscale.control.node_speeds import NodeSpeeds
from streamscale.control.overloads import OverloadObserver
from streamscale.control.pending_moves import PendingMoves
from streamscale.control.preemption import Preemptor
from streamscale.control.provisioning import Provisioner, SpareStatus, is_request_overdue
from streamscale.control.refusals import RefusingNodes
from streamscale.control.resizing import (
    Resizer,
    defer_start,
    get_queue_position,
    has_catch_up_subtasks,
    is_only_catching_up,
    needs_resizing,
)
from streamscale.control.saturated_nodes import SaturatedNodes
from streamscale.control.shortages import Shortages
from streamscale.control.stragglers import StragglerObserver
from streamscale.control.transfers import TransferringNodes
from streamscale.control.views import ClusterSettings, JobView, NodeView
from streamscale.scheduler.demand import Footprint, get_total_slots
from streamscale.scheduler.ledger import SLOW_NODE_SPEED, Ledger

# A cycle enters the new measurements of this many jobs that need no rescale in the ledger. The others follow in turn.
MAX_REMEASURED_JOB_COUNT = 2500


class ControlLoop:
    """Call update_job and evaluate_job for the jobs that have news, then plan_cycle, and apply the plan.

    The loop assumes that each action is in flight until update_job reports the job's record again, so
    report a record only if it was read after the action's write succeeded or failed.
    """

    def __init__(self, settings: ClusterSettings) -> None:
        self.settings = settings
        # Callers may read a job's decision and use its autoscaler (explain_decision, export_state).
        self.jobs: dict[str, ManagedJob] = {}
        self._node_capacity = settings.node_capacity  # that the jobs' environments were built with
        self._max_nodes = settings.max_nodes  # of the last cycle
        self._ledger = Ledger()
        # By node ID, as of the end of the last cycle. During one, the ledger has tentative footprints.
        self._workers_per_slot: dict[str, float] = {}
        self._surplus = SurplusObserver()
        self._resizer = Resizer()
        self._pending_moves = PendingMoves()
        self._overloads = OverloadObserver(self._ledger)
        self._refusing_nodes = RefusingNodes(self._ledger)
        self._saturated_nodes = SaturatedNodes(self._ledger)
        self.node_speeds = NodeSpeeds()
        self._transfers = TransferringNodes()
        self._slow_nodes = SlowNodeObserver()
        self._stragglers = StragglerObserver()
        self._lost_workers = LostWorkerObserver()
        self._terminating_node_ids: set[str] = set()
        self.provisioner = Provisioner()
        self._plan = CyclePlan()
        self.planned_jobs: set[str] = set()  # the latest cycle depends on their decisions
        self._changed_jobs: set[str] = set()  # their footprints in the ledger are out of date
        self._remeasured_jobs: dict[str, None] = {}  # the same, if only their loads have changed; oldest first
        self._jobs_on_unknown_nodes: set[str] = set()
        self._jobs_on_suspect_nodes: set[str] = set()
        self._resizing_jobs: set[str] = set()
        self._pending_jobs: set[str] = set()
        self._moving_jobs: set[str] = set()
        self._planned_growth_slots: dict[str, float] = {}  # by job
        self._outcomes: dict[str, Outcome] = {}  # by job: that of the latest decision that did not fit
        self._recorded_outcomes: dict[str, object] = {}
        self._shortages = Shortages()
        self.grants = SlotGrants(settings)
        self._preemptor = Preemptor(self.grants)

    @property
    def has_pending_resizes(self) -> bool:
        return bool(self._resizing_jobs)

    @property
    def spare_status(self) -> SpareStatus:
        return self.provisioner.spare_status

    def get_outcome(self, name: str) -> Outcome | None:
        """Return the job's latest decision and what has become of it."""
        decision = self.jobs[name].decision if name in self.jobs else None
        if decision is None:
            return None
        outcome = self._outcomes.get(name)
        return outcome if outcome and outcome.decision is decision else Outcome.from_decision(decision)

    def get_node_speed(self, node_id: str) -> float:
        """Return the speed at which the node is planned, or that of a straggler, relative to the median node."""
        if speed := self._ledger.straggler_speeds.get(node_id):
            return math.floor(10 * speed) / 10 or 0.05  # It fluctuates, and each change is logged.
        return self._ledger.speeds.get(node_id, 1.0)

    def get_node_footprints(self, node_id: str) -> dict[str, Footprint]:
        """Return what each job reserves on the node. During a cycle this includes pending moves."""
        node = self._ledger.nodes.get(node_id)
        return node.footprints.copy() if node else {}

    def update_job(self, view: JobView, now_s: float, saved_state: bytes | None = None) -> None:
        """Add a job or replace its view. saved_state (JobAutoscaler.export_state) is read only for a new job."""
        with isolate_errors(view.name, self._plan.errors):
            job = self.jobs.get(view.name)
            if job is None or job.view.graph != view.graph:
                self.jobs[view.name] = job = self._create_job(view, saved_state)
                self._changed_jobs.add(view.name)
            elif job.update_view(view, now_s):
                self._changed_jobs.add(view.name)
            if view.placement and self.grants.record_job(job):
                self._changed_jobs.add(view.name)
            if needs_resizing(job):
                self._resizing_jobs.add(view.name)

    def record_refusal(self, name: str, node_ids: Collection[str], now_s: float) -> None:
        """Report that node_ids refused the job's move. Call it before update_job reports the end of that move."""
        if (job := self.jobs.get(name)) and self._refusing_nodes.record_refusal(job, node_ids, now_s):
            job.withdraw_move()

    def remove_job(self, name: str) -> None:
        """Forget a job whose workers have stopped."""
        self.jobs.pop(name, None)
        self._outcomes.pop(name, None)
        self._remeasured_jobs.pop(name, None)
        self._planned_growth_slots.pop(name, None)
        self._recorded_outcomes.pop(name, None)
        self._shortages.remove_job(name)
        self.grants.remove_job(name)
        self._overloads.remove_job(name)
        self._jobs_on_suspect_nodes.discard(name)
        self.provisioner.remove_job(name)
        self._ledger.set_footprints(name, {})
        for names in (self._changed_jobs, self._jobs_on_unknown_nodes, self._resizing_jobs, self._pending_jobs):
            names.discard(name)

    def evaluate_job(self, name: str, metrics: JobMetrics | None, now_s: float) -> None:
        """Run the policy of a placed job. metrics is None if no new sample has arrived."""
        job = self.jobs.get(name)
        if job is None or not job.view.placement:
            return
        with isolate_errors(name, self._plan.errors):
            if metrics is not None and metrics.generation == job.view.generation:
                metrics = self._normalize_metrics(job, metrics, now_s)
            if job.make_decision(metrics, now_s, self.settings):
                self._remeasured_jobs[name] = None
            if self.grants.record_job(job):
                job.update_environment(self._build_environment(job.view))
                job.make_decision(None, now_s, self.settings)
                self._changed_jobs.add(name)
            if job.decision:
                self.provisioner.record_decision(name, job.decision)
            self.provisioner.claims.record_evaluation(job, now_s)
            self._planned_growth_slots[name] = get_total_slots(job.get_planned_demand()) - get_total_slots(job.demand)
            if needs_resizing(job):
                self._resizing_jobs.add(name)
            if job.decision and job.decision.action != "rescale" and not job.view.manual_parallelism:
                self._resizer.end_back_off(job)
                self._record_outcome(name, Outcome.from_decision(job.decision))

    def plan_cycle(
        self,
        nodes: Sequence[NodeView],
        now_s: float,
        max_start_count: float = math.inf,
        yield_control: Callable[[], None] = lambda: None,
    ) -> CyclePlan:
        """Return what to do now. nodes lists every node that is ready or requested.

        At most max_start_count pending jobs are started or given capacity. While others remain, no node is released.
        yield_control is called between the steps of the cycle. It may call evaluate_job for jobs not in planned_jobs.
        """

        def yield_during_search(name: str) -> None:
            self.planned_jobs.add(name)
            yield_control()

        def create_cycle() -> Cycle:
            self._update_footprints(yield_control)
            return Cycle(self.settings, self._ledger, self.jobs, errors, now_s, max_start_count, yield_during_search)

        plan, errors, self.planned_jobs = self._plan, self._plan.errors, set()
        self._update_ledger(nodes, now_s)
        cycle = create_cycle()
        self._saturated_nodes.update_ledger(now_s)
        ready_slots = sum([each.capacity.slot_count for each in nodes if each.is_ready and not each.is_draining])
        if self.grants.update_capacity(self.settings, ready_slots):
            self._pending_moves.discard_moves()
        self._pending_moves.resume_moves(cycle)
        refusals = self._plan_moves(cycle)
        if cycle.underprovisioned_jobs and self._reclaim_unused_slots(cycle.underprovisioned_jobs | refusals.keys()):
            # A partial rescale or a migration would be in flight when the slots become free.
            cycle.discard_moves()
            self._pending_moves.discard_moves()
            cycle = create_cycle()
            refusals = self._plan_moves(cycle)
        billed_node_ids = {node.node_id for node in nodes if now_s >= node.requested_at_s + self.settings.min_billing_s}
        releasable_node_ids = set() if cycle.deferred_starts or cycle.has_postponed_search else billed_node_ids
        if self.grants.is_lending_slots:
            releasable_node_ids = set()
        if not self.settings.are_requests_failing:
            growth_slots = sum(self._planned_growth_slots.values()) + self.provisioner.claims.usable_slots
            self._surplus.release_nodes(cycle, releasable_node_ids, growth_slots)
        waiting_jobs = cycle.postponed_resizes | cycle.pending.keys()
        for name in self._pending_jobs | waiting_jobs:
            self.jobs[name].set_pending(name in waiting_jobs, now_s)
        self._pending_jobs = waiting_jobs
        self._pending_moves.record_moves(cycle)
        self.grants.record_cycle(cycle)
        plan.preempted_jobs = self._preemptor.select_jobs(cycle)
        self._withdraw_moves(now_s)
        self._collect_actions(cycle, refusals)
        self.provisioner.plan_nodes(cycle, releasable_node_ids, plan)
        self._workers_per_slot = {
            key: node.total.worker_count / node.capacity.slot_count for key, node in self._ledger.nodes.items()
        }
        self._plan = CyclePlan()
        return plan

    def _normalize_metrics(self, job: ManagedJob, metrics: JobMetrics, now_s: float) -> JobMetrics:
        """Update the node speeds from metrics, and return them as they would be at normal speed and equal shares."""
        self._transfers.record_rescale(job, now_s)
        self._saturated_nodes.add_metrics(metrics)
        node_ids = {work.slot.node_id for work in metrics.work}
        transferring_ids = {node_id for node_id in node_ids if self._transfers.is_transferring(node_id, now_s)}
        observations = job.work.add_sample(metrics, job.current, self._get_workers_per_slot, transferring_ids)
        self.node_speeds.add_observations(job.view.name, observations, now_s)
        max_speed = SLOW_NODE_SPEED * self.node_speeds.common_ratio
        if len(node_ids) > 1 and (straggler_ids := job.work.find_straggler_nodes(max_speed)) is not None:
            unexplained_ids = {
                key for key in straggler_ids - transferring_ids if self.get_node_speed(key) >= SLOW_NODE_SPEED
            }
            job.suspect_nodes.add_sample(unexplained_ids, (metrics.attempt, metrics.generation), now_s)
            if job.suspect_nodes.node_ids and metrics.freshness_s > job.view.settings.freshness_target_s:
                self._jobs_on_suspect_nodes.add(job.view.name)
        speeds = self.node_speeds.get_current_speeds(node_ids)
        metrics = job.work.normalize_metrics(metrics, job.current, speeds, self.node_speeds.speeds)
        variation, has_stragglers = self.node_speeds.variation, self._stragglers.add_sample(job, metrics, now_s)
        has_stragglers |= job.is_overcommitted and job.has_lost_node
        return msgspec.structs.replace(metrics, speed_variation=variation, has_stragglers=has_stragglers)

    def _get_workers_per_slot(self, node_id: str) -> float:
        return self._workers_per_slot.get(node_id, 1.0)

    def _create_job(self, view: JobView, saved_state: bytes | None) -> ManagedJob:
        """A saved state can be learned again, so one that cannot be loaded is reported and ignored."""
        environment, job_count = self._build_environment(view), len(self.jobs) + 1
        with isolate_errors(view.name, self._plan.errors):
            return ManagedJob(view, environment, saved_state, job_count)
        return ManagedJob(view, environment, None, job_count)

    def _build_environment(self, view: JobView) -> Environment:
        """State must fit the smallest disk that holds any of it, or that of the next node if the job is not placed."""
        settings, capacity = self.settings, self.settings.node_capacity
        placement, nodes = view.placement or {}, self._ledger.nodes
        groups = {view.graph.group_names[operator.name] for operator in view.graph.operators if operator.is_stateful}
        node_ids = {slot.node_id for group in groups for slot in placement.get(group, ())}
        disk_sizes = [nodes[node_id].capacity.disk_bytes for node_id in node_ids if node_id in nodes]
        environment = Environment(
            timing=settings.policy_timing,
            node_startup_s=settings.node_startup_s,
            slots_per_node=capacity.slot_count,
            disk_per_node_bytes=min(disk_sizes, default=capacity.disk_bytes),
            slot_grant=self.grants.grants.get(view.name),
        )
        if view.restarts_to_rescale:  # it pauses for the whole rescale
            return msgspec.structs.replace(environment, rescale_pause_s=environment.rescale_duration_s)
        return environment

    def _update_ledger(self, nodes: Sequence[NodeView], now_s: float) -> None:
        ledger = self._ledger
        absent_ids, quarantined_ids = set(ledger.nodes), self._stragglers.list_quarantined_nodes()
        for view in nodes:
            if is_request_overdue(view, self.settings, now_s):
                self._plan.released_node_ids.append(view.node_id)
                continue
            absent_ids.discard(view.node_id)
            if (node := ledger.nodes.get(view.node_id)) is None:
                node = ledger.add_node(view.node_id, view.capacity)
                node.requested_at_s = view.requested_at_s
                self._changed_jobs |= self._jobs_on_unknown_nodes
                if not view.is_ready:
                    self.provisioner.retain_node(view.node_id, now_s)
            node.zone, is_cordoned = view.zone, view.is_draining or view.is_terminating
            if view.node_id in quarantined_ids and not node.footprints:
                # A pool without a better agent would only return the same one.
                is_cordoned |= self.settings.can_replace_nodes
                self.provisioner.retain_node(view.node_id, now_s)
            ledger.update_node(node, view.capacity, view.is_ready, is_cordoned)
        for node_id in absent_ids:
            self._jobs_on_unknown_nodes.update(ledger.nodes[node_id].footprints)
            ledger.remove_node(node_id)
        self._refusing_nodes.update_ledger(now_s)
        self._terminating_node_ids = {view.node_id for view in nodes if view.is_terminating}
        # A straggler that a job has left says nothing about the others.
        node_ids = {key for key, node in ledger.nodes.items() if node.footprints or key not in quarantined_ids}
        self.node_speeds.update_nodes(node_ids, (key for key, node in ledger.nodes.items() if node.footprints), now_s)
        if self.settings.max_nodes > self._max_nodes:  # as when an agent joins a pool
            self._resizer.end_back_offs()
            self._overloads.end_back_offs()
        self._max_nodes = self.settings.max_nodes
        if self.settings.node_capacity != self._node_capacity:
            self._node_capacity = self.settings.node_capacity
            self._changed_jobs.update(self.jobs)
        ledger.set_stragglers(self._stragglers.update_speeds(now_s))
        ledger.fluctuating_node_ids = self.node_speeds.list_fluctuating_nodes()
        self._changed_jobs |= ledger.set_speeds(self.node_speeds.get_planning_speeds())
        remeasured = self._remeasured_jobs
        for name in (self._resizing_jobs & remeasured.keys()).union(
            itertools.islice(remeasured, MAX_REMEASURED_JOB_COUNT)
        ):
            del remeasured[name]
            self._changed_jobs.add(name)

    def _update_footprints(self, yield_control: Callable[[], None]) -> None:
        ledger, names, self._changed_jobs = self._ledger, self._changed_jobs, set()
        self._jobs_on_unknown_nodes -= names
        for name in sorted(names):
            yield_control()
            with isolate_errors(name, self._plan.errors):
                job = self.jobs[name]
                job.update_environment(self._build_environment(job.view))
                footprints = job.get_footprints(ledger.speeds)
                ledger.set_footprints(name, footprints)
                if not footprints.keys() <= ledger.nodes.keys():
                    self._jobs_on_unknown_nodes.add(name)
                self._overloads.update_load(job)
                self._lost_workers.update_job(job)

    def _plan_moves(self, cycle: Cycle) -> dict[str, RefusalReason]:
        """Give out capacity by priority: staying fresh comes before draining a backlog."""
        shortages, held_jobs = self._shortages.get_job_names(), self._stragglers.evict_nodes(cycle)
        self._resizing_jobs = {name for name in self._resizing_jobs if needs_resizing(self.jobs[name])}
        names = set(self._resizing_jobs)
        if shortages:
            names.update(name for name, job in self.jobs.items() if has_catch_up_subtasks(job))
        jobs = sorted((self.jobs[name] for name in names), key=get_queue_position)
        jobs = self.grants.admit_jobs(jobs, cycle)
        self._resizing_jobs = {job.view.name for job in jobs if needs_resizing(job)}
        self.planned_jobs.update(cycle.accepted, cycle.pending, [job.view.name for job in jobs])
        jobs = [job for job in jobs if not (self._overloads.must_shed_load(job) and job.is_scaling_down)]
        jobs = [job for job in jobs if job.view.name not in held_jobs and job.view.name not in cycle.accepted]
        refusals: dict[str, RefusalReason] = {}
        recent_shortages = self._shortages.get_job_names(for_backfill=True)

        def resize_jobs(is_catching_up: bool) -> None:
            for job in jobs:
                if (is_catching_up and not job.view.placement) or defer_start(cycle, job):
                    continue
                with isolate_errors(job.view.name, cycle.errors):
                    index = get_priority_index(job)
                    allow_catch_up = all(
                        name == job.view.name or get_priority_index(self.jobs[name]) > index
                        for name in (recent_shortages if job.autoscaler.is_backfilling() else shortages)
                    )
                    is_for_backlog = is_only_catching_up(job, self._overloads.has_overloaded_worker(job))
                    is_selected = (allow_catch_up and is_for_backlog) == is_catching_up
                    if is_selected and (refusal := self._resizer.plan_resize(cycle, job, allow_catch_up)):
                        refusals[job.view.name] = refusal

        resize_jobs(is_catching_up=False)
        cycle.begin_phase()
        for name in sorted(self._jobs_on_unknown_nodes):
            reserve_replacement(cycle, self.jobs[name])
        evict_jobs(cycle, self._terminating_node_ids)
        cycle.begin_phase()
        self._overloads.relieve_workers(cycle)
        cycle.begin_phase()
        self._overloads.relieve_nodes(cycle)
        self._slow_nodes.replace_nodes(cycle, self.node_speeds.speeds)
        self._jobs_on_suspect_nodes = {
            key for key in self._jobs_on_suspect_nodes if self.jobs[key].suspect_nodes.node_ids
        }
        self._slow_nodes.leave_suspect_nodes(cycle, self._jobs_on_suspect_nodes)
        cycle.begin_phase()
        resize_jobs(is_catching_up=True)
        self._lost_workers.replace_workers(cycle)
        self._shortages.add_cycle(cycle, jobs)
        return refusals

    def _reclaim_unused_slots(self, waiting_jobs: set[str]) -> bool:
        """Free the slots that paused and new jobs hold but do not use. Return whether there were any."""
        names = [name for name, job in self.jobs.items() if job.release_unused_slots()]
        self._changed_jobs.update(names)
        for name in waiting_jobs if names else ():
            self._resizer.end_back_off(self.jobs[name])
        if names:
            self._overloads.end_back_offs()
        return bool(names)

    def _withdraw_moves(self, now_s: float) -> None:
        for name in sorted(self._moving_jobs):
            if not (job := self.jobs.get(name)) or not job.view.pending_placement:
                self._moving_jobs.remove(name)
            elif self._overloads.must_withdraw_move(job, now_s):
                self._plan.withdrawn_jobs.append(name)
                job.withdraw_move()

    def _collect_actions(self, cycle: Cycle, refusals: dict[str, RefusalReason]) -> None:
        for name, refusal in refusals.items():
            job = self.jobs[name]
            if job.decision:
                is_refused = name not in cycle.accepted and name not in cycle.pending
                reason = "The manual rescale does not fit." if job.view.manual_parallelism else job.decision.reason
                self._outcomes[name] = Outcome(job.decision, "refuse" if is_refused else "rescale", reason, refusal)
                if is_refused:
                    self._record_outcome(name, self._outcomes[name])
        for action in cycle.build_actions():
            job = self.jobs[action.job]
            (self._plan.starts if action.cause == "start" else self._plan.rescales).append(action)
            if action.cause == "policy" and (outcome := self.get_outcome(action.job)):
                self._plan.decisions.append((action.job, outcome))
            job.begin_move(action, cycle.now_s)
            self._moving_jobs.add(action.job)
        for name in list(cycle.accepted):  # the job's view has the move now
            cycle.remove_last_move(name)

    def _record_outcome(self, name: str, outcome: Outcome) -> None:
        """Add a deferral, refusal or recommendation to the plan, unless it repeats the job's previous one."""
        if outcome.action != "recommend" and not outcome.deferral and not outcome.refusal:
            self._recorded_outcomes.pop(name, None)
            return
        recommended = outcome.decision.get_recommended_parallelism() if outcome.action == "recommend" else None
        key = (outcome.deferral, outcome.refusal, recommended)
        if self._recorded_outcomes.get(name) != key:
            self._recorded_outcomes[name] = key
            self._plan.decisions.append((name, outcome))
