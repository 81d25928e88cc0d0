"""Finds a limit on a forward group's throughput that more subtasks cannot raise."""

import math

import msgspec

from experiments.rule_based_policy.timing import Timing

# The gain of a rescale is log(rate ratio) / log(parallelism ratio): 1 for linear scaling, 0 at a limit.
MAX_LIMITED_GAIN = 0.25
MIN_UNLIMITED_GAIN = 0.5
MIN_SIZE_RATIO = 1.15
# Noise or a rising cost can cancel the gain of a smaller scale-up, so that one only confirms a known limit.
NEW_LIMIT_SIZE_RATIO = 1.5
# Epoch admission lowers the rate after a scale-down, so a fall ends a limit only if a subtask is this busy.
MIN_LOSS_BUSY_FRACTION = 0.9
LIFTED_RATE_RATIO = 1.35
PROBE_SIZE_RATIO = 1.3
THROUGHPUT_SMOOTHING_S = 4.0
MIN_BOTTLENECK_S = 2.5
# Throughput dips after any rescale, so a low rate counts only if it lasts this long.
CONFIRMATION_S = 5.0
# The baseline is replaced once the group has not been the bottleneck, or has been smaller, for this long.
COMPARISON_TIMEOUT_S = 8.0


class ExternalLimit(msgspec.Struct):
    rate: float  # input records/s of the group
    parallelism: int  # the fewest subtasks known to reach rate
    probe_time_s: float
    probe_interval_s: float

    def get_max_parallelism(self, now_s: float) -> int:
        return self.parallelism if now_s < self.probe_time_s else math.ceil(self.parallelism * PROBE_SIZE_RATIO)


class Throughput(msgspec.Struct, gc=False):
    parallelism: int
    rate: float  # input records/s of the group
    busiest_fraction: float = 1.0  # the busy fraction of its busiest subtask

    def get_capacity(self) -> float:
        """Return the rate at which the busiest subtask would be saturated."""
        return self.rate / self.busiest_fraction if self.busiest_fraction else 0.0


class LimitDetector(msgspec.Struct):
    """Compares the group's throughput, while it is the bottleneck, with a baseline at another parallelism.

    At a limit, a scale-up raises neither the rate nor the capacity of the busiest subtask. If epoch admission or an
    overloaded machine holds the rate down, that subtask becomes less busy instead. The mean busy time cannot tell the
    two apart: behind a lock or a rate limiter, most subtasks are idle.
    """

    limit: ExternalLimit | None = None
    current: Throughput = msgspec.field(default_factory=lambda: Throughput(0, 0.0))  # smoothed
    # It stays until a comparison is conclusive, so several small scale-ups are compared as one.
    baseline: Throughput | None = None
    measured_s: float = 0.0  # at the current parallelism
    bottleneck_s: float = 0.0
    limited_s: float = 0.0  # for how long the comparison has shown a limit that is not confirmed yet
    throughput_loss_s: float = 0.0  # for how long it has shown that a scale-down cost throughput
    last_bottleneck_time_s: float = 0.0

    @property
    def is_confirming_limit(self) -> bool:
        """Whether the last scale-up has gained nothing so far. Another rescale would restart the comparison."""
        return self.limited_s > 0 and self.bottleneck_s > 0

    def add_throughput(
        self, time_s: float, duration_s: float, sample: Throughput, is_bottleneck: bool, timing: Timing
    ) -> None:
        previous = self.current
        if sample.parallelism != previous.parallelism:
            self.measured_s = self.bottleneck_s = self.limited_s = self.throughput_loss_s = 0.0
        if is_bottleneck or not self.measured_s:
            self.last_bottleneck_time_s = time_s
        # Intervals from before the group became the bottleneck do not show its capacity.
        history_s = min(self.bottleneck_s if is_bottleneck else self.measured_s, THROUGHPUT_SMOOTHING_S)
        weight = duration_s / (history_s + duration_s)
        self.current = current = Throughput(
            sample.parallelism,
            previous.rate + weight * (sample.rate - previous.rate),
            previous.busiest_fraction + weight * (sample.busiest_fraction - previous.busiest_fraction),
        )
        self.measured_s += duration_s
        self.bottleneck_s = self.bottleneck_s + duration_s if is_bottleneck else 0.0
        baseline = self.baseline
        if baseline and self.bottleneck_s >= MIN_BOTTLENECK_S:
            self._compare_with_baseline(time_s, duration_s, baseline, timing)
        if (
            baseline is None
            or current.parallelism == baseline.parallelism
            or time_s - self.last_bottleneck_time_s > COMPARISON_TIMEOUT_S
            or (current.parallelism < baseline.parallelism and self.measured_s > COMPARISON_TIMEOUT_S)
        ):
            self._replace_baseline()
        if history_s >= MIN_BOTTLENECK_S:
            self.clear_limit_if_exceeded(current.rate)

    def clear_limit_if_exceeded(self, capacity_rate: float) -> None:
        """Forget the limit if capacity_rate clearly exceeds it."""
        if self.limit and capacity_rate > LIFTED_RATE_RATIO * self.limit.rate:
            self.limit = None

    def _replace_baseline(self) -> None:
        self.baseline, self.limited_s = self.current, 0.0

    def _compare_with_baseline(self, time_s: float, duration_s: float, baseline: Throughput, timing: Timing) -> None:
        current = self.current
        size_change = math.log(current.parallelism / baseline.parallelism)
        if abs(size_change) < math.log(MIN_SIZE_RATIO) or min(baseline.get_capacity(), current.get_capacity()) <= 0:
            return
        rate_gain = math.log(current.rate / baseline.rate) / size_change
        gains = (rate_gain, math.log(current.get_capacity() / baseline.get_capacity()) / size_change)
        is_conclusive = current.parallelism >= (1 if self.limit else NEW_LIMIT_SIZE_RATIO) * baseline.parallelism
        is_limited = is_conclusive and min(gains) <= MAX_LIMITED_GAIN and max(gains) < MIN_UNLIMITED_GAIN
        has_lost_throughput = (
            size_change < 0 and rate_gain >= MIN_UNLIMITED_GAIN and current.busiest_fraction >= MIN_LOSS_BUSY_FRACTION
        )
        # One interval confirms nothing, however long it is: it can contain a stall.
        step_s = min(duration_s, CONFIRMATION_S / 2)
        self.limited_s = self.limited_s + step_s if is_limited else 0.0
        self.throughput_loss_s = self.throughput_loss_s + step_s if has_lost_throughput else 0.0
        if self.limited_s >= CONFIRMATION_S:
            self._set_limit(time_s, baseline, timing)
            self._replace_baseline()
        elif self.throughput_loss_s >= CONFIRMATION_S or (size_change > 0 and rate_gain >= MIN_UNLIMITED_GAIN):
            self.limit = None
            self._replace_baseline()

    def _set_limit(self, time_s: float, baseline: Throughput, timing: Timing) -> None:
        interval_s = min(2 * self.limit.probe_interval_s, timing.memory_s) if self.limit else timing.probe_interval_s
        rate_ratio = self.current.rate / baseline.rate
        parallelism = math.ceil(baseline.parallelism * (rate_ratio if rate_ratio > MIN_SIZE_RATIO else 1))
        self.limit = ExternalLimit(max(baseline.rate, self.current.rate), parallelism, time_s + interval_s, interval_s)
