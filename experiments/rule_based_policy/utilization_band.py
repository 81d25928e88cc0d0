"""The range around the target utilization within which a job is left alone."""

import msgspec

UPPER_HEADROOM_SHARE = 0.3
RISK_HEADROOM_SHARE = 0.65
MIN_WIDTH = 0.1
MAX_WIDTH = 0.2


class UtilizationBand(msgspec.Struct, frozen=True):
    target: float
    upper: float  # a sustained utilization above it causes a scale-up
    risk: float  # any current or forecast utilization above it causes a scale-up
    width: float  # the relative change of load that scales the steps in both directions

    def get_upper_limit(self, parallelism: int) -> float:
        """Return upper, raised for a group so small that one more subtask takes it far below the target."""
        centered = self.target * (parallelism + 1) / (parallelism + 0.5)
        return min(max(centered, self.upper), (self.upper + self.risk) / 2)


def build_band(target: float) -> UtilizationBand:
    headroom = 1 - target
    upper = min(target + UPPER_HEADROOM_SHARE * headroom, target * (1 + MAX_WIDTH))
    return UtilizationBand(target, upper, target + RISK_HEADROOM_SHARE * headroom, max(upper / target - 1, MIN_WIDTH))
