"""The time constants of the default policy."""

import msgspec


class Timing(msgspec.Struct, frozen=True):
    """Wall-clock durations."""

    trend_smoothing_s: float  # time constant of the sustained arrival rate
    cost_smoothing_s: float  # time constant of operator costs
    confirmation_s: float  # after a step in the arrival rate, until the new rate counts as sustained
    outage_memory_s: float  # time constant with which the rate before an outage is forgotten
    outage_hold_s: float  # capacity is kept for this long after a source stops
    pattern_bin_s: float
    max_window_s: float  # a window that has not fired for this long is measured without a firing
    reversal_window_s: float  # a group changes direction within it only if its load has changed
    rescale_cost_s: float  # the cost of a rescale without a pause, in seconds of the whole job's slots
    rescale_history_s: float  # time constant with which past rescales are forgotten
    probe_interval_s: float  # until an external limit is first probed
    memory_s: float  # lifetime of findings that cannot be measured continuously


PATTERN_BIN_CURVE_S = 600.0


def build_timing(time_scale: float) -> Timing:
    """Compress durations that follow the traffic by time_scale, down to what a measurement needs."""

    def compress_duration(curve_s: float, minimum_s: float) -> float:
        return max(curve_s / time_scale, minimum_s)

    return Timing(
        trend_smoothing_s=compress_duration(400, 5),
        cost_smoothing_s=compress_duration(60, 6),
        confirmation_s=compress_duration(120, 4),
        outage_memory_s=compress_duration(1800, 20),
        outage_hold_s=compress_duration(5400, 20),
        pattern_bin_s=compress_duration(PATTERN_BIN_CURVE_S, 0),
        max_window_s=compress_duration(900, 75),
        reversal_window_s=compress_duration(720, 36),
        rescale_cost_s=compress_duration(30, 0.1),
        rescale_history_s=compress_duration(21600, 30),
        probe_interval_s=compress_duration(900, 90),
        memory_s=compress_duration(21600, 300),
    )
