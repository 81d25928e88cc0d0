"""Lets the workers of an attempt that a user has ended publish its committed output, before they are replaced."""

from streamscale.cluster.coordinator.attempt import Attempt
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.workers import group_by_node
from streamscale.cluster.records import JobEvent
from streamscale.graph.assignment import Slot
from streamscale.protocol import worker as protocol

DRAIN_TIMEOUT_S = 5.0
# The next attempt cannot publish for a sink that its code lacks, so such a sink gets longer unless it is failing.
REMOVED_SINK_TIMEOUT_S = 45.0
FLUSH_TIMEOUT_S = 45.0


class PublicationDrain:
    """The attempt starts no epoch and submits no checkpoint, because the log may already have the new version."""

    def __init__(self, context: JobContext, attempt: Attempt, now_s: float) -> None:
        self._context = context
        self._attempt, self._attempt_number = attempt, context.attempt
        self._started_at_s = now_s
        self._flush_started_at_s: float | None = None

    def handle_worker_event(self, slot: Slot, event: protocol.WorkerEvent) -> None:
        match event:
            case protocol.PartPublished():
                self._attempt.handle_part_published(event)
            case protocol.Published(epoch=epoch):
                self._attempt.handle_published(slot, epoch)
            case protocol.Stalled(reason=reason):
                self._attempt.handle_stall(slot, reason)
            case protocol.OutputBuffered(is_buffered=is_buffered):
                (self._attempt.buffering_slots.add if is_buffered else self._attempt.buffering_slots.discard)(slot)

    def has_buffered_output(self) -> bool:
        return not self._attempt.buffering_slots.isdisjoint(self._attempt.slots)

    def advance(self, now_s: float) -> bool:
        """Return whether the drain has ended."""
        context, attempt = self._context, self._attempt
        if self._flush_started_at_s is None:
            if not self._advance_publication(now_s):
                return False
            self._flush_started_at_s = now_s
            recipients = group_by_node(attempt.buffering_slots & attempt.slots)
            context.workers.broadcast_command(recipients, protocol.FlushSinks(self._attempt_number))
        if not self.has_buffered_output():
            return True
        if now_s < self._flush_started_at_s + (DRAIN_TIMEOUT_S if attempt.is_stalled() else FLUSH_TIMEOUT_S):
            return False
        text = "A sink has not flushed its last output. That becomes visible when the sink next runs."
        context.record_event(JobEvent(now_s, "info", text))
        return True

    def _advance_publication(self, now_s: float) -> bool:
        context, attempt = self._context, self._attempt
        while attempt.confirm_checkpoint():
            pass
        if not (attempt.has_unconfirmed_checkpoint() or attempt.has_unpublished_output()):
            return True
        sinks = {operator.name for operator in context.record.graph.operators if operator.publishes}
        removed_sinks = sorted(attempt.list_unpublished_sinks() - sinks)
        timeout_s = REMOVED_SINK_TIMEOUT_S if removed_sinks and not attempt.is_stalled() else DRAIN_TIMEOUT_S
        if now_s < self._started_at_s + timeout_s:
            return False
        for sink in removed_sinks:
            text = f"Sink {sink!r} was removed with unpublished output. The savepoint keeps it until the sink returns."
            context.record_event(JobEvent(now_s, "info", text))
        return True
