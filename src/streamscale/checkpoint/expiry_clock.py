"""The time by which savepoints and output expire. A deletion is final, so this clock may be late, but not early."""

import time
from typing import NamedTuple

_CONFIRMATION_S = 600.0
_MAX_DRIFT_S = 1.0  # between two readings
_MAX_RESTART_S = 60.0  # downtime that needs no confirmation


class ExpiryClockState(NamedTuple):
    time_s: float = 0.0
    # The system clock has been at least step_s ahead of time_s for step_duration_s.
    step_s: float = 0.0
    step_duration_s: float = 0.0


class _FollowedStep(NamedTuple):
    uptime_s: float
    previous_offset_s: float  # of the time from the uptime


class ExpiryClock:
    """Follows a backward step of the system clock at once, and a forward one after it has lasted _CONFIRMATION_S.

    Downtime since an earlier process's state cannot be told from a forward step, and counts as one.
    Once that is confirmed, a further step cannot be downtime, and must last later_confirmation_s.
    """

    def __init__(self, state: ExpiryClockState, later_confirmation_s: float = _CONFIRMATION_S) -> None:
        self._confirmation_s, self._later_confirmation_s = _CONFIRMATION_S, later_confirmation_s
        self.state = state._replace(time_s=state.time_s + _MAX_RESTART_S)
        self._uptime_s = time.clock_gettime(time.CLOCK_BOOTTIME)
        self._is_start_confirmed = False
        self._steps: list[_FollowedStep] = []  # since the confirmed start

    def compute_step_s(self, duration_s: float) -> float:
        """Return how much of an age is due to steps, and not to elapsed time, for what is up to duration_s old."""
        offset_s = self.state.time_s - self._uptime_s
        recent_steps = (step for step in self._steps if self._uptime_s - step.uptime_s < duration_s)
        return max([0.0, *(offset_s - step.previous_offset_s for step in recent_steps)])

    def get_time_s(self) -> float:
        previous_s, self._uptime_s = self._uptime_s, time.clock_gettime(time.CLOCK_BOOTTIME)
        elapsed_s, system_s = self._uptime_s - previous_s, time.time()
        time_s = self.state.time_s + elapsed_s
        step_s, duration_s = system_s - time_s, 0.0
        if self.state.step_s:
            step_s, duration_s = min(step_s, self.state.step_s), self.state.step_duration_s + elapsed_s
        if step_s <= _MAX_DRIFT_S or duration_s >= self._confirmation_s:
            if step_s > _MAX_DRIFT_S and self._is_start_confirmed:
                self._steps.append(_FollowedStep(self._uptime_s, time_s - self._uptime_s))
            self._confirmation_s, self._is_start_confirmed = self._later_confirmation_s, True
            self.state = ExpiryClockState(time_s + step_s)
        else:
            self.state = ExpiryClockState(time_s, step_s, duration_s)
        return self.state.time_s
