"""Tells a backlog that recurs from a single one."""

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.config import STEADY_LAG_S, JobConfig


class BacklogHistory(msgspec.Struct, frozen=True, gc=False):
    """A backlog lasts from a lag above the freshness target until the lag is steady again."""

    has_caught_up: bool = False  # until then, a backlog is that of the job's start
    is_initial: bool = False  # the latest one is that
    is_active: bool = False
    time_s: float | None = None  # at which the latest one last existed
    is_recurring: bool = False  # the latest one began soon after the one before it

    def has_backlog_since(self, time_s: float) -> bool:
        return self.time_s is not None and self.time_s >= time_s

    def add_lag(self, config: JobConfig, now_s: float, lag_s: float, has_steady_size: bool) -> "BacklogHistory":
        if lag_s <= STEADY_LAG_S:
            return replace(self, has_caught_up=self.has_caught_up or has_steady_size, is_active=False)
        if self.is_active:
            return replace(self, time_s=now_s)
        if lag_s <= config.settings.freshness_target_s:
            return self
        # Most jobs start with a backlog, so it counts as a producer's first batch only if the next follows closely.
        max_gap_s = config.timing.smoothing_s if self.is_initial else config.timing.reversal_window_s
        is_recurring = self.has_backlog_since(now_s - max_gap_s)
        return replace(self, is_initial=not self.has_caught_up, is_active=True, time_s=now_s, is_recurring=is_recurring)
