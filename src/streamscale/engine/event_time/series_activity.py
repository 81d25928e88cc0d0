"""When the records of one series arrive. Checkpoints and handovers keep it, as part of SeriesState."""

import msgspec


class SeriesActivity(msgspec.Struct, array_like=True, gc=False):
    active_epoch: int = 0  # the last in which a partition had input; 0 before the first epoch that polls one
    # The age of the latest record at its arrival. It is negative if the producer's clock is ahead.
    arrival_delay_ms: int | None = None
    # Since which Unix time its records have arrived after later ones of other series; 0 if the last did not.
    lagging_since_ms: int = 0
    has_steady_lag: bool = False  # they did so for longer than the idle timeout
    # For how long it was not polled before its last records that were in order. A lag may have started in that time.
    unpolled_ms: int = 0
    blocked_epoch: int = 0  # the last in which a partition was blocked. That is no input, so it ends no outage.
    # Since which Unix time it may have lagged while it was not polled; 0 after a read without such a gap.
    unobserved_since_ms: int = 0
    has_unobserved_lag: bool = False  # its last append time shows a lag, over an idle timeout after that
    stall_times_ms: tuple[int, int] | None = None  # no longer used
    is_in_first_backlog: bool = False  # JumpWait.is_first_backlog of its reader, once it has a record

    @property
    def may_have_steady_lag(self) -> bool:
        return self.has_steady_lag or self.has_unobserved_lag

    @property
    def timeout_start_epoch(self) -> int:
        """The epoch from which the idle timeout counts."""
        return max(self.active_epoch, self.blocked_epoch)

    @property
    def clock_lead_ms(self) -> int:
        return max(0, -(self.arrival_delay_ms or 0))

    def record_arrival(self, previous_time_ms: int, time_ms: int, polled_at_ms: int, now_ms: int) -> None:
        """The latest event time changed from previous_time_ms to time_ms between polled_at_ms and now_ms.

        A fault or a slow job widens that interval, so arrival_delay_ms changes only as far as the interval requires.
        """
        arrived_at_ms = now_ms
        if (delay_ms := self.arrival_delay_ms) is not None:
            arrived_at_ms = min(now_ms, max(polled_at_ms, max(previous_time_ms, time_ms) + delay_ms))
        self.arrival_delay_ms = arrived_at_ms - time_ms
