"""Decides which partitions and sources no longer hold a watermark back. No I/O. See journal/event-time.md.

An input is idle once it has been silent for its idle timeout, not counting the longest time for which all of its
peers were silent too. That was an outage, after which the input may still deliver what it has buffered.
"""

from collections import deque
from collections.abc import Sequence

import msgspec

from streamscale.engine.protocol import NO_WATERMARK_MS, IdleRule, SourceTime

# An input that ends further before the latest one did not stop together with it. Once all have been silent for the idle
# timeout, it does not keep the watermark from reaching the others, as at the end of a replay.
_MAX_STOP_SKEW_MS = 5000


class SourceActivity:
    """One attempt's knowledge of when a source had input."""

    def __init__(self) -> None:
        self.report = SourceTime(0.0, NO_WATERMARK_MS)  # the latest; during an outage its active_ms is its outage_ms
        self.rule = IdleRule()  # for its partitions
        self.is_idle = False  # as a whole, for the operators that also have other sources
        self._active_epochs = deque[tuple[int, float]]()  # each with its start, from rule.first_active_epoch
        self._silences = deque[tuple[int, float]]()  # (the next active epoch, duration_s), without shorter earlier ones
        self._active_at_s: float | None = None
        self._outage_s = 0.0  # the longest silence of all related sources since _active_at_s

    def add_report(self, epoch: int, start_s: float, report: SourceTime) -> None:
        self.report, timeout_s = report, report.idle_timeout_s
        epochs, silences = self._active_epochs, self._silences
        silence_s = 0.0 if self._active_at_s is None else start_s - self._active_at_s
        if report.has_input or self._active_at_s is None:
            while silences and silences[-1][1] <= silence_s:
                silences.pop()
            if epochs:
                silences.append((epoch, silence_s))
            epochs.append((epoch, start_s))
            self._active_at_s, self._outage_s, silence_s = start_s, 0.0, 0.0
        elif silence_s > timeout_s:
            self.rule = IdleRule(self.rule.first_active_epoch, report.latest_ms - _MAX_STOP_SKEW_MS)
            if report.active_ms is not None:
                time_ms = report.latest_ms if report.outage_ms is None else report.outage_ms
                self.report = msgspec.structs.replace(report, active_ms=time_ms)
        while silences and start_s - epochs[0][1] - max(silences[0][1], silence_s) > timeout_s:
            epochs.popleft()
            if silences[0][0] == epochs[0][0]:
                silences.popleft()
            self.rule = msgspec.structs.replace(self.rule, first_active_epoch=epochs[0][0])

    def compare_with(self, related: Sequence["SourceActivity"], start_s: float) -> None:
        """Update is_idle, after add_report of all related sources. They include this one."""
        report, timeout_s = self.report, self.report.idle_timeout_s
        silence_s = start_s - max(each._active_at_s or 0.0 for each in related)
        self._outage_s = max(self._outage_s, silence_s)
        self.is_idle = report.active_ms is None or start_s - (self._active_at_s or 0.0) - self._outage_s > timeout_s
        if silence_s > timeout_s and not report.has_steady_lag:
            latest_ms = max(each.report.latest_ms for each in related)
            self.is_idle |= report.latest_ms < latest_ms - _MAX_STOP_SKEW_MS
