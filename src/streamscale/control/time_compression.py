"""The durations that the policy gets when a scenario plays its traffic faster than real time."""

from streamscale.autoscaler.timing import build_timing, compress_duration

__all__ = ["build_timing", "compress_duration"]
