"""Estimates how many of the timers ahead of a watermark will fire, since unprocessed records can postpone them."""

from dataclasses import dataclass

# The rate is that of the latest firings up to this count, within at most this much event time.
_SAMPLE_FIRING_COUNT = 50
_MAX_SAMPLE_MS = 10_000
# Covers the noise of the rate, so that all timers count if none is postponed.
_MAX_RATE_RATIO = 2.0


@dataclass(slots=True)
class FiringRate:
    """One operator's recent firings, and the advance of its watermark that caused them."""

    fired_count: float = 0.0
    advance_ms: float = 0.0

    def add_epoch(self, fired_count: int, advance_ms: int) -> None:
        advance_ms = min(max(advance_ms, 0), _MAX_SAMPLE_MS)
        retained_share = min(
            1.0,
            max(_SAMPLE_FIRING_COUNT - fired_count, 0) / max(self.fired_count, 1.0),
            (_MAX_SAMPLE_MS - advance_ms) / max(self.advance_ms, 1.0),
        )
        self.fired_count = retained_share * self.fired_count + fired_count
        self.advance_ms = retained_share * self.advance_ms + advance_ms

    def estimate_fired_count(self, timer_count: int, span_ms: int) -> int:
        """Return how many of timer_count timers, which are set for the next span_ms of event time, may fire."""
        return min(timer_count, round(_MAX_RATE_RATIO * self.fired_count * span_ms / max(self.advance_ms, 1.0)))
