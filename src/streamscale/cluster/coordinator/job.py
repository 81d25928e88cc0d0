"""One job's state machine. Events go in through the handle_ methods, and advance then emits the instructions.

JobMachine turns what workers, nodes and the job record report into the events of the table in transitions.py.
"""

import math

import msgspec

from streamscale.checkpoint.manifest import JobCommit
from streamscale.cluster.coordinator.attempt import Attempt
from streamscale.cluster.coordinator.context import JobContext, build_deployment
from streamscale.cluster.coordinator.epochs.acknowledgements import CheckpointDraft
from streamscale.cluster.coordinator.epochs.publication_drain import PublicationDrain
from streamscale.cluster.coordinator.finishing import JobFinisher
from streamscale.cluster.coordinator.recovery.planned_stop import PlannedStop
from streamscale.cluster.coordinator.recovery.retries import STABLE_ATTEMPT_S, RetryPolicy
from streamscale.cluster.coordinator.recovery.trace import RecoveryTrace
from streamscale.cluster.coordinator.rescaling.planning import AssignmentPlanner
from streamscale.cluster.coordinator.rescaling.requests import (
    WITHDRAWAL_REASON,
    clear_request,
    find_bounds_violation,
    find_request_error,
)
from streamscale.cluster.coordinator.rescaling.rescale import (
    end_orphaned_rescale,
    end_request_without_movement,
    refuse_request,
)
from streamscale.cluster.coordinator.rescaling.rescale_outcome import OutcomeReporter
from streamscale.cluster.coordinator.rescaling.reservations import RESERVATION_UPDATE_INTERVAL_S, ReservationUpdater
from streamscale.cluster.coordinator.rescaling.state_fit import is_restored_state_too_large
from streamscale.cluster.coordinator.states import (
    AttemptEnded,
    Event,
    Placing,
    Prefetching,
    RecoveryPlanned,
    RescaleFailed,
    RescalePlanned,
    Reserving,
    Running,
    State,
    Waiting,
    WithAttempt,
    WithLaunch,
    WithRescale,
)
from streamscale.cluster.coordinator.summary import build_summary
from streamscale.cluster.coordinator.transitions import TRANSITIONS, is_abortable, poll_state
from streamscale.cluster.coordinator.workers import group_by_node
from streamscale.cluster.node_protocol import WorkersSet
from streamscale.cluster.records import JobEvent, JobRecord, JobSummary
from streamscale.graph.assignment import Assignment, Slot, get_node_ids
from streamscale.graph.spec import JobGraph
from streamscale.protocol import worker as protocol

POLL_INTERVAL_S = 0.25
# A cancelled job gets this long to commit and publish what it has read.
CANCEL_TIMEOUT_S = 5.0
# Agents detect hung workers. This catches what they cannot see, such as a partition between two nodes.
PROGRESS_TIMEOUT_S = 300.0
# The first epoch of an attempt can include loading all of its state.
FIRST_EPOCH_TIMEOUT_S = 3600.0


class JobMachine:
    def __init__(self, context: JobContext, now_s: float) -> None:
        self.context = context
        self.state: State = Waiting()
        self._entered_state_at_s = now_s
        self._planner: AssignmentPlanner | None = None  # the partial result for a request that is not logged yet
        self._retries = RetryPolicy(context)
        self._cancel_deadline_s = math.inf
        self._drain: PublicationDrain | None = None  # while it is set, the state stays Waiting
        self._failed_at_s: float | None = None  # the first failure since the last attempt that committed
        self._checkpointed_at_s = context.committed.checkpoint_time_s or now_s
        self._trace: RecoveryTrace | None = None
        self._planned_stop: PlannedStop | None = None  # until the attempt has ended
        self._reservation_updater = ReservationUpdater(context, now_s)
        self._outcomes = OutcomeReporter(context)
        self._finisher = JobFinisher(context)
        end_orphaned_rescale(context, "another coordinator took over the job", now_s)

    def handle_record(self, record: JobRecord, revision: int, now_s: float) -> None:
        context = self.context
        previous, previous_graph = context.record, self._get_graph()
        context.set_record(record, revision)
        if record.desired_state != previous.desired_state:
            self._retries.reset_backoff()
            self._cancel_deadline_s = now_s + CANCEL_TIMEOUT_S
            if record.desired_state == "running":
                context.pacer.bounds.forget_failures()
                self._drain_attempt("the job was submitted again", now_s)
        if _get_attempt_settings(record) != _get_attempt_settings(previous) or self._get_graph() != previous_graph:
            self._retries.reset_backoff()
            context.pacer.bounds.forget_failures()
            context.shift_history = None
            self._drain_attempt("the job's code or configuration changed", now_s)
        if record.variables != previous.variables and isinstance(self.state, WithAttempt):
            command = protocol.SetVariables(context.attempt, record.variables)
            context.workers.broadcast_command(group_by_node(context.workers.addresses), command)
        self._outcomes.request_clearing()

    def handle_commit(self, commit: JobCommit) -> None:
        """The log has confirmed the job's next commit."""
        context = self.context
        context.confirm_commit(commit.time_s)
        if commit.deployment is not None:
            context.instructions.changed_jobs.add(context.name)
            if not commit.deployment.assignment.placement:
                context.workers.retain_workers(commit.attempt, {})
        if commit.rescale:
            self._outcomes.handle_commit(commit.rescale)
        if isinstance(self.state, WithLaunch) and is_restored_state_too_large(context):
            self._apply_event(AttemptEnded("the restored state needs more disk space", is_failure=False), commit.time_s)

    def handle_workers_set(self, node_id: str, reply: WorkersSet) -> None:
        if self._is_current_attempt(reply.attempt):
            self.context.workers.handle_reply(node_id, reply)

    def handle_worker_event(self, slot: Slot, event: protocol.WorkerEvent, now_s: float) -> None:
        if isinstance(event, protocol.Printed):
            self.context.events.add_output(slot, event.lines, now_s)
        elif isinstance(event, protocol.PeerUnreachable):
            self._handle_broken_link(slot, event.address, now_s)
        elif self._is_current_attempt(event.attempt):
            if self._drain:
                self._drain.handle_worker_event(slot, event)
            self._handle_attempt_event(slot, event, now_s)

    def handle_node_lost(self, node_id: str, reason: str, now_s: float) -> bool:
        """Return whether the job had workers on the node."""
        slots = {Slot(node_id, index) for index in self.context.workers.reservations.get(node_id, ())}
        if isinstance(self.state, WithLaunch):
            slots = {slot for slot in self.context.deployment.assignment.get_slots() if slot.node_id == node_id}
        if slots:
            self._handle_lost_workers(slots, reason, now_s)
        return bool(slots)

    def handle_suspected_nodes(self, node_ids: set[str], now_s: float) -> None:
        """The job will probably have to leave node_ids within a few seconds."""
        generation = self.context.deployment.assignment.generation
        if isinstance(self.state, WithAttempt) and self.state.attempt.assignment.generation == generation:
            self._retries.early_restore.start_preload(node_ids | self._retries.select_avoided_nodes(now_s), now_s)

    def handle_vacating_node(self, node_id: str, now_s: float) -> None:
        if node_id in self._get_node_ids():
            self.handle_suspected_nodes(self.context.nodes.vacating_ids, now_s)
        if node_id in self._get_node_ids() or node_id in self.context.workers.reservations:
            self._planned_stop = self._planned_stop or PlannedStop(f"node {node_id} is about to exit")

    def stop_for_handover(self, resume_at_s: float) -> None:
        self._planned_stop = PlannedStop("the job stopped for a handover to another coordinator", resume_at_s)

    def handle_hosted_workers(self, node_id: str) -> None:
        """A node reports workers of the job, which it may have kept through a pause or a partition."""
        context = self.context
        if node_id not in context.workers.reservations and node_id not in self._get_node_ids():
            context.workers.stop_stray_workers(context.committed.attempt, node_id)

    def handle_internal_error(self, reason: str, now_s: float) -> float:
        """Start over from the log after an exception, as a new coordinator would. Return the time of the retry."""
        self.state, self._planner, self._drain, self.context.shift_history = Waiting(), None, None, None
        self._outcomes.close_lag_window(now_s)
        end_orphaned_rescale(self.context, reason, now_s)
        if request := self.context.get_new_request():
            refuse_request(self.context, request, reason, now_s)
        self._retries.record_failure(reason, True, now_s)
        self.context.log_message(reason)
        return self._retries.retry_at_s

    def advance(self, now_s: float) -> float:
        """Do everything that is possible now. Return the time of the next call, unless an event comes first."""
        context = self.context
        if isinstance(state := self.state, WithAttempt):
            while draft := state.attempt.take_durable_checkpoint():
                context.freshness.record_publication(state.attempt.get_oldest_unpublished_epoch())
                self._record_checkpoint(state.attempt, draft, now_s)
            context.freshness.record_publication(state.attempt.get_oldest_unpublished_epoch())
            is_outdated = context.freshness.is_report_outdated(context.record.settings.freshness_target_s, now_s)
            if is_outdated or (self._get_spacing_s() > 1 and context.freshness.has_unreported_progress()):
                context.instructions.changed_jobs.add(context.name)
            self._check_progress(state.attempt, now_s)
        if context.record.desired_state != "running":
            self._advance_cancellation(now_s)
        if self._drain and self._drain.advance(now_s):
            self._drain = None
        if (request := context.record.rescale) and request.is_withdrawn and is_abortable(self.state):
            self._apply_event(RescaleFailed(WITHDRAWAL_REASON), now_s)
        is_drain = request is not None and request.is_drain
        if is_drain and isinstance(self.state, Reserving) and (reason := self.state.attempt.describe_stall(now_s)):
            self._apply_event(RescaleFailed(f"the job has stalled: {reason}"), now_s)  # That phase waits for an epoch.
        while (
            event := self._advance_planned_stop(now_s)
            or self._finisher.advance(self.state)
            or poll_state(context, self.state, now_s)
            or self._plan_recovery(now_s)
        ):
            self._apply_event(event, now_s)
        if event := self._plan_rescale(now_s):
            self._apply_event(event, now_s)
        state = self.state
        next_call_s = state.attempt.start_epochs(now_s) if isinstance(state, WithAttempt) else math.inf
        if self._planner:
            return now_s
        if isinstance(state, Running) and not state.attempt.is_stopping:
            self._reservation_updater.update_if_due(state.attempt, now_s)
            return min(next_call_s, now_s + RESERVATION_UPDATE_INTERVAL_S)
        is_idle = isinstance(state, Waiting) and not context.deployment.assignment.placement
        is_idle = is_idle and now_s >= self._retries.retry_at_s
        return math.inf if is_idle else min(next_call_s, now_s + POLL_INTERVAL_S)

    def build_summary(self, store_error: str, now_s: float) -> JobSummary:
        return build_summary(self.context, self.state, self._retries, self._outcomes.last_rescale, store_error, now_s)

    def is_lagging(self, now_s: float) -> bool:
        """Return whether the job is deployed and has used over half of its freshness target."""
        context = self.context
        freshness_s = context.freshness.get_freshness_s(now_s)
        is_deployed = bool(context.deployment.assignment.placement)
        return is_deployed and freshness_s > max(
            context.record.settings.freshness_target_s / 2, self._get_spacing_s() + 1
        )

    def needs_periodic_summary(self, now_s: float) -> bool:
        """A job with long epochs is reported after each, and periodically only once the next one is overdue."""
        spacing_s = self._get_spacing_s()
        return spacing_s <= 1 or self.context.freshness.get_freshness_s(now_s) > spacing_s + 1

    def _get_spacing_s(self) -> float:
        return self.state.attempt.long_epochs.spacing_s if isinstance(self.state, Running) else 0.0

    def _is_current_attempt(self, attempt: int) -> bool:
        return attempt == self.context.attempt

    def _get_node_ids(self) -> set[str]:
        return get_node_ids(self.context.deployment.assignment.placement)

    def _get_graph(self) -> JobGraph:
        """Return the graph with the bounds in effect, which the record shows only once a request is cleared."""
        record, rescale = self.context.record, self.context.rescale
        return ((rescale and clear_request(record, rescale)) or record).graph

    def _apply_event(self, event: Event, now_s: float) -> None:
        context, previous = self.context, self.state
        state = self.state = TRANSITIONS[type(previous), type(event)](context, previous, event, now_s)
        if type(state) is type(previous):
            return
        duration_s, self._entered_state_at_s = now_s - self._entered_state_at_s, now_s
        context.log_message(f"{type(previous).__name__} -> {type(state).__name__} after {duration_s:.2f} s")
        if isinstance(event, AttemptEnded) and isinstance(previous, WithAttempt | WithLaunch):
            text = f"Attempt {context.attempt} ended: {event.reason}"
            context.record_event(JobEvent(now_s, "crash" if event.is_failure else "info", text))
            self._failed_at_s = (self._failed_at_s or now_s) if event.is_failure else None
            self._trace = self._trace if event.is_failure else None
            if event.is_failure and isinstance(previous, WithAttempt) and previous.attempt.has_checkpoint:
                self._trace = RecoveryTrace(self._checkpointed_at_s, now_s)
            if event.refusing_nodes:
                self._retries.record_refusals(event.refusing_nodes, event.reason, now_s)
        elif isinstance(state, WithLaunch):
            self._retries.clear_lost_nodes()
        elif isinstance(previous, WithLaunch):
            self._retries.record_workers_started()
        if self._trace and (isinstance(state, WithLaunch) or isinstance(previous, WithLaunch)):
            self._trace.record_phase("launched" if isinstance(state, WithLaunch) else "deployed", now_s)

    def _handle_attempt_event(self, slot: Slot, event: protocol.WorkerEvent, now_s: float) -> None:
        match event, self.state:
            case protocol.EpochDone() as report, WithAttempt(attempt=attempt):
                attempt.handle_epoch_done(slot.node_id, report, now_s)
            case protocol.MetricsReport() as metrics, _:
                self.context.measurements.add_metrics(slot, metrics, now_s)
                # The controller compares a job's nodes to find a slow one, and any delay adds to the job's lag.
                node_count = len(self.context.workers.reservations)
                if node_count > 1 and self.context.measurements.take_complete_round(node_count, now_s):
                    self.context.instructions.changed_jobs.add(self.context.name)
            case protocol.Progress(is_setup=is_setup), WithAttempt(attempt=attempt):
                attempt.epochs.record_progress(now_s)
                if is_setup and isinstance(self.state, Prefetching):
                    self.state.prefetch.record_setup_progress(now_s)
            case protocol.SourceBacklog() as backlog, WithAttempt(attempt=attempt):
                attempt.handle_backlog(slot.node_id, backlog)
            case protocol.WorkSamples() as samples, WithAttempt(attempt=attempt):
                attempt.shifts.add_samples(samples.content)
            case protocol.SourcesPolled() as polled, WithAttempt(attempt=attempt):
                attempt.handle_sources_polled(polled, now_s)
            case protocol.OutputBuffered(is_buffered=True), WithAttempt(attempt=attempt):
                attempt.buffering_slots.add(slot)
            case protocol.OutputBuffered(), WithAttempt(attempt=attempt):
                attempt.buffering_slots.discard(slot)
            case protocol.DeployRequest(), WithAttempt(attempt=attempt):
                attempt.handle_deploy_request(slot)
            case protocol.RestoreProgress() as progress, WithAttempt():
                self.context.download_pacer.record_restore_progress(slot, progress.is_complete)
                if self._trace:
                    self._trace.record_progress(slot, progress, now_s)
            case protocol.PartPublished() as published, WithAttempt(attempt=attempt):
                attempt.handle_part_published(published)
            case protocol.OutputLost(covered_until_s=covered_until_s), WithAttempt(attempt=attempt):
                self.context.freshness.record_lost_output(covered_until_s, attempt.last_checkpoint_epoch)
                self.context.instructions.changed_jobs.add(self.context.name)
            case protocol.Published(epoch=epoch), WithAttempt(attempt=attempt):
                attempt.handle_published(slot, epoch)
            case protocol.CheckpointRequest(), WithAttempt(attempt=attempt) if slot in attempt.slots:
                attempt.allow_checkpoint()
            case protocol.CheckpointRequest(), WithAttempt():
                # A worker that has left joins no checkpoint. The next attempt gives its output to a current one.
                self._apply_event(AttemptEnded("a removed worker has rejected output", is_failure=False), now_s)
            case protocol.LoanDownloads() as downloads, WithAttempt(attempt=attempt) if attempt.shifts.rescale:
                attempt.shifts.rescale.handle_report(slot, downloads, now_s)
            case protocol.CopiesDownloaded() as reply, WithAttempt(attempt=attempt):
                attempt.shifts.copy_downloads.handle_reply(slot, reply, now_s)
            case protocol.Prefetched() as reply, Prefetching(prefetch=prefetch):
                prefetch.handle_reply(slot, reply, now_s)
            case protocol.Stalled(reason=reason), WithAttempt(attempt=attempt):
                attempt.handle_stall(slot, reason)
            case protocol.EpochAbandoned(reason=reason), WithAttempt():
                self.context.pacer.shrink_epochs()
                self._apply_event(AttemptEnded(f"{reason}; retrying with smaller epochs", is_failure=False), now_s)
            case protocol.LoansLost(), WithAttempt():
                self.context.shift_history = None
                self._apply_event(AttemptEnded("a worker lacks the state of its loans", is_failure=False), now_s)
            case protocol.Failed() as failure, _ if slot in self.context.workers:
                self._handle_failure(slot, failure, now_s)

    def _handle_broken_link(self, slot: Slot, address: str, now_s: float) -> None:
        peer = self.context.workers.find_slot(address)
        if peer is None or slot not in self.context.workers or peer.node_id not in self.context.nodes:
            return
        # A node that the job has not run on yet is the more likely cause. Otherwise the receiver may have failed.
        suspect, other = sorted((peer, slot), key=lambda each: each.node_id in self._get_node_ids())
        self._retries.node_faults.record_broken_link(suspect.node_id, other.node_id, now_s)
        # Until a launch has replaced the workers, those of the previous attempt still report.
        if isinstance(self.state, WithLaunch) and suspect.node_id not in self._get_node_ids():
            return
        reason = f"node {slot.node_id} cannot reach node {peer.node_id}"
        if self._handle_lost_workers({suspect}, reason, now_s):
            self._retries.record_failure(reason, False, now_s)

    def _handle_failure(self, slot: Slot, failure: protocol.Failed, now_s: float) -> None:
        had_attempt, was_placing = isinstance(self.state, WithAttempt), isinstance(self.state, Placing)
        if failure.is_persistent:  # The worker has discarded its state.
            self.context.shift_history = None
        self.context.measurements.memory.record_exit(slot.node_id, failure.worker_memory_bytes, now_s)
        self.context.measurements.memory.update_reservation(self._get_node_ids(), now_s)
        if self._handle_lost_workers({slot}, failure.reason, now_s) or was_placing:
            self._retries.record_failure(failure.reason, failure.is_persistent, now_s)
            is_external_kill = not (failure.is_persistent or failure.unreachable_address or failure.is_node_fault)
            # A kill that recurs may be for lack of memory, by the kernel or by a daemon such as earlyoom.
            if failure.is_exhausted or (is_external_kill and self._retries.reason):
                self.context.pacer.shrink_epochs(slows_growth=not failure.is_user_space_kill)
            if (peer := self.context.workers.find_slot(failure.unreachable_address)) and peer.node_id != slot.node_id:
                self._retries.node_faults.record_closed_connection(slot.node_id, peer.node_id, now_s)
            elif failure.is_node_fault:
                self._retries.node_faults.record_worker_failure(slot.node_id, now_s)
        elif failure.is_persistent and not had_attempt:
            self._retries.record_cause(failure.reason)
            if failure.is_exhausted:
                self.context.pacer.shrink_epochs()

    def _handle_lost_workers(self, slots: set[Slot], reason: str, now_s: float) -> bool:
        """Return whether the loss ended an attempt."""
        state = self.state
        if is_abortable(state) and not (isinstance(state, WithAttempt) and slots & state.attempt.slots):
            self._apply_event(RescaleFailed(reason), now_s)
            return False
        self._apply_event(AttemptEnded(reason), now_s)
        return isinstance(state, WithAttempt | WithLaunch)

    def _check_progress(self, attempt: Attempt, now_s: float) -> None:
        timeout_s = PROGRESS_TIMEOUT_S if attempt.has_checkpoint else FIRST_EPOCH_TIMEOUT_S
        is_overdue = now_s - attempt.epochs.progress_at_s > timeout_s
        if is_overdue and attempt.epochs.get_oldest_epoch() and not attempt.is_stalled():
            self._apply_event(AttemptEnded(f"no epoch completed within {timeout_s:g} s"), now_s)

    def _advance_cancellation(self, now_s: float) -> None:
        if isinstance(state := self.state, Running) and now_s < self._cancel_deadline_s:
            state.attempt.stop_after_checkpoint()
            if not state.attempt.is_stopped() or state.attempt.has_unpublished_output():
                return
        record = self.context.record
        cause = "has finished" if record.is_finished else "was preempted" if record.is_preempted else "was cancelled"
        self._drain_attempt(f"the job {cause}", now_s)
        if now_s >= self._cancel_deadline_s and not (self._drain and self._drain.has_buffered_output()):
            self._drain = None

    def _advance_planned_stop(self, now_s: float) -> Event | None:
        if isinstance(self.state, Waiting):
            self._planned_stop = None
        return self._planned_stop.advance(self.state, now_s) if self._planned_stop else None

    def _drain_attempt(self, reason: str, now_s: float) -> None:
        if isinstance(self.state, WithAttempt) and self.context.deployment.publishing_sinks:
            self._drain = PublicationDrain(self.context, self.state.attempt, now_s)
        self._apply_event(AttemptEnded(reason, is_failure=False), now_s)

    def _plan_recovery(self, now_s: float) -> RecoveryPlanned | None:
        context, placement = self.context, self.context.deployment.assignment.placement
        if not isinstance(self.state, Waiting) or not placement or self._drain:
            return None
        graph = self._get_graph()
        needs_placement = find_bounds_violation(placement, graph) or is_restored_state_too_large(context)
        if context.record.desired_state != "running" or needs_placement:
            unplaced = Assignment(context.allocate_generation(), {}, {})
            deployment = msgspec.structs.replace(context.deployment, assignment=unplaced)
            context.submit_commit(now_s, starts_attempt=True, deployment=deployment)
            self._retries.clear_lost_nodes()
        elif (request := context.get_new_request()) and request.may_restart:
            return None  # _plan_rescale starts the next attempt, or refuses the request.
        elif assignment := self._retries.plan_attempt(now_s):
            return RecoveryPlanned(build_deployment(graph, assignment, context.loads))
        return None

    def _plan_rescale(self, now_s: float) -> RescalePlanned | None:
        context, request = self.context, self.context.get_new_request()
        planner, self._planner = self._planner, None
        if request is None or isinstance(self.state, WithRescale) or self._drain:
            return None
        if error := find_request_error(request, context.record, context.deployment.assignment.generation):
            self._outcomes.close_lag_window(now_s)
            refuse_request(context, request, error, now_s)
            return None
        if request.may_restart and isinstance(self.state, Running) and self.state.attempt.describe_stall(now_s):
            # A rescale of a running attempt needs further epochs.
            self._drain_attempt("the job is stalled, and must move", now_s)
            return None
        state = self.state
        if not (isinstance(state, Waiting) or (isinstance(state, Running) and state.attempt.is_ready_for_rescale())):
            return None
        if not context.deployment.assignment.placement and now_s < self._retries.retry_at_s:
            return None
        if planner is None or not planner.is_valid_for(request):
            loans = state.attempt.shifts.describe_filled_loans() if isinstance(state, Running) else {}
            planner = AssignmentPlanner(context, request, loans)
        if (target := planner.run_step()) is None:
            self._planner = planner
            return None
        self._outcomes.close_lag_window(now_s)
        if target is context.deployment.assignment:
            end_request_without_movement(context, request, now_s)
            return None
        return RescalePlanned(request, target)

    def _record_checkpoint(self, attempt: Attempt, draft: CheckpointDraft, now_s: float) -> None:
        context = self.context
        if isinstance(self.state, WithRescale):
            self.state.rescale.record_checkpoint(now_s)
        else:
            self._outcomes.record_checkpoint(now_s)
        context.measurements.record_checkpoint(now_s)
        target_s = context.record.settings.freshness_target_s
        context.pacer.catch_up.record_commit(context.freshness.covered_until_s, draft.cut_time_s, now_s, target_s)
        self._checkpointed_at_s, context.download_pacer.is_job_late = now_s, self.is_lagging(now_s)
        if trace := self._trace:
            if line := trace.record_commit(context.pacer.is_backlogged or self.is_lagging(now_s), now_s):
                context.log_message(line)
            self._trace = None if trace.is_complete else trace
        if draft.epoch == attempt.restored_epoch + 1:
            text = f"Attempt {context.attempt} is running from epoch {attempt.restored_epoch}"
            text += f". Its first checkpoint took {now_s - attempt.started_at_s:.1f} s"
            if self._failed_at_s is None:
                context.record_event(JobEvent(now_s, "info", f"{text}."))
            else:
                text += f", and ended {now_s - self._failed_at_s:.1f} s after the failure."
                context.record_event(JobEvent(now_s, "recovery", text))
            self._failed_at_s = None
        if now_s - attempt.started_at_s > STABLE_ATTEMPT_S:
            self._retries.reset_backoff()
            self._retries.node_faults.record_stable_attempt(attempt.get_node_ids())


def _get_attempt_settings(record: JobRecord) -> tuple[object, ...]:
    """Return the fields, besides the graph, whose change needs a new attempt.

    A version can reset operators in the log without changing the program.
    """
    return record.version, record.program, record.checkpoint_interval_s, record.restore
