"""The capacity that a forward group loses to the slow periods of its nodes. See journal/uneven-machines.md."""

import math

# In multiples of JobMetrics.speed_variation: the loss until shifts have followed a change, and, over the square root
# of the group's subtasks, the loss while several of its nodes are slow together.
SHIFT_DELAY_LOSS = 1.7
SLOW_PERIOD_LOSS = 2.6
MIN_USABLE_FRACTION = 0.5


def compute_usable_fraction(speed_variation: float, parallelism: int) -> float:
    """A single subtask has no shifts, and usually shares its worker, whose other groups give way."""
    if parallelism == 1:
        return 1.0
    loss = speed_variation * (SHIFT_DELAY_LOSS + SLOW_PERIOD_LOSS / math.sqrt(parallelism))
    return max(1 - loss, MIN_USABLE_FRACTION)
