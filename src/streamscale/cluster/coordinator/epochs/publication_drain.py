"""Lets the workers of an attempt that a user has ended publish its committed output, before they are replaced."""

from streamscale.cluster.coordinator.attempt import Attempt
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.records import JobEvent
from streamscale.graph.assignment import Slot
from streamscale.protocol import worker as protocol

DRAIN_TIMEOUT_S = 5.0
# The next attempt cannot publish for a sink that its code lacks, so such a sink gets longer unless it is failing.
REMOVED_SINK_TIMEOUT_S = 45.0


class PublicationDrain:
    """The attempt starts no epoch and submits no checkpoint, because the log may already have the new version."""

    def __init__(self, context: JobContext, attempt: Attempt, now_s: float) -> None:
        self._context = context
        self._attempt = attempt
        self._started_at_s = now_s

    def handle_worker_event(self, slot: Slot, event: protocol.WorkerEvent) -> None:
        match event:
            case protocol.PartPublished():
                self._attempt.handle_part_published(event)
            case protocol.Published(epoch=epoch):
                self._attempt.handle_published(slot, epoch)
            case protocol.Stalled(reason=reason):
                self._attempt.handle_stall(slot, reason)

    def advance(self, now_s: float) -> bool:
        """Return whether the drain has ended."""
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
