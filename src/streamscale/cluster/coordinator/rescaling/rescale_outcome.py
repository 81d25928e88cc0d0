"""What follows a rescale's committed outcome: its report, the removal of its request, and its remaining lag window."""

import msgspec

from streamscale.checkpoint.manifest import RescaleRecord
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.rescaling.requests import clear_request


def add_output_delay(context: JobContext, rescale: RescaleRecord, now_s: float) -> RescaleRecord:
    """Return rescale with the pause and the lag between the job's latest durable checkpoint and now_s."""
    measurements, record = context.measurements, context.record
    if not rescale.old_parallelism or measurements.last_commit_time_s is None:
        return rescale
    # An outage that began before the rescale is not its pause. Lag before ended_at_s has been added already.
    due_at_s = max(measurements.last_commit_time_s + record.checkpoint_interval_s, rescale.started_at_s)
    counted_until_s = max(measurements.last_commit_time_s, rescale.ended_at_s or rescale.started_at_s)
    excess_s = context.freshness.get_freshness_s(now_s) - record.settings.freshness_target_s
    return msgspec.structs.replace(
        rescale,
        pause_s=max(rescale.pause_s, now_s - due_at_s),
        lag_window_s=rescale.lag_window_s + max(0.0, min(now_s - counted_until_s, excess_s)),
    )


class OutcomeReporter:
    def __init__(self, context: JobContext) -> None:
        self.last_rescale: RescaleRecord | None = None
        self._is_lag_window_open = False  # from the end of a rescale until the next checkpoint without lag
        self._context = context
        self._report_rescale(context.committed.rescale)

    def handle_commit(self, rescale: RescaleRecord) -> None:
        if self._report_rescale(rescale):
            self._is_lag_window_open = rescale.outcome != "refused" and bool(rescale.old_parallelism)
            message = f"rescale to {rescale.new_parallelism} {rescale.outcome} {rescale.failure}"
            self._context.log_message(message.strip())

    def record_checkpoint(self, now_s: float) -> None:
        """Add a durable checkpoint's delay to the last rescale, up to the first checkpoint without lag."""
        if self._is_lag_window_open and (previous := self.last_rescale):
            self.last_rescale = add_output_delay(self._context, previous, now_s)
            if self.last_rescale.lag_window_s == previous.lag_window_s:
                self.close_lag_window(now_s)

    def close_lag_window(self, now_s: float) -> None:
        """Log the last rescale again if its pause or its lag window went on after it ended."""
        if self._is_lag_window_open and self.last_rescale:
            self.last_rescale = add_output_delay(self._context, self.last_rescale, now_s)
            if self.last_rescale != self._context.rescale:
                self._context.submit_commit(now_s, rescale=self.last_rescale)
        self._is_lag_window_open = False

    def request_clearing(self) -> None:
        if self.last_rescale and clear_request(self._context.record, self.last_rescale):
            self._context.instructions.ended_rescales[self._context.name] = self.last_rescale
        elif self.last_rescale and (request := self._context.get_superseded_request()):
            # The log may have its outcome already, so this one is not logged.
            refusal = msgspec.structs.replace(self.last_rescale, rescale_id=request.rescale_id, outcome="refused")
            self._context.instructions.ended_rescales[self._context.name] = refusal

    def _report_rescale(self, rescale: RescaleRecord | None) -> bool:
        """Report a committed record if it is the first to give its rescale an outcome, and return whether it is."""
        if rescale is None or rescale.outcome == "in_flight":
            return False
        if self.last_rescale and self.last_rescale.rescale_id == rescale.rescale_id:
            return False
        self.last_rescale = rescale
        self.request_clearing()
        return True
