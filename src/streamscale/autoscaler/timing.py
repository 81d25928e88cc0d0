"""The time constants of the default policy."""

import msgspec

from streamscale.autoscaler.settings import DAY_S

# The shortest time over which a rate or a cost is accepted.
MIN_MEASURED_S = 2.5


class Timing(msgspec.Struct, frozen=True):
    """Wall-clock durations. The defaults suit traffic in real time."""

    smoothing_s: float = 60.0  # time constant of operator costs
    trend_s: float = 1800.0  # the longest history to which a trend is fitted
    confirmation_s: float = 120.0  # a scale-down needs a trend that has lasted this long
    reversal_window_s: float = 720.0  # a group changes direction within it only if its load has changed
    undo_window_s: float = 5400.0  # a scale-down that is undone within it delays the next
    rescale_cost_s: float = 15.0  # the cost of a rescale without a pause, in seconds of the whole job's slots
    probe_interval_s: float = 900.0  # until an external limit is first probed
    memory_s: float = 21600.0  # lifetime of findings that cannot be measured continuously
    evidence_s: float = 3600.0  # the shortest time in which a new job gives up its initial headroom
    day_s: float = DAY_S  # the period of the daily pattern, and the time constant of measured risk
