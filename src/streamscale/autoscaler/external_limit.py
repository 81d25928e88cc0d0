"""Finds a limit on a forward group's throughput that more subtasks cannot raise."""

import math

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.steps import CONFIRMING_INTERVAL_COUNT
from streamscale.autoscaler.timing import Timing

# The gain of a rescale is log(capacity ratio) / log(parallelism ratio): 1 for linear scaling, 0 at a limit.
MIN_GAIN = 0.4
# Noise can cancel the gain of a smaller change of the parallelism.
PROBE_RATIO = 1.5
CONFIRMATION_S = 5.0
SATURATED_BUSY_FRACTION = 0.9
# A rate that stays this fraction below its own mean for this long shows a rising cost: a limit is constant.
MIN_FALL_FRACTION = 0.02
MIN_FALL_S = 0.65 * CONFIRMATION_S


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


class Throughput(msgspec.Struct, frozen=True, gc=False):
    parallelism: int = 0
    rate: float = 0.0
    busiest_fraction: float = 0.0
    mean_fraction: float = 0.0
    falling_s: float = 0.0  # of consecutive samples below rate; it stays once it has reached MIN_FALL_S

    def add_sample(self, sample: "Throughput", weight: float) -> "Throughput":
        return Throughput(
            sample.parallelism,
            self.rate + weight * (sample.rate - self.rate),
            self.busiest_fraction + weight * (sample.busiest_fraction - self.busiest_fraction),
            self.mean_fraction + weight * (sample.mean_fraction - self.mean_fraction),
        )

    def gains_from(self, other: "Throughput") -> bool:
        """Return whether the rate itself follows the parallelism."""
        return self.rate >= other.rate * math.pow(self.parallelism / other.parallelism, MIN_GAIN)

    def scales_from(self, other: "Throughput") -> bool:
        """Return whether the rates that would saturate the busiest and the mean subtask both follow the parallelism.

        Behind a rate limiter, one subtask waits and the others are idle. Behind a lock, all wait for a part of the
        time. If admission or an overloaded machine lowers the rate instead, both fractions fall with it.
        """
        if min(self.rate, self.mean_fraction, other.rate, other.mean_fraction) <= 0:
            return True
        busy_ratios = self.busiest_fraction / other.busiest_fraction, self.mean_fraction / other.mean_fraction
        size_ratio = self.parallelism / other.parallelism
        return all(math.log(self.rate / other.rate / ratio, size_ratio) >= MIN_GAIN for ratio in busy_ratios)


class LimitDetector(msgspec.Struct, frozen=True):
    """Compares the group's throughput, while it is the bottleneck, with that at another parallelism."""

    limit: ExternalLimit | None = None
    current: Throughput = Throughput()  # smoothed
    bottleneck_s: float = 0.0  # at this parallelism; negative for the time since the group was the bottleneck
    # It stays until a comparison is conclusive, so several small scale-ups count as one.
    reference: Throughput | None = None

    @property
    def is_comparing(self) -> bool:
        """Whether the last scale-up has gained nothing so far. Another rescale would restart the comparison."""
        current, reference = self.current, self.reference
        if reference is None or self.bottleneck_s <= 0 or current.parallelism < PROBE_RATIO * reference.parallelism:
            return False
        # Only a higher rate refutes a limit: with more subtasks, each can also spend less of its time waiting.
        return bool(self.limit and not current.gains_from(reference)) or not current.scales_from(reference)

    def has_growing_waits(self, parallelism: int, rate: float, mean_fraction: float) -> bool:
        """Return whether the busy time per record has grown with the parallelism, which no hot key explains."""
        base = Throughput(self.limit.parallelism, self.limit.rate, 1.0, 1.0) if self.limit else self.reference
        if base is None or parallelism < PROBE_RATIO * base.parallelism:
            return False
        min_gain = math.pow(parallelism / base.parallelism, MIN_GAIN)
        return rate * base.mean_fraction < min_gain * base.rate * mean_fraction

    def add_throughput(self, duration_s: float, sample: Throughput, is_bottleneck: bool) -> "LimitDetector":
        if not (is_bottleneck or self.reference or self.limit):
            return self
        step_s = limit_evidence_s(duration_s) * (1 if is_bottleneck else -1)
        is_continued = sample.parallelism == self.current.parallelism and self.bottleneck_s * step_s > 0
        history_s = self.bottleneck_s * is_continued
        current = self.current.add_sample(sample, duration_s / (min(abs(history_s), CONFIRMATION_S) + duration_s))
        if is_continued and (
            self.current.falling_s >= MIN_FALL_S or sample.rate < (1 - MIN_FALL_FRACTION) * self.current.rate
        ):
            current = replace(current, falling_s=self.current.falling_s + abs(step_s))
        limit, reference, bottleneck_s = self.limit, self.reference, history_s + step_s
        if is_bottleneck and (reference is None or reference.parallelism == current.parallelism):
            reference = current
        elif bottleneck_s <= -CONFIRMATION_S:
            limit, reference = limit if limit and limit.probe_interval_s else None, None
        # The rate of a group that is not the bottleneck is only that of the arrivals.
        used_fraction = 1.0 if is_bottleneck else current.busiest_fraction
        if limit and abs(bottleneck_s) >= CONFIRMATION_S and current.rate > PROBE_RATIO * limit.rate * used_fraction:
            limit = None
        return LimitDetector(limit, current, bottleneck_s, reference)

    def add_single_subtask_rate(self, rate: float, busy_fraction: float) -> "LimitDetector":
        """Use the true rate of a group's only subtask as the reference, unless it is measured as the bottleneck."""
        if self.bottleneck_s > 0 or self.limit or min(rate, busy_fraction) <= 0:
            return self
        return replace(self, reference=Throughput(1, rate / busy_fraction, 1.0, 1.0))

    def conclude_comparison(
        self, time_s: float, lead_s: float, timing: Timing, may_be_cold: bool = False
    ) -> "LimitDetector":
        """may_be_cold is whether cache misses can explain a missing gain. No limit is confirmed while it is true."""
        limit, current, reference = self.limit, self.current, self.reference
        if reference is None or self.bottleneck_s < CONFIRMATION_S:
            return self
        next_parallelism, deadline_s = (
            math.ceil(PROBE_RATIO * current.parallelism),
            time_s + 2 * (lead_s + CONFIRMATION_S),
        )
        has_fallen = max(current.falling_s, reference.falling_s) >= MIN_FALL_S
        if current.parallelism < reference.parallelism:
            if self.bottleneck_s < 2 * CONFIRMATION_S:
                return self
            # Epoch admission lowers the rate after a scale-down, so a loss must last, and saturate a subtask.
            if current.scales_from(reference) and current.busiest_fraction >= SATURATED_BUSY_FRACTION:
                limit = None
        elif current.parallelism >= PROBE_RATIO * reference.parallelism and not self.is_comparing:
            if not current.gains_from(reference):
                return self  # subtasks can be less busy for a while, and a full cluster allows no other comparison
            limit = None
        elif limit and not limit.probe_interval_s and self.is_comparing and has_fallen:
            limit = replace(limit, probe_parallelism=next_parallelism, probe_time_s=deadline_s)
        elif limit and (self.is_comparing or (not limit.probe_interval_s and time_s >= limit.probe_time_s)):
            if may_be_cold:
                return self
            interval_s = min(max(2 * limit.probe_interval_s, timing.probe_interval_s), timing.memory_s)
            probe_parallelism = math.ceil(PROBE_RATIO * limit.parallelism)
            limit = ExternalLimit(limit.rate, limit.parallelism, probe_parallelism, time_s + interval_s, interval_s)
        elif self.is_comparing:
            limit = ExternalLimit(
                max(current.rate, reference.rate), reference.parallelism, next_parallelism, deadline_s
            )
        else:
            return self
        return replace(self, limit=limit, reference=current)
