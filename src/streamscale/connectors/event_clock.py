"""The wall clock that sources use for event times. A watermark cannot return, so it must not follow a clock step."""

import time

# An event time or a clock step of more than this is implausible, and a step is accepted once it has lasted this long.
TOLERANCE_S = 600.0
_MAX_ADJUSTMENT_S = 1.0


class EventClock:
    """Follows small adjustments of the system clock at once, a forward step after TOLERANCE_S, and no backward step."""

    def __init__(self) -> None:
        self._agreed_at_s = time.clock_gettime(time.CLOCK_BOOTTIME)
        self._offset_s = time.time() - self._agreed_at_s

    def get_time_ms(self) -> int:
        uptime_s = time.clock_gettime(time.CLOCK_BOOTTIME)
        step_s = time.time() - uptime_s - self._offset_s
        if step_s <= _MAX_ADJUSTMENT_S or uptime_s - self._agreed_at_s > TOLERANCE_S:
            self._agreed_at_s = uptime_s
            if step_s >= -_MAX_ADJUSTMENT_S:
                self._offset_s += step_s
        return round((uptime_s + self._offset_s) * 1000)

    def get_max_time_ms(self) -> int:
        """Like get_time_ms, but with a forward step at once. That may be a correction, so it bounds valid times."""
        return max(self.get_time_ms(), round(time.time() * 1000))
