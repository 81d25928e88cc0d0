"""Ends an attempt directly after a checkpoint, before a node or the coordinator exits, so that no work is repeated."""

from typing import NamedTuple

from streamscale.cluster.coordinator.states import AttemptEnded, Event, RescaleFailed, Running, State
from streamscale.cluster.coordinator.transitions import has_stopped, is_abortable


class PlannedStop(NamedTuple):
    reason: str
    # Another coordinator should start the next attempt, so this one does only at this time. None does not wait.
    resume_at_s: float | None = None

    def advance(self, state: State, now_s: float) -> Event | None:
        """Return the event that brings state closer to the attempt's end. A switch completes first."""
        if is_abortable(state):
            return RescaleFailed(self.reason)
        if not isinstance(state, Running):
            return None
        if state.attempt.is_ready_for_rescale():
            state.attempt.stop_after_checkpoint()
        has_ended = has_stopped(state.attempt) if self.resume_at_s is None else now_s >= self.resume_at_s
        return AttemptEnded(self.reason, is_failure=False) if has_ended and state.attempt.is_stopping else None
