"""Estimates the offset between two hosts' clocks from the times in their messages. No I/O."""

import math
from collections import deque

_SAMPLE_INTERVAL_S = 0.5
_SAMPLE_COUNT = 30


class ClockOffset:
    """The shortest recent apparent transit time is taken for the offset."""

    def __init__(self) -> None:
        self._transit_times_s = deque[float](maxlen=_SAMPLE_COUNT)  # the shortest of each interval
        self._min_transit_s = math.inf  # of those
        self._interval_start_s = -math.inf  # by the sender's clock, so that a burst of delayed messages has many

    def convert_time(self, sent_at_s: float, received_at_s: float) -> float:
        """Record a message, and return sent_at_s by the receiver's clock."""
        transit_s, times_s = received_at_s - sent_at_s, self._transit_times_s
        if abs(sent_at_s - self._interval_start_s) < _SAMPLE_INTERVAL_S:
            transit_s = min(transit_s, times_s.pop())
        else:
            self._interval_start_s = sent_at_s
        is_min_expiring = len(times_s) == _SAMPLE_COUNT and times_s[0] == self._min_transit_s
        times_s.append(transit_s)
        self._min_transit_s = min(times_s) if is_min_expiring else min(self._min_transit_s, transit_s)
        return sent_at_s + self._min_transit_s
