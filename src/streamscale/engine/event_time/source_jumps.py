"""When the records of an unconfirmed jump wait for an in-band watermark. No I/O; all times are monotonic.

A pause of the input counts as a jump only if the records before it were read late. Its records would then overtake
results that they follow in a timely run. Only a replay waits: after a fault, that would pause timely output.
"""

import math

from streamscale.connectors.event_clock import TOLERANCE_S
from streamscale.engine.event_time.series_times import CONFIRMATION_TIMEOUT_S

_MAX_WAIT_S = 3 * CONFIRMATION_TIMEOUT_S  # in one backlog, in which any number of series can end


class JumpWait:
    """One per reader."""

    def __init__(self, is_first_backlog: bool) -> None:
        self.is_first_backlog = is_first_backlog  # of a new source
        self._caught_up_at_s = math.inf  # since when the reader has read ahead to the end of its partitions
        self._waited_s = 0.0
        self._previous_wait_s = math.inf  # the time of the previous cut, if that ended at a jump

    def record_backlog(self) -> None:
        self._caught_up_at_s = math.inf

    def record_catch_up(self, now_s: float) -> None:
        self._caught_up_at_s = min(self._caught_up_at_s, now_s)
        if now_s > self._caught_up_at_s + CONFIRMATION_TIMEOUT_S:
            self._waited_s, self.is_first_backlog = 0.0, False

    def record_cut(self, ends_at_jump: bool, now_s: float) -> None:
        self._waited_s += max(0.0, now_s - self._previous_wait_s)
        self._previous_wait_s = now_s if ends_at_jump else math.inf

    def is_allowed(self, now_s: float, input_age_s: float) -> bool:
        """input_age_s is that of the latest record that the related sources have read ahead."""
        if not self.is_first_backlog and input_age_s < TOLERANCE_S:
            return False
        return now_s <= self._caught_up_at_s + CONFIRMATION_TIMEOUT_S and self._waited_s < _MAX_WAIT_S
