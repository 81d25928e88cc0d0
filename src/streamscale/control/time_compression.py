"""The durations that the policies and the control loop get when a scenario plays its traffic faster than real time."""

from functools import cache

from msgspec.structs import asdict, astuple, replace

from streamscale.autoscaler.settings import FlinkRulesSettings
from streamscale.autoscaler.timing import Timing

# Metrics arrive once a second and a rescale takes seconds, however fast the traffic is played.
MIN_TIMING = Timing(
    smoothing_s=6,
    trend_s=60,
    confirmation_s=4,
    reversal_window_s=36,
    undo_window_s=20,
    rescale_cost_s=0.1,
    probe_interval_s=90,
    memory_s=300,
    evidence_s=20,
    day_s=0,
)


def compress_duration(curve_s: float, minimum_s: float, time_scale: float) -> float:
    """Return curve_s in wall-clock seconds, but at least minimum_s."""
    return max(curve_s / time_scale, minimum_s)


@cache
def build_timing(time_scale: float) -> Timing:
    durations_s = zip(astuple(Timing()), astuple(MIN_TIMING), strict=True)
    return Timing(*(compress_duration(curve_s, minimum_s, time_scale) for curve_s, minimum_s in durations_s))


def compress_flink_rules(rules: FlinkRulesSettings, time_scale: float) -> FlinkRulesSettings:
    return replace(rules, **{name: value / time_scale for name, value in asdict(rules).items() if name.endswith("_s")})
