"""What is known about one source: its arrival rate, its backlog and the time that it waits for fetches."""

import msgspec

from experiments.rule_based_policy.forecast import ArrivalForecast
from experiments.rule_based_policy.samples import Interval
from streamscale.autoscaler.metrics import OperatorMetrics

# One of more than two partitions that has this share of the backlog is reported instead of drained.
CONCENTRATED_BACKLOG_SHARE = 0.8
MAX_BACKPRESSURED_FRACTION = 0.1
SLOW_FETCH_INTERVAL_COUNT = 5
READ_SMOOTHING_S = 2.0
SHORTFALL_RATE_SHARES = (0.5, 0.95)  # of the arrival rate that a source reads; less is a stall
MIN_SHORTFALL_S = 3.5  # a backlog grows for a shorter time in every rescale and window burst


class SourceModel(msgspec.Struct):
    forecast: ArrivalForecast = msgspec.field(default_factory=ArrivalForecast)
    backlog: int = 0  # without that of lagging_partition
    lag_s: float = 0.0  # backlog in seconds of arrivals
    read_rate: float = 0.0  # over the last few seconds
    backlog_growth_s: float = 0.0  # for how long every interval has added to the backlog
    lagging_partition: str | None = None
    # Seconds per record that a subtask waits for fetches, which its busy time leaves out.
    fetch_wait_s: float = 0.0
    fetch_wait_expiry_s: float = 0.0
    slow_fetch_count: int = 0

    def update_backlog(self, sample: OperatorMetrics, interval: Interval, tolerated_lag_s: float) -> None:
        forecast = self.forecast
        self.read_rate = (self.read_rate * READ_SMOOTHING_S + interval.records_in) / (
            READ_SMOOTHING_S + interval.duration_s
        )
        rate = forecast.get_outage_rate() or forecast.rate or self.read_rate or 1.0
        is_concentrated = (
            sample.max_partition_backlog > tolerated_lag_s * rate
            and sample.max_partition_backlog > CONCENTRATED_BACKLOG_SHARE * sample.backlog
            and sample.partition_count > 2
        )
        self.lagging_partition = sample.max_backlog_partition if is_concentrated else None
        self.backlog = sample.backlog - sample.max_partition_backlog if is_concentrated else sample.backlog
        self.lag_s = self.backlog / rate
        is_growing = interval.records_in < interval.records_arrived
        self.backlog_growth_s = self.backlog_growth_s + interval.duration_s if is_growing else 0.0

    def is_falling_behind(self) -> bool:
        """Return whether the source keeps reading less than arrives, without being stalled."""
        low, high = SHORTFALL_RATE_SHARES
        rate = self.forecast.rate
        return self.backlog_growth_s >= MIN_SHORTFALL_S and low * rate < self.read_rate < high * rate

    def update_fetch_wait(
        self,
        time_s: float,
        interval: Interval,
        parallelism: int,
        busy_fraction: float,
        is_starved: bool,
        memory_s: float,
    ) -> None:
        """Take the observed throughput as the capacity while the source lags in a job that has idle time.

        busy_fraction is that of the source's forward group. is_starved means that the source lags and no group is busy.
        """
        elapsed_s = interval.duration_s * parallelism
        if interval.records_in <= 0:
            self.slow_fetch_count = 0
            return
        idle_per_record_s = max(elapsed_s * (1 - busy_fraction) - interval.backpressured_s, 0.0) / interval.records_in
        is_slow = (
            is_starved
            and interval.backpressured_s < MAX_BACKPRESSURED_FRACTION * elapsed_s
            and (self.fetch_wait_s > 0 or interval.records_arrived > interval.records_in)
        )
        self.slow_fetch_count = self.slow_fetch_count + 1 if is_slow else 0
        if self.slow_fetch_count >= SLOW_FETCH_INTERVAL_COUNT:
            self.fetch_wait_s, self.fetch_wait_expiry_s = idle_per_record_s, time_s + memory_s
        elif time_s > self.fetch_wait_expiry_s:
            self.fetch_wait_s = 0.0
        else:
            self.fetch_wait_s = min(self.fetch_wait_s, idle_per_record_s)
