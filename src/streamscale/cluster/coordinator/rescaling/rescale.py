"""One rescale's record and reservations, from its first manifest to the one that records its outcome."""

from typing import Any, Literal

import msgspec

from streamscale.checkpoint.manifest import (
    Deployment,
    RescaleMode,
    RescaleOutcome,
    RescalePhase,
    RescaleRecord,
    SubtaskLoad,
)
from streamscale.cluster.coordinator.attempt import Attempt
from streamscale.cluster.coordinator.context import JobContext, build_deployment
from streamscale.cluster.coordinator.epochs.acknowledgements import CheckpointDraft
from streamscale.cluster.coordinator.rescaling.interim import plan_interim_assignment
from streamscale.cluster.coordinator.rescaling.requests import find_capacity_error, find_disk_error
from streamscale.cluster.coordinator.rescaling.rescale_outcome import add_output_delay
from streamscale.cluster.coordinator.rescaling.start_assignment import fit_assignment_to_disks
from streamscale.cluster.coordinator.rescaling.state_fit import compute_disk_usage
from streamscale.cluster.coordinator.workers import compute_reservations
from streamscale.cluster.records import RescaleRequest, apply_bounds
from streamscale.graph.assignment import Assignment, get_node_ids, get_parallelism
from streamscale.graph.assignment_change import find_involved_slots
from streamscale.scheduler.admission import Reservation
from streamscale.scheduler.job_model import SMALL_STATE_BYTES

# A controller can see a new node a moment before its agent has connected to this coordinator.
NODE_CONNECT_TIMEOUT_S = 5.0
# Prefetch rounds have deadlines of their own, and the restore has those of any new attempt. The commit
# phase has none: its manifest is submitted, so only the log can decide it.
PHASE_TIMEOUTS_S: dict[RescalePhase, float] = {"reserve": 30.0, "switch": 120.0, "stop": 120.0}
# Of a reserve phase that only waits for an epoch to report the state sizes.
SIZE_REPORT_TIMEOUT_S = 120.0
# A job with small state is restored on another node in less time. See journal/crowded-nodes.md.
STARVED_EPOCH_S = 2.0


def create_rescale_record(context: JobContext, request: RescaleRequest, now_s: float) -> RescaleRecord:
    return RescaleRecord(
        rescale_id=request.rescale_id,
        mode=request.mode,
        reason=request.reason,
        generation=0,
        old_parallelism=context.deployment.assignment.get_parallelism(),
        new_parallelism=get_parallelism(request.placement),
        requested_at_s=request.requested_at_s or now_s,
        started_at_s=now_s,
        request_number=request.request_number,
    )


def refuse_request(context: JobContext, request: RescaleRequest, failure: str, now_s: float) -> None:
    record = create_rescale_record(context, request, now_s)
    refusal = msgspec.structs.replace(record, outcome="refused", failure=failure, ended_at_s=now_s)
    context.submit_commit(now_s, rescale=refusal)


def end_request_without_movement(context: JobContext, request: RescaleRequest, now_s: float) -> None:
    """Apply the bounds of a request that leaves the assignment unchanged, or refuse it if it has none."""
    if not request.new_bounds:
        refuse_request(context, request, "no other assignment balances the key groups better", now_s)
        return
    assignment, record = context.deployment.assignment, create_rescale_record(context, request, now_s)
    record = msgspec.structs.replace(record, generation=assignment.generation, outcome="completed", ended_at_s=now_s)
    context.submit_commit(now_s, deployment=_build_requested_deployment(context, request, assignment), rescale=record)


def end_orphaned_rescale(context: JobContext, failure: str, now_s: float) -> None:
    """Give an outcome to a logged rescale that no Rescale is executing."""
    record = context.rescale
    if record is None or record.outcome != "in_flight":
        return
    if record.generation == context.deployment.assignment.generation:
        record = msgspec.structs.replace(record, outcome="completed", ended_at_s=now_s)
    else:
        record = msgspec.structs.replace(record, outcome="aborted", failure=failure, ended_at_s=now_s)
    context.submit_commit(now_s, rescale=record)


class Rescale:
    """request must have passed find_request_error, and target must differ from the current assignment.

    attempt is None if the job does not run.
    """

    def __init__(
        self,
        context: JobContext,
        request: RescaleRequest,
        mode: RescaleMode,
        target: Assignment,
        attempt: Attempt | None,
        now_s: float,
    ) -> None:
        self.record = create_rescale_record(context, request, now_s)
        self.interim: Assignment | None = None  # until its commit is submitted
        self._interim_generation = 0  # from then on
        if attempt and mode == "live":
            self.interim = plan_interim_assignment(attempt.assignment, target, context.measurements.state_bytes)
        if self.interim:
            target = msgspec.structs.replace(target, generation=context.allocate_generation())
        self.target = target
        self.deployment = _build_requested_deployment(context, request, target)
        self._context = context
        self._attempt = attempt
        # On a full cluster, the controller starts a job on fewer slots than it reserves.
        self._is_required = request.is_required or not self.record.old_parallelism
        self._size_report_epoch = attempt.request_load_report() if attempt else 0
        if attempt and mode == "live":
            attempt.shifts.prepare_rescale(target, now_s)
        self._old_reservations = context.workers.reservations
        self._has_requested_workers = False
        self._is_relief = request.is_relief
        self._update_record(generation=target.generation, mode=mode)
        self.enter_phase("reserve", now_s)
        self._commit_number = context.submit_commit(now_s, rescale=self.record)

    def enter_phase(self, phase: RescalePhase, now_s: float) -> None:
        if phase not in dict(self.record.phases):
            self._update_record(phases=(*self.record.phases, (phase, now_s)))
            self._context.instructions.changed_jobs.add(self._context.name)

    def describe_timeout(self, now_s: float) -> str:
        """Return an empty string unless the current phase has exceeded its timeout."""
        phase, entered_at_s = self.record.phases[-1]
        timeout_s = PHASE_TIMEOUTS_S.get(phase, float("inf"))
        if phase == "reserve" and self._has_workers():
            timeout_s = SIZE_REPORT_TIMEOUT_S
        return f"the {phase} phase took over {timeout_s:g} s" if now_s - entered_at_s > timeout_s else ""

    def reserve_workers(self, now_s: float) -> str:
        """Request the reservations once that is possible. Return why they are refused, or an empty string."""
        context, placement = self._context, self.target.placement
        if self._has_requested_workers:
            if self._has_workers():
                self._advance_filling(now_s)
            return context.workers.describe_refusals() or (self.describe_disk_error() if self.is_reserved() else "")
        if not context.is_confirmed(self._commit_number):
            return ""
        if missing := sorted(node_id for node_id in get_node_ids(placement) if node_id not in context.nodes):
            is_overdue = now_s - self.record.started_at_s > NODE_CONNECT_TIMEOUT_S
            return f"node {missing[0]} is not connected to the coordinator" if is_overdue else ""
        is_running = self._attempt is not None
        if not is_running:
            self.target = fit_assignment_to_disks(context, self.target)
            self.deployment = msgspec.structs.replace(self.deployment, assignment=self.target)
        if error := find_capacity_error(context, self.target) or find_disk_error(context, self.target, is_running):
            return error
        self._request_workers()
        return ""

    def is_reserved(self) -> bool:
        """Return whether the workers listen, and a running job has measured its state and is ready to move it."""
        attempt = self._attempt
        if attempt is None or self.interim:
            return self._has_workers()
        has_sizes = attempt.load_report_epoch >= self._size_report_epoch
        return self._has_workers() and has_sizes and attempt.allows_prefetch()

    def is_worker_starved(self, now_s: float) -> bool:
        """Return whether the job should leave its only worker without the further epochs that a live move needs."""
        attempt = self._attempt
        if not (self._is_relief and attempt and len(attempt.slots) == 1 and self._has_workers()):
            return False
        epoch = attempt.epochs.get_oldest_epoch()
        return (
            epoch is not None
            and now_s - epoch.started_at_s >= STARVED_EPOCH_S
            and get_node_ids(self.target.placement).isdisjoint(attempt.get_node_ids())
            and sum(self._context.measurements.state_bytes.values()) <= SMALL_STATE_BYTES
            and not (self.interim or self._interim_generation or attempt.is_stopping or attempt.is_stalled())
            # A sink would get that output twice.
            and not (attempt.has_unpublished_output() or attempt.has_unconfirmed_checkpoint())
        )

    def commit_interim(self, now_s: float) -> None:
        """The job now has the requested parallelism, so any end of the rescale counts as its completion."""
        assert self._attempt and self.interim
        deployment = msgspec.structs.replace(self.deployment, assignment=self.interim)
        self._interim_generation, self.interim = self.interim.generation, None
        self._old_reservations = compute_reservations(deployment.assignment, deployment.loads)
        record = msgspec.structs.replace(self.record, generation=self._interim_generation)
        self._attempt.commit_switch(deployment, record, now_s)

    def describe_disk_error(self) -> str:
        """Return an empty string unless a running job's state has outgrown the target since the reservation."""
        return (find_disk_error(self._context, self.target, is_running=True) or "") if self._attempt else ""

    def add_moved_bytes(self, moved_bytes: int) -> None:
        self._update_record(bytes_moved=self.record.bytes_moved + moved_bytes)

    def record_handover(self, draft: CheckpointDraft) -> None:
        self.add_moved_bytes(draft.handover_bytes)
        self._update_record(handover_wait_s=draft.handover_wait_s)

    def record_checkpoint(self, now_s: float) -> None:
        """Account for a checkpoint that has become durable. Call it before the job's measurements record it."""
        self.record = add_output_delay(self._context, self.record, now_s)

    def build_outcome(self, outcome: RescaleOutcome, now_s: float, failure: str = "") -> RescaleRecord:
        record = add_output_delay(self._context, self.record, now_s)
        return msgspec.structs.replace(record, outcome=outcome, failure=failure, ended_at_s=now_s)

    def complete(self, now_s: float) -> None:
        """Log the outcome of a rescale whose deployment was submitted earlier."""
        self._context.submit_commit(now_s, rescale=self.build_outcome("completed", now_s))

    def abort(self, reason: str, now_s: float, outcome: Literal["aborted", "refused"] = "aborted") -> None:
        context = self._context
        if self._attempt:
            self._attempt.shifts.end_rescale()
        if self._has_requested_workers:
            context.workers.retain_workers(context.attempt, self._old_reservations)
        if self._interim_generation:
            self._update_record(generation=self._interim_generation)
            context.log_message(f"the added subtasks have no key groups of their own yet: {reason}")
            self.complete(now_s)
        else:
            context.submit_commit(now_s, rescale=self.build_outcome(outcome, now_s, reason))

    def _advance_filling(self, now_s: float) -> None:
        """The added subtasks of an interim assignment load their state as borrowers, which counts as the prefetch."""
        if self._attempt and (loans := self._attempt.shifts.rescale) and loans.is_filling and not self.interim:
            self.enter_phase("prefetch", now_s)
            loans.finish_filling_if_due(now_s)
            self.add_moved_bytes(loans.kept_bytes)

    def _has_workers(self) -> bool:
        return self._has_requested_workers and not self._context.workers.unanswered_nodes

    def _request_workers(self) -> None:
        """Reserve memory and disk for both generations. CPU passes from one to the other at the switch."""
        context = self._context
        reservations = compute_reservations(self.target, self.deployment.loads)
        if self.record.mode == "live":
            node_ids = {slot.node_id for slot in find_involved_slots(context.deployment.assignment, self.target)}
            reservations = {node_id: node for node_id, node in reservations.items() if node_id in node_ids}
        usages = compute_disk_usage(context, self.target) if self._attempt else {}
        for node_id, node in reservations.items():
            if (usage := usages.get(node_id)) and 0 < usage.target_bytes <= usage.current_bytes:
                # Its agent would refuse a larger reservation if the state that it keeps has outgrown its disk.
                node |= {index: msgspec.structs.replace(each, disk_bytes=0) for index, each in node.items()}
            for index, old in self._old_reservations.get(node_id, {}).items():
                new = node.get(index, Reservation())
                node[index] = Reservation(new.cpu, old.memory_bytes, max(old.disk_bytes, new.disk_bytes))
        min_attempts = {slot: context.attempt for slot in self.target.get_slots() if slot not in context.workers}
        context.workers.start_workers(
            context.attempt, context.record, reservations, min_attempts, self._is_required, self._is_relief
        )
        self._has_requested_workers = True

    def _update_record(self, **changes: Any) -> None:
        self.record = msgspec.structs.replace(self.record, **changes)


def _build_requested_deployment(context: JobContext, request: RescaleRequest, assignment: Assignment) -> Deployment:
    graph = apply_bounds(context.record.graph, request.new_bounds)
    return build_deployment(graph, assignment, _estimate_loads(context, request))


def _estimate_loads(context: JobContext, request: RescaleRequest) -> dict[str, SubtaskLoad]:
    """Return request.loads with at least the measured state: a manual rescale does not wait for complete metrics."""
    loads = {}
    for group, slots in request.placement.items():
        load = request.loads.get(group, SubtaskLoad())
        measured_bytes = context.measurements.state_bytes.get(group, 0) // len(slots)
        loads[group] = msgspec.structs.replace(load, state_bytes=max(load.state_bytes, measured_bytes))
    return loads
