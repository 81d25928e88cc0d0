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
    burst_interval_s: float  # a scale-down that is undone within it was made between two bursts
    rescale_cost_s: float  # the cost of a rescale without a pause, in seconds of the whole job's slots
    rescale_history_s: float  # time constant with which past rescales are forgotten
    probe_interval_s: float  # until an external limit is first probed
    memory_s: float  # lifetime of findings that cannot be measured continuously


PATTERN_BIN_CURVE_S = 600.0


def compress_duration(curve_s: float, minimum_s: float, time_scale: float) -> float:
    """Return curve_s in wall-clock seconds, but at least minimum_s."""
    return max(curve_s / time_scale, minimum_s)


def build_timing(time_scale: float) -> Timing:
    """Compress durations that follow the traffic by time_scale, down to what a measurement needs."""
    # The time constant that balances a trend filter's lag against noise falls with this power of time_scale.
    min_smoothing_s = min(max(230 / time_scale**0.75, 1.5), 5)
    return Timing(
        trend_smoothing_s=compress_duration(400, min_smoothing_s, time_scale),
        cost_smoothing_s=compress_duration(60, 6, time_scale),
        confirmation_s=compress_duration(120, 4, time_scale),
        outage_memory_s=compress_duration(1800, 20, time_scale),
        outage_hold_s=compress_duration(5400, 20, time_scale),
        pattern_bin_s=compress_duration(PATTERN_BIN_CURVE_S, 0, time_scale),
        max_window_s=compress_duration(900, 75, time_scale),
        reversal_window_s=compress_duration(720, 36, time_scale),
        burst_interval_s=compress_duration(360, 0, time_scale),
        rescale_cost_s=compress_duration(30, 0.1, time_scale),
        rescale_history_s=compress_duration(21600, 30, time_scale),
        probe_interval_s=compress_duration(900, 90, time_scale),
        memory_s=compress_duration(21600, 300, time_scale),
    )
