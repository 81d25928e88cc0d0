"""Estimates one source's arrival rate and backlog."""

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.batches import BatchFilter
from streamscale.autoscaler.config import STEADY_LAG_S, JobConfig
from streamscale.autoscaler.daily_pattern import DailyPattern
from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.autoscaler.samples import Interval
from streamscale.autoscaler.stalls import StallFilter
from streamscale.autoscaler.timing import MIN_MEASURED_S
from streamscale.autoscaler.trend import Trend

# One of more than two partitions that has this share of the backlog is reported instead of drained.
CONCENTRATED_BACKLOG_SHARE = 0.8
# A sample lasts until it has, or should have, this many records. Fewer cannot tell a change from chance.
MIN_SAMPLE_RECORD_COUNT = 10


class SourceEstimate(msgspec.Struct, frozen=True):
    trend: Trend = Trend()
    pattern: DailyPattern = DailyPattern()
    stall_filter: StallFilter = StallFilter()
    batch_filter: BatchFilter = BatchFilter()
    unsampled: tuple[float, float] = (0.0, 0.0)  # (duration_s, record count) of the arrivals since the last sample
    backlog: int = 0  # without that of lagging_partition
    lag_s: float = 0.0  # backlog in seconds of arrivals
    lagging_partition: str | None = None

    def add_arrivals(self, config: JobConfig, time_s: float, interval: Interval) -> "SourceEstimate":
        # The first epoch of a generation counts arrivals from before the generation started.
        if interval.starts_generation and interval.records_arrived and interval.duration_s <= 2 * MIN_MEASURED_S:
            return self
        duration_s, count = self.unsampled[0] + interval.duration_s, self.unsampled[1] + interval.records_arrived
        # A backlog absorbs variation within the slack, so a longer freshness target allows longer samples.
        sample_s = min(config.slack_s - STEADY_LAG_S, config.timing.smoothing_s / 2)
        timing, trend = config.timing, self.trend
        expected_count = (self.stall_filter.rate or trend.rate) * duration_s
        if expected_count and max(count, expected_count) < MIN_SAMPLE_RECORD_COUNT:
            sample_s = timing.smoothing_s / 2
        if trend.sample_count and duration_s + interval.duration_s / 2 < sample_s:
            return replace(self, unsampled=(duration_s, count))
        # A first batch is too short to raise the trend.
        previous_rate = trend.rate or (trend.samples[0][2] if trend.samples else 0.0)
        stall_filter, samples = self.stall_filter.filter_sample(
            (time_s, duration_s, count / duration_s),
            self.batch_filter.get_steady_rate(previous_rate),
            timing.smoothing_s,
        )
        batch_filter = self.batch_filter
        for sample in samples:
            batch_filter, demand_samples = batch_filter.filter_sample(sample, timing.reversal_window_s)
            for each in demand_samples:
                trend = trend.add_sample(each, timing.trend_s)
        pattern = self.pattern.add_rate(time_s / timing.day_s, duration_s / timing.day_s, trend.rate)
        return SourceEstimate(trend, pattern, stall_filter, batch_filter)

    def add_backlog(self, sample: OperatorMetrics, interval: Interval, slack_s: float) -> "SourceEstimate":
        # Without arrivals, a backlog is as long as it takes to read.
        rate = max(self.trend.rate or interval.records_in / interval.duration_s, 1.0)
        is_concentrated = (
            sample.max_partition_backlog > max(slack_s * rate, CONCENTRATED_BACKLOG_SHARE * sample.backlog)
            and sample.partition_count > 2
        )
        backlog = sample.backlog - sample.max_partition_backlog * is_concentrated
        partition = sample.max_backlog_partition if is_concentrated else None
        return replace(self, backlog=backlog, lag_s=backlog / rate, lagging_partition=partition)
