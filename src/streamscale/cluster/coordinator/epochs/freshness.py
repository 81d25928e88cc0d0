"""Tracks how far a job's output trails its input. Where an event's arrival time is unknown, it assumes the earliest."""

from collections import deque
from typing import NamedTuple

from streamscale.cluster.coordinator.epochs.acknowledgements import CheckpointDraft

_SUMMARY_INTERVAL_S = 1.0


class _Coverage(NamedTuple):
    epoch: int
    until_s: float


class FreshnessTracker:
    """One per job. It outlives attempts, whose sources do not know when the input that they find has arrived."""

    def __init__(self, covered_until_s: float) -> None:
        self._read_until_s = self._reported_until_s = covered_until_s
        # The last checkpoint whose output is all published, and the later ones.
        self._checkpoints = deque([_Coverage(0, covered_until_s)])
        # The due_since_s that the attempt reports for the results that were due before it started.
        self._inherited_due_since_s: float | None = None
        # A sink without new output holds no checkpoint back, so it reports its loss again in each.
        self._latest_loss = _Coverage(-1, 0.0)

    @property
    def covered_until_s(self) -> float:
        """Published output covers every event that arrived, and every window or timer that was due, before it."""
        return self._checkpoints[0].until_s

    def get_freshness_s(self, now_s: float) -> float:
        return max(0.0, now_s - self.covered_until_s)

    def report_freshness_s(self, now_s: float) -> float:
        """Like get_freshness_s, for a summary."""
        self._reported_until_s = self.covered_until_s
        if self._checkpoints[0].epoch <= self._latest_loss.epoch:
            return max(self.get_freshness_s(now_s), now_s - self._latest_loss.until_s)
        return self.get_freshness_s(now_s)

    def has_unreported_progress(self) -> bool:
        return self._reported_until_s < self.covered_until_s

    def is_report_outdated(self, target_s: float, now_s: float) -> bool:
        """Return whether the job has caught up so fast that the latest summary could wrongly exceed target_s."""
        is_near_target = now_s + _SUMMARY_INTERVAL_S - self._reported_until_s > target_s
        return self.has_unreported_progress() and is_near_target and self.get_freshness_s(now_s) <= target_s

    def record_checkpoint(self, draft: CheckpointDraft, is_first_of_attempt: bool) -> None:
        """Add a durable checkpoint. It counts once record_publication shows that its output is published."""
        read_until_s = draft.cut_time_s + draft.start_delay_s
        if draft.unread_since_s is not None:
            read_until_s = min(read_until_s, draft.unread_since_s)
        until_s = self._read_until_s = max(self._read_until_s, read_until_s)
        if is_first_of_attempt:
            self._inherited_due_since_s = draft.due_since_s
        if draft.due_since_s is not None:
            is_inherited = draft.due_since_s == self._inherited_due_since_s
            until_s = min(until_s, self._checkpoints[-1].until_s if is_inherited else draft.due_since_s)
        self._checkpoints.append(_Coverage(draft.epoch, until_s))

    def record_lost_output(self, covered_until_s: float, latest_epoch: int) -> None:
        """A sink lacks later output. It publishes that before it completes the oldest unpublished checkpoint."""
        self._latest_loss = _Coverage(latest_epoch, covered_until_s)
        self._checkpoints[0] = self._checkpoints[0]._replace(until_s=min(self.covered_until_s, covered_until_s))

    def record_publication(self, oldest_unpublished_epoch: int | None) -> None:
        checkpoints = self._checkpoints
        while len(checkpoints) > 1 and (
            oldest_unpublished_epoch is None or checkpoints[1].epoch < oldest_unpublished_epoch
        ):
            checkpoints.popleft()
