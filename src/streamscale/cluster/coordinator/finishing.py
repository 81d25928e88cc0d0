"""Ends a job whose bounded input is processed. No I/O. See journal/bounded-sources.md.

Each step can be repeated: after a fault, the next attempt finds the input at its end, and starts over.
"""

from streamscale.cluster.coordinator.attempt import Attempt
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.states import AttemptEnded, Event, RescaleFailed, Running, State, WithAttempt
from streamscale.cluster.coordinator.transitions import is_abortable
from streamscale.cluster.coordinator.workers import group_by_node
from streamscale.protocol.worker import FlushSinks


class JobFinisher:
    """Stops the attempt after a checkpoint, awaits its publication and flushes, and has the record marked finished."""

    def __init__(self, context: JobContext) -> None:
        self._context = context
        self._stopping_attempt: Attempt | None = None
        self._has_requested_flush = False
        self._reported_change_count: int | None = None

    def advance(self, state: State) -> Event | None:
        context = self._context
        if not isinstance(state, WithAttempt) or context.record.desired_state != "running":
            self._stopping_attempt = None
            return None
        if (attempt := state.attempt) is not self._stopping_attempt:
            if not attempt.epochs.watermarks.is_drained:
                return None
            if is_abortable(state):
                return RescaleFailed("the job has finished")
            if not (isinstance(state, Running) and attempt.is_ready_for_rescale()):
                return None
            attempt.stop_after_checkpoint()
            self._stopping_attempt, self._has_requested_flush, self._reported_change_count = attempt, False, None
        if not attempt.is_stopped() or attempt.has_unpublished_output():
            return None
        if not attempt.epochs.watermarks.is_drained:
            return AttemptEnded("the input has grown after its end", is_failure=False)
        if not self._has_requested_flush:
            self._has_requested_flush, graph = True, context.record.graph
            groups = {graph.group_names[sink] for sink in context.deployment.publishing_sinks}
            attempt.buffering_slots = {attempt.assignment.placement[group][0] for group in groups}
            context.workers.broadcast_command(group_by_node(attempt.buffering_slots), FlushSinks(context.attempt))
        if (
            attempt.buffering_slots.isdisjoint(attempt.slots)
            and self._reported_change_count != context.record.change_count
        ):
            self._reported_change_count = context.record.change_count
            context.instructions.finished_jobs[context.name] = context.record
        return None
