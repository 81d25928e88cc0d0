"""Unix time that never runs backwards, so that setting the system clock back does not stop epochs."""

import time

_SLEW_RATE = 0.1
# A forward step of more than this is followed once it has lasted this long. It expires savepoints and output for good.
_STEP_TOLERANCE_S = 600.0


class SteadyClock:
    """Follows a small forward step or a resume from suspend at once, and a backward step by running slow."""

    def __init__(self) -> None:
        self._time_s = time.time()
        self._uptime_s = time.clock_gettime(time.CLOCK_BOOTTIME)
        self._step_duration_s: float | None = None  # since a large forward step was first seen

    def get_time_s(self) -> float:
        previous_s, self._uptime_s = self._uptime_s, time.clock_gettime(time.CLOCK_BOOTTIME)
        elapsed_s, system_s = self._uptime_s - previous_s, time.time()
        if system_s > self._time_s + elapsed_s + _STEP_TOLERANCE_S:
            self._step_duration_s = 0.0 if self._step_duration_s is None else self._step_duration_s + elapsed_s
            if self._step_duration_s <= _STEP_TOLERANCE_S:
                self._time_s += elapsed_s
                return self._time_s
        self._step_duration_s = None
        self._time_s = max(system_s, self._time_s + (1 - _SLEW_RATE) * elapsed_s)
        return self._time_s
