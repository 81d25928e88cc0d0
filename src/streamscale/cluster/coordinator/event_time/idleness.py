"""Decides which series and sources no longer hold a watermark back. No I/O. See journal/event-time.md.

An input is idle once it has been silent for its idle timeout, not counting the longest time for which all of its
peers were silent too. That was an outage, after which the input may still deliver what it has buffered.

An epoch's input arrived between the start of the previous epoch and its own completion. A fault or a slow job widens
that interval. A timeout takes the shortest silence that the intervals allow and an outage the longest, so an input is
never idle earlier than in an undisturbed run. All times are Unix times, and checkpoints store them.

Once all inputs have been silent for the idle timeout, one that the others have passed by that much event time does not
keep the watermark from reaching them, as at the end of a replay.
"""

import math
from collections import deque
from collections.abc import Mapping
from itertools import groupby
from typing import NamedTuple

import msgspec

from streamscale.protocol.worker import NO_WATERMARK_MS, IdleRule, SourceTime

_STORED_TIME_FRACTION = 0.03  # of the idle timeout: the precision with which checkpoints store the times of input
_TIME_FRACTION = 0.001  # the same in memory, which bounds the number of _Input elements


class _Input(NamedTuple):
    """The input of the epochs from first_epoch to the next _Input."""

    first_epoch: int
    arrived_by_s: float
    max_silence_s: float  # since the previous _Input


class _StoredActivity(msgspec.Struct, array_like=True):
    epoch: int = 0  # of the checkpoint
    start_s: float | None = None  # of that epoch
    arrived_after_s: float = -math.inf
    inputs: list[_Input] = []
    outages_s: dict[str, float] = {}
    merged_until_ms: int | None = None
    max_delay_ms: int = 0
    blocked_at_s: float | None = None


class SourceActivity:
    """When a source had input. state is a result of encode_state."""

    def __init__(self, state: bytes | None) -> None:
        stored = msgspec.msgpack.decode(state, type=_StoredActivity) if state else _StoredActivity()
        # The latest. During an outage its active_ms is its outage_ms.
        self.report = SourceTime(0.0, NO_WATERMARK_MS, max_delay_ms=stored.max_delay_ms)
        first_epoch = stored.inputs[0].first_epoch if stored.inputs else 0
        self.rule = IdleRule(first_epoch, merged_until_ms=stored.merged_until_ms)  # for its series
        self._epoch, self._start_s = stored.epoch, stored.start_s  # of the latest report
        self._arrived_after_s = stored.arrived_after_s  # of the last input
        self._inputs = deque[_Input]()  # from rule.first_active_epoch
        self._resumptions = deque[_Input]()  # those after the first whose max_silence_s exceeds that of all later ones
        # By operator: the longest silence of all of its sources since the last input of this one.
        self._outages_s = stored.outages_s
        # Of the latest report. The second silence precedes its input, if it has any.
        self._min_silence_s = self._max_silence_s = self._end_s = 0.0
        self._has_input = self._has_discoveries = False
        self._blocked_at_s = stored.blocked_at_s  # when a partition was last blocked, if within the idle timeout
        for each in stored.inputs:
            self._add_input(each)

    def add_report(self, epoch: int, start_s: float, end_s: float, report: SourceTime, has_discoveries: bool) -> None:
        """The epoch ran from start_s to end_s. Epochs that complete after a later one are left out."""
        if self._start_s is None or start_s < self._start_s:
            self._limit_times(start_s)
        assert self._start_s is not None
        self.report, self._has_discoveries, timeout_s = report, has_discoveries, report.idle_timeout_s
        if report.has_blocked_partition:
            self._blocked_at_s = end_s
        elif self._blocked_at_s is not None and start_s - self._blocked_at_s > timeout_s:
            self._blocked_at_s = None
        inputs, resumptions = self._inputs, self._resumptions
        self._max_silence_s, self._end_s = end_s - self._arrived_after_s, end_s
        self._has_input = report.has_input or report.last_active_epoch > self._epoch or not inputs
        if self._has_input:
            added = _Input(self._epoch + 1, end_s, self._max_silence_s if inputs else 0.0)
            step_s = timeout_s * _TIME_FRACTION
            if inputs and step_s and inputs[-1].arrived_by_s // step_s == end_s // step_s:
                last = inputs.pop()
                added = _Input(last.first_epoch, end_s, max(last.max_silence_s, added.max_silence_s))
            self._add_input(added)
            self._arrived_after_s, self._outages_s = self._start_s, {}
        self._epoch, self._start_s, self._min_silence_s = epoch, start_s, start_s - inputs[-1].arrived_by_s
        trailing_ms, silence_s = self.rule.trailing_ms, 0.0 if self._has_input else self._max_silence_s
        if self._min_silence_s > timeout_s and not (has_discoveries or report.has_append_times):
            trailing_ms = report.latest_ms - round(timeout_s * 1000)
            if report.active_ms is not None:
                time_ms = report.latest_ms if report.outage_ms is None else report.outage_ms
                self.report = msgspec.structs.replace(report, active_ms=time_ms)
        while resumptions and self._is_first_input_expired(start_s - timeout_s, silence_s):
            inputs.popleft()
            if resumptions[0] is inputs[0]:
                resumptions.popleft()
        self.rule = IdleRule(inputs[0].first_epoch, trailing_ms, report.merged_until_ms)

    def encode_state(self, epoch: int, start_s: float, report: SourceTime) -> bytes:
        """The arguments are those of the checkpoint. Later epochs may have been added, and a rollback reuses them."""
        needed = []
        for each in reversed(self._inputs):
            needed.append(each)
            if each.first_epoch <= (report.oldest_active_epoch or epoch):
                break
        step_s, inputs = report.idle_timeout_s * _STORED_TIME_FRACTION, []
        for _, group in groupby(reversed(needed), lambda each: each.arrived_by_s // step_s if step_s else each):
            epochs, times_s, silences_s = zip(*group, strict=True)
            inputs.append(_Input(min(epochs[0], epoch + 1), max(times_s), max(silences_s)))
        arrived_after_s = min(self._arrived_after_s, start_s)
        stored = _StoredActivity(
            epoch, start_s, arrived_after_s, inputs, self._outages_s, report.merged_until_ms, report.max_delay_ms
        )
        stored.blocked_at_s = self._blocked_at_s
        return msgspec.msgpack.encode(stored)

    @staticmethod
    def find_idle_sources(operator: str, activities: Mapping[str, "SourceActivity"]) -> set[str]:
        """Return those of the operator's sources that are idle as a whole. Call it after each add_report of all."""
        peers = activities.values()
        min_silence_s = min(0.0 if each._has_discoveries else each._min_silence_s for each in peers)
        max_silence_s = min(each._max_silence_s for each in peers)
        end_ms = max(each._get_end_time_ms() for each in peers)
        names = set()
        for name, each in activities.items():
            report, outage_s = each.report, math.inf
            if len(peers) > 1 and not each._has_input:
                # As in _is_first_input_expired, only the part after its last arrived_by_s counts.
                elapsed_s = each._end_s - each._inputs[-1].arrived_by_s if each._inputs else math.inf
                outage_s = max(each._outages_s.get(operator, each._min_silence_s), min(max_silence_s, elapsed_s))
                each._outages_s[operator] = outage_s
            # A source that has never had a record holds the watermark like an empty partition.
            is_idle = report.active_ms is None and (report.has_append_times or report.latest_ms != NO_WATERMARK_MS)
            if not report.has_append_times:
                is_idle |= each._min_silence_s - outage_s > report.idle_timeout_s
                if min_silence_s > report.idle_timeout_s and not report.has_steady_lag:
                    is_idle |= each._get_end_time_ms() < end_ms - report.idle_timeout_s * 1000
            if is_idle and not each._has_discoveries and each._blocked_at_s is None:
                names.add(name)
        return names

    def _is_first_input_expired(self, until_s: float, silence_s: float) -> bool:
        """Return whether it arrived before until_s by more than silence_s and than each later outage.

        Its silence counts from arrived_by_s, so the part of an outage before that time is not subtracted.
        """
        arrived_by_s = self._inputs[0].arrived_by_s
        return until_s - arrived_by_s > silence_s and all(
            until_s > min(arrived_by_s + each.max_silence_s, each.arrived_by_s) for each in self._resumptions
        )

    def _get_end_time_ms(self) -> float:
        """Return the event time of the last record. The watermark of a source with append times passes it."""
        report = self.report
        return self._arrived_after_s * 1000 if report.has_append_times else report.latest_ms + report.max_delay_ms

    def _add_input(self, added: _Input) -> None:
        if self._inputs:
            while self._resumptions and self._resumptions[-1].max_silence_s <= added.max_silence_s:
                self._resumptions.pop()
            self._resumptions.append(added)
        self._inputs.append(added)

    def _limit_times(self, now_s: float) -> None:
        """The clock of the coordinator that stored the times may have been ahead."""
        inputs, self._inputs, self._resumptions = self._inputs, deque(), deque()
        for each in inputs:
            self._add_input(each._replace(arrived_by_s=min(each.arrived_by_s, now_s)))
        self._blocked_at_s = self._blocked_at_s and min(self._blocked_at_s, now_s)
        self._start_s, self._arrived_after_s = now_s, min(self._arrived_after_s, now_s)
