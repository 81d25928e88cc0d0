"""Finds a limit on a forward group's throughput that more subtasks cannot raise."""

import math

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.costs import CONFIRMING_INTERVAL_COUNT
from streamscale.autoscaler.timing import Timing

# The gain of a rescale is log(capacity ratio) / log(parallelism ratio): 1 for linear scaling, 0 at a limit.
MIN_GAIN = 0.4
# Noise can cancel the gain of a smaller change of the parallelism.
PROBE_RATIO = 1.5
CONFIRMATION_S = 5.0
SATURATED_BUSY_FRACTION = 0.9


def limit_evidence_s(duration_s: float) -> float:
    """Return what an interval counts towards CONFIRMATION_S. However long it is, it can contain a stall."""
    return min(duration_s, CONFIRMATION_S / CONFIRMING_INTERVAL_COUNT)


class ExternalLimit(msgspec.Struct, frozen=True):
    """One scale-up without a gain raises a suspicion, since a cost may have risen with it. A second confirms it."""

    rate: float  # input records/s of the group
    parallelism: int  # the fewest subtasks known to reach rate
    probe_parallelism: int
    probe_time_s: float  # of the next probe, or at which an unconfirmed limit stops waiting for its probe
    probe_interval_s: float = 0.0  # 0 until the limit is confirmed

    def get_max_parallelism(self, now_s: float) -> int:
        return self.parallelism if self.probe_interval_s and now_s < self.probe_time_s else self.probe_parallelism


class LimitDetector(msgspec.Struct, frozen=True):
    """Compares the group's capacity, while it is the bottleneck, with a baseline at another parallelism.

    The capacity is the rate at which the busiest subtask would be saturated. The mean busy time would not do: behind
    a lock or a rate limiter, most subtasks are idle.
    """

    limit: ExternalLimit | None = None
    parallelism: int = 0
    capacity: float = 0.0  # smoothed
    bottleneck_s: float = 0.0  # at this parallelism; negative for the time since the group was the bottleneck
    # (parallelism, capacity). It stays until a comparison is conclusive, so several small scale-ups count as one.
    baseline: tuple[int, float] | None = None

    @property
    def is_comparing(self) -> bool:
        """Whether the last scale-up has gained nothing so far. Another rescale would restart the comparison."""
        if self.baseline is None or self.bottleneck_s <= 0 or self.parallelism < PROBE_RATIO * self.baseline[0]:
            return False
        return not self._has_gain(*self.baseline)

    def add_throughput(
        self, duration_s: float, parallelism: int, rate: float, busiest_fraction: float, is_bottleneck: bool
    ) -> "LimitDetector":
        if not (is_bottleneck or self.baseline or self.limit):
            return self
        step_s = limit_evidence_s(duration_s) * (1 if is_bottleneck else -1)
        history_s = self.bottleneck_s if parallelism == self.parallelism and self.bottleneck_s * step_s > 0 else 0.0
        weight = duration_s / (min(abs(history_s), CONFIRMATION_S) + duration_s)
        capacity = self.capacity + weight * ((rate / busiest_fraction if busiest_fraction else 0.0) - self.capacity)
        limit, baseline, bottleneck_s = self.limit, self.baseline, history_s + step_s
        if is_bottleneck and (baseline is None or baseline[0] == parallelism):
            baseline = (parallelism, capacity)
        elif bottleneck_s <= -CONFIRMATION_S:
            limit, baseline = limit if limit and limit.probe_interval_s else None, None
        if limit and abs(bottleneck_s) >= CONFIRMATION_S and capacity > PROBE_RATIO * limit.rate:
            limit = None
        return LimitDetector(limit, parallelism, capacity, bottleneck_s, baseline)

    def conclude_comparison(
        self, time_s: float, busiest_fraction: float, lead_s: float, timing: Timing
    ) -> "LimitDetector":
        if self.baseline is None or self.bottleneck_s < CONFIRMATION_S:
            return self
        limit, baseline_parallelism = self.limit, self.baseline[0]
        if self.parallelism < baseline_parallelism:
            if self.bottleneck_s < 2 * CONFIRMATION_S:
                return self
            # Epoch admission lowers the rate after a scale-down, so a loss must last, and saturate a subtask.
            if self._has_gain(*self.baseline) and busiest_fraction >= SATURATED_BUSY_FRACTION:
                limit = None
        elif self.parallelism >= PROBE_RATIO * baseline_parallelism and not self.is_comparing:
            limit = None
        elif limit and (self.is_comparing or (not limit.probe_interval_s and time_s >= limit.probe_time_s)):
            interval_s = min(max(2 * limit.probe_interval_s, timing.probe_interval_s), timing.memory_s)
            probe_parallelism = math.ceil(PROBE_RATIO * limit.parallelism)
            limit = ExternalLimit(limit.rate, limit.parallelism, probe_parallelism, time_s + interval_s, interval_s)
        elif self.is_comparing:
            probe_parallelism, rate = math.ceil(PROBE_RATIO * self.parallelism), max(self.capacity, self.baseline[1])
            limit = ExternalLimit(rate, baseline_parallelism, probe_parallelism, time_s + 2 * (lead_s + CONFIRMATION_S))
        else:
            return self
        return replace(self, limit=limit, baseline=(self.parallelism, self.capacity))

    def _has_gain(self, parallelism: int, capacity: float) -> bool:
        if min(capacity, self.capacity) <= 0:
            return True
        return math.log(self.capacity / capacity) / math.log(self.parallelism / parallelism) >= MIN_GAIN
