"""Trades latency against capacity while a job has a backlog. No I/O. See journal/epoch-cost.md."""

import math
import statistics
from collections import deque

_MIN_INTERVAL_FRACTION = 0.25
_LAG_ERROR_FRACTION = 0.1  # of the target
_MAX_CHECKPOINT_TIME_FRACTION = 0.08  # of a worker's time, which it needs to catch up
_DECAY = 0.9  # per checkpoint
_CHECKPOINT_SAMPLE_COUNT = 30
_TREND_WINDOW_S = 10.0
# A backlog becomes persistent if it would last longer than the first time, until it would end within the second.
# Longer epochs add latency at once, which the capacity that they gain repays only in tens of seconds.
_PERSISTENT_BACKLOG_S, _ENDING_BACKLOG_S = 120.0, 30.0


class BacklogTrend:
    """Detects a backlog that drains so slowly, or not at all, that the fixed cost of epochs matters."""

    def __init__(self) -> None:
        self.is_persistent = False
        self._window_s = 0.0
        self._initial_count = 0

    def record_epoch(self, unread_count: int, span_s: float) -> None:
        self._window_s += span_s
        if not unread_count or not self._initial_count:
            self.is_persistent = False
        elif self._window_s >= _TREND_WINDOW_S:
            drain_rate = (self._initial_count - unread_count) / self._window_s
            min_duration_s = _ENDING_BACKLOG_S if self.is_persistent else _PERSISTENT_BACKLOG_S
            self.is_persistent = unread_count > min_duration_s * drain_rate
        else:
            return
        self._window_s, self._initial_count = 0.0, unread_count


class CatchUpInterval:
    """Shortens the checkpoint interval while that keeps output within the freshness target.

    Output is oldest just before a commit: by the lag of the previous commit plus the interval.
    """

    def __init__(self) -> None:
        self._target_s = math.inf
        self._covered_until_s = -math.inf
        self._unread_s = 0.0  # the age of the oldest input that the latest checkpoint did not cover, at its cut
        self._transit_s = 0.0  # the recent maximum of the time from a cut to its commit
        self._latest_transit_s = 0.0
        self._uncommitted_checkpoint_s = 0.0
        self._checkpoint_times_s = deque[float](maxlen=_CHECKPOINT_SAMPLE_COUNT)

    def record_work(self, checkpoint_s: float) -> None:
        """Add an epoch's EpochDone.checkpoint_s."""
        self._uncommitted_checkpoint_s += checkpoint_s

    def record_commit(self, covered_until_s: float, cut_time_s: float, now_s: float, target_s: float) -> None:
        # After a rollback the coverage stands still while sources read input whose arrival time they do not know.
        if covered_until_s > self._covered_until_s:
            self._covered_until_s, self._unread_s = covered_until_s, cut_time_s - covered_until_s
        self._latest_transit_s, self._target_s = now_s - cut_time_s, target_s
        self._transit_s = max(self._latest_transit_s, _DECAY * self._transit_s)
        self._checkpoint_times_s.append(self._uncommitted_checkpoint_s)
        self._uncommitted_checkpoint_s = 0.0

    def record_rollback(self, freshness_s: float) -> None:
        self._unread_s = freshness_s

    def get_interval_s(self, regular_s: float) -> float:
        """Return the interval for a job with a backlog, at most regular_s."""
        slack_s, error_s = self._target_s - self._unread_s, _LAG_ERROR_FRACTION * self._target_s
        if not self._checkpoint_times_s or regular_s >= self._target_s or self._latest_transit_s > slack_s + error_s:
            return regular_s
        # The median ignores the large compactions that follow a recovery or a rescale.
        affordable_s = statistics.median(self._checkpoint_times_s) / _MAX_CHECKPOINT_TIME_FRACTION
        return min(
            regular_s, max(slack_s - self._transit_s - error_s, _MIN_INTERVAL_FRACTION * regular_s, affordable_s)
        )
