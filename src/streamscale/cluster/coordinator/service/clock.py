"""Unix time that never runs backwards, so that setting the system clock back does not stop epochs."""

import time

_SLEW_RATE = 0.1


class SteadyClock:
    """Follows a forward step, such as a resume from suspend, at once, and a backward step by running slow."""

    def __init__(self) -> None:
        self._time_s = time.time()
        self._monotonic_s = time.monotonic()

    def get_time_s(self) -> float:
        previous_s, self._monotonic_s = self._monotonic_s, time.monotonic()
        self._time_s = max(time.time(), self._time_s + (1 - _SLEW_RATE) * (self._monotonic_s - previous_s))
        return self._time_s
