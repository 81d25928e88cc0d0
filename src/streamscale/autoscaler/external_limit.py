"""Finds a limit on a forward group's throughput that more subtasks cannot raise."""

import math

import msgspec

from streamscale.autoscaler.timing import Timing

# The gain of a rescale is log(capacity ratio) / log(parallelism ratio): 1 for linear scaling, 0 at a limit.
MAX_LIMITED_GAIN = 0.25
MIN_UNLIMITED_GAIN = 0.5
MIN_SIZE_RATIO = 1.15
CONCLUSIVE_SIZE_RATIO = 1.8
CONCLUSIVE_BUSY_FRACTION = 0.9
LIFTED_RATE_RATIO = 1.35
PROBE_SIZE_RATIO = 1.3
THROUGHPUT_SMOOTHING_S = 4.0
MIN_BOTTLENECK_S = 2.5
# After a rescale, the group has this long to become the bottleneck again.
COMPARISON_TIMEOUT_S = 8.0
MIN_UNSATURATED_S = 8.0


class ExternalLimit(msgspec.Struct):
    rate: float  # input records/s of the group
    parallelism: int  # the fewest subtasks known to reach rate
    probe_time_s: float
    probe_interval_s: float

    def get_max_parallelism(self, now_s: float) -> int:
        return self.parallelism if now_s < self.probe_time_s else math.ceil(self.parallelism * PROBE_SIZE_RATIO)


class Capacity(msgspec.Struct, gc=False):
    parallelism: int
    rate: float


class LimitDetector(msgspec.Struct):
    """Compares the group's throughput before and after a rescale, while it is the bottleneck of a backlogged job.

    Busy time cannot replace throughput here: behind a lock or a rate limiter, most subtasks are idle.
    """

    limit: ExternalLimit | None = None
    parallelism: int = 0
    throughput: float = 0.0
    measured_s: float = 0.0  # at parallelism
    bottleneck_s: float = 0.0
    previous: Capacity | None = None  # at the previous parallelism, until it has been compared
    baseline: Capacity | None = None  # the highest throughput at the lowest parallelism since it is the bottleneck
    unsaturated_s: float = 0.0  # as the bottleneck at parallelism, with no subtask at CONCLUSIVE_BUSY_FRACTION
    last_bottleneck_time_s: float = 0.0

    def add_throughput(
        self, time_s: float, duration_s: float, current: Capacity, busiest_fraction: float, timing: Timing
    ) -> None:
        """Add an interval. busiest_fraction is 0 unless the group is the bottleneck."""
        is_bottleneck = busiest_fraction > 0
        if current.parallelism != self.parallelism:
            self.previous = Capacity(self.parallelism, self.throughput) if self.bottleneck_s else None
            self.parallelism, self.measured_s, self.bottleneck_s = current.parallelism, 0.0, 0.0
            self.unsaturated_s = 0.0
        # Intervals from before the group became the bottleneck do not show its capacity.
        history_s = min(self.bottleneck_s if is_bottleneck else self.measured_s, THROUGHPUT_SMOOTHING_S)
        self.throughput += (current.rate - self.throughput) * duration_s / (history_s + duration_s)
        self.measured_s += duration_s
        self.bottleneck_s = self.bottleneck_s + duration_s if is_bottleneck else 0.0
        if (
            self.previous
            and self.bottleneck_s >= MIN_BOTTLENECK_S
            and self._is_conclusive(self.previous, busiest_fraction)
        ):
            self.compare_capacities(time_s, self.previous, Capacity(self.parallelism, self.throughput), timing)
            self.previous = None
        elif self.measured_s > COMPARISON_TIMEOUT_S:
            self.previous = None
        if history_s >= MIN_BOTTLENECK_S:
            self.check_limit(self.throughput)
        self.unsaturated_s = self.unsaturated_s + duration_s if 0 < busiest_fraction < CONCLUSIVE_BUSY_FRACTION else 0.0
        if is_bottleneck:
            self.last_bottleneck_time_s = time_s
            self._compare_with_baseline(time_s, timing)
        elif time_s - self.last_bottleneck_time_s > COMPARISON_TIMEOUT_S:
            self.baseline = None

    def compare_capacities(self, time_s: float, before: Capacity, after: Capacity, timing: Timing) -> None:
        size_change = math.log(after.parallelism / before.parallelism)
        if abs(size_change) < math.log(MIN_SIZE_RATIO) or min(before.rate, after.rate) <= 0:
            return
        rate_ratio = after.rate / before.rate
        gain = math.log(rate_ratio) / size_change
        if gain >= MIN_UNLIMITED_GAIN:
            self.limit = None
        elif gain <= MAX_LIMITED_GAIN and size_change > 0:
            interval_s = (
                min(2 * self.limit.probe_interval_s, timing.memory_s) if self.limit else timing.probe_interval_s
            )
            sufficient = math.ceil(before.parallelism * (rate_ratio if rate_ratio > MIN_SIZE_RATIO else 1))
            self.limit = ExternalLimit(max(before.rate, after.rate), sufficient, time_s + interval_s, interval_s)

    def set_baseline(self, time_s: float, capacity: Capacity) -> None:
        self.baseline, self.last_bottleneck_time_s = capacity, time_s

    def check_limit(self, capacity_rate: float) -> None:
        """Forget the limit if capacity_rate clearly exceeds it."""
        if self.limit and capacity_rate > LIFTED_RATE_RATIO * self.limit.rate:
            self.limit = None

    def _compare_with_baseline(self, time_s: float, timing: Timing) -> None:
        """Compare several scale-ups as one. Each can be too small to be conclusive, until the cluster is full."""
        if self.bottleneck_s < MIN_BOTTLENECK_S:
            return
        baseline, current = self.baseline, Capacity(self.parallelism, self.throughput)
        if baseline is None or current.parallelism < baseline.parallelism:
            self.baseline = current
        elif current.parallelism == baseline.parallelism:
            baseline.rate = max(baseline.rate, current.rate)
        elif (
            self.limit is None
            and self.unsaturated_s >= MIN_UNSATURATED_S
            and current.parallelism >= CONCLUSIVE_SIZE_RATIO * baseline.parallelism
        ):
            self.compare_capacities(time_s, baseline, current, timing)
            if self.limit:
                self.baseline = self.previous = None

    def _is_conclusive(self, previous: Capacity, busiest_fraction: float) -> bool:
        """A small scale-up of an unsaturated group can also lose its gain to an overloaded machine."""
        is_saturated = busiest_fraction >= CONCLUSIVE_BUSY_FRACTION
        if self.parallelism < previous.parallelism:
            # Epoch admission lowers the throughput for several seconds after a scale-down.
            return is_saturated or self.measured_s > COMPARISON_TIMEOUT_S
        is_large = self.parallelism >= CONCLUSIVE_SIZE_RATIO * previous.parallelism
        return self.limit is not None or is_large or is_saturated
