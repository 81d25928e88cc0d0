"""How far the event time of one series has advanced, and where its records sort. See journal/event-time.md."""

import time

import msgspec
import numpy as np

from streamscale.engine.event_time.series_activity import SeriesActivity
from streamscale.engine.sources.cut import MergeKey
from streamscale.records.batch import Array
from streamscale.records.ordering import MERGE_RANK_BITS

# A record is compared with the medians of the 3, 9, 27, 81 and 243 records that start with it.
LOOKAHEAD_COUNT = 3**5 - 1
# It replaces a time that is far ahead of the clock.
IMPLAUSIBLE_TIME_MS = 2**62
# A jump in event time counts once most of the records that were read within this time have followed it.
CONFIRMATION_TIMEOUT_S = 10.0
# The time of reading trails the time of arrival by up to an epoch.
_ARRIVAL_TOLERANCE_S = 1.0
# In a backlog the watermark does not pass any of this many next records.
_NEXT_RECORD_COUNT = 15
_HISTORY_SAMPLE_COUNT = 4


class SeriesState(msgspec.Struct, array_like=True):
    """What a checkpoint stores of a series: its last confirmed record, and the times of those that followed it."""

    merge_key: int = 0  # (merge_time_ms << MERGE_RANK_BITS) + the record's rank
    merge_time_ms: int = 0
    unconfirmed_times_ms: list[int] = []
    lagged_at_ms: int = 0  # no longer used
    # The following fields are absent before format version 4.
    has_outliers: bool = False
    history_count: int = 1  # the last confirmed records, with which a jump is compared
    history_offsets_ms: list[int] = []  # how far the merge times of evenly spaced ones precede merge_time_ms
    saved_at_ms: int = 0  # Unix time
    read_ages_ms: list[int] = []  # how long before it those samples, and the unconfirmed records, were read
    activity: SeriesActivity | None = None  # absent before format version 5
    # If an unconfirmed jump was read ahead: the number of pending records, and the read age of the last.
    pending_count: int = 0
    pending_read_age_ms: int = 0


class SeriesTimes:
    """The times of the records that were read ahead, after those of the last records that were taken.

    A record's merge time is the running maximum of the times that are not ahead of their successors. Its merge key is
    that time and its rank among the records of that merge time, so keys increase strictly. Both are provisional until
    LOOKAHEAD_COUNT records follow, but never change for times that are in order.
    """

    def __init__(self, state: SeriesState, max_delay_s: float, idle_timeout_s: float) -> None:
        self.activity = state.activity or SeriesActivity()
        # Whether unread records follow, and the watermark waits for them at a jump before _deferred_count.
        self.awaits_successors = False
        self._max_step_s = max(max_delay_s, _ARRIVAL_TOLERANCE_S)
        self._min_jump_ms = min(max_delay_s, _ARRIVAL_TOLERANCE_S) * 1000
        self._timeout_s = min(idle_timeout_s, CONFIRMATION_TIMEOUT_S)
        self._has_outliers = state.has_outliers
        count, offsets_ms = state.history_count * bool(state.merge_key), state.history_offsets_ms
        self._times_ms = state.merge_time_ms - _interpolate_samples(offsets_ms, count)
        # Element i + 1 belongs to record i, and element 0 to the record before the first.
        self._merge_times_ms = np.append(state.merge_time_ms - max(offsets_ms, default=0), self._times_ms)
        self._ranks = np.full(count + 1, state.merge_key - (state.merge_time_ms << MERGE_RANK_BITS))
        self._read_at_s = np.full(count, time.monotonic(), float)
        self._history_count = self._confirmed_count = count  # The restored history is approximate, and has no keys.
        downtime_s = max(0.0, time.time() - state.saved_at_ms / 1000)
        # The next records that an earlier reader has read too, and when. They keep that time.
        self._reread_count, self._reread_at_s = 0, time.monotonic() - state.pending_read_age_ms / 1000 - downtime_s
        if state.unconfirmed_times_ms:
            self.append_times(np.array(state.unconfirmed_times_ms, np.int64))
        self._taken_count, self._reread_count = len(self._times_ms), state.pending_count
        self._deferred_count = self._taken_count if state.unconfirmed_times_ms else 0
        if ages_ms := state.read_ages_ms:
            all_ages_ms = np.append(_interpolate_samples(ages_ms[: len(offsets_ms)], count), ages_ms[len(offsets_ms) :])
            self._read_at_s -= all_ages_ms / 1000 + downtime_s

    @property
    def pending_keys(self) -> tuple[Array, Array]:
        """The merge times and ranks of the records that are not taken yet."""
        return self._merge_times_ms[self._taken_count + 1 :], self._ranks[self._taken_count + 1 :]

    @property
    def pending_count(self) -> int:
        return len(self._times_ms) - self._taken_count

    @property
    def latest_time_ms(self) -> int:
        return int(self._merge_times_ms[-1])

    @property
    def may_have_fast_clock(self) -> bool:
        """Whether a record has been ahead of its successors, or the latest is ahead of the clock."""
        return self._has_outliers or self.latest_time_ms > (time.time() + _ARRIVAL_TOLERANCE_S) * 1000

    def list_remaining_times_ms(self) -> Array:
        """Return the merge times of the last taken record, if there is one, and of the pending records."""
        times_ms = self._merge_times_ms[self._taken_count :]
        return times_ms[times_ms.searchsorted(0, "right") :]

    def find_lowest_pending_time_ms(self) -> int | None:
        return int(self._times_ms[self._taken_count :].min()) if self.pending_count else None

    def find_pending_jump_ms(self) -> int | None:
        """Return the merge time of the first unconfirmed record, if that is pending."""
        index = self._confirm_records()
        return int(self._merge_times_ms[index + 1]) if self._taken_count <= index < len(self._times_ms) else None

    def get_last_key(self, successor_count: int) -> MergeKey:
        """Return the key of the last pending record with successor_count successors, or else of the last taken one."""
        index = max(self._taken_count, len(self._times_ms) - successor_count)
        return int(self._merge_times_ms[index]), int(self._ranks[index])

    def count_pending_until(self, end_key: MergeKey) -> int:
        """Return the number of pending records whose keys are at most end_key."""
        times_ms, ranks = self.pending_keys
        start, end = times_ms.searchsorted(end_key[0]), times_ms.searchsorted(end_key[0], "right")
        return int(start + ranks[start:end].searchsorted(end_key[1], "right"))

    def find_usual_step_ms(self) -> int | None:
        """Return the median distance between the merge times of recent records, or None before the second record."""
        merge_times_ms = self._merge_times_ms[1:][-LOOKAHEAD_COUNT:]
        return _find_low_median(np.diff(merge_times_ms)) if len(merge_times_ms) > 1 else None

    def has_provisional_jump(self, end_key: MergeKey) -> bool:
        """Return whether a pending record up to end_key, or the next, jumps ahead and may still be an outlier."""
        start = max(self._taken_count, len(self._times_ms) - LOOKAHEAD_COUNT)
        end = self._taken_count + self.count_pending_until(end_key) + 1
        return start < end and bool(
            np.count_nonzero(np.diff(self._merge_times_ms[start : end + 1]) > self._min_jump_ms)
        )

    def defer_jumps(self) -> None:
        """The records that were read so far may be taken before LOOKAHEAD_COUNT successors are read."""
        self._deferred_count = len(self._times_ms)

    def append_times(self, times_ms: Array) -> None:
        old_count, start = len(self._times_ms), max(self._history_count, len(self._times_ms) - LOOKAHEAD_COUNT)
        self._times_ms = np.concatenate([self._times_ms, times_ms])
        self._read_at_s = np.concatenate([self._read_at_s, np.empty(len(times_ms))])
        self._read_at_s[old_count:] = time.monotonic()
        if self._reread_count:
            self._read_at_s[old_count : old_count + self._reread_count] = self._reread_at_s
            self._reread_count = max(0, self._reread_count - len(times_ms))
        inliers_ms = self._times_ms[start:]
        if inliers_ms[-1] == IMPLAUSIBLE_TIME_MS or np.count_nonzero(inliers_ms[1:] < inliers_ms[:-1]):
            is_outlier = _select_outliers(inliers_ms)
            self._has_outliers |= bool(is_outlier.any())
            inliers_ms = np.maximum.accumulate(inliers_ms * ~is_outlier)
        merge_times_ms = np.maximum(inliers_ms, self._merge_times_ms[start])
        self._merge_times_ms = np.concatenate([self._merge_times_ms[: start + 1], merge_times_ms])
        counts = self._ranks[start] + np.arange(1, len(merge_times_ms) + 1)
        is_new_time = merge_times_ms > self._merge_times_ms[start:-1]
        self._ranks = np.concatenate([self._ranks[: start + 1], counts - np.maximum.accumulate(counts * is_new_time)])

    def take_records(self, count: int) -> tuple[Array, Array]:
        """Return the merge times and ranks of the next count records."""
        rows = slice(self._taken_count + 1, self._taken_count + 1 + count)
        merge_times_ms, ranks = self._merge_times_ms[rows], self._ranks[rows]
        self._taken_count += count
        if (start := min(self._taken_count, len(self._times_ms) - LOOKAHEAD_COUNT)) > 0:
            self._retain_records(start, len(self._times_ms))
        return merge_times_ms, ranks

    def discard_pending(self) -> None:
        self._retain_records(0, self._taken_count)
        self._reread_count = 0

    def get_confirmed_time_ms(self) -> int:
        """Return the time that the watermark follows, or 0 if there is none."""
        index = min(self._confirm_records(), self._count_records_before_deferred_jump(), self._taken_count + 1)
        time_ms = int(self._merge_times_ms[index])
        return min([time_ms, *self._times_ms[self._taken_count : self._taken_count + _NEXT_RECORD_COUNT].tolist()])

    def export_state(self) -> SeriesState:
        index = min(self._confirm_records(), self._count_records_before_clock_jump(), self._taken_count)
        index = min(index, self._count_records_before_deferred_jump())
        count = min(index, LOOKAHEAD_COUNT)
        samples = index - count + _list_sample_indexes(count)
        read_at_s = np.append(self._read_at_s[samples], self._read_at_s[index : self._taken_count])
        pending_count, pending_at_s = 0, self._reread_at_s
        if self._reread_count:
            pending_count = self.pending_count + self._reread_count
        elif self.find_pending_jump_ms():
            pending_count, pending_at_s = self.pending_count, float(self._read_at_s[-1])
        return SeriesState(
            int((self._merge_times_ms[index] << MERGE_RANK_BITS) + self._ranks[index]),
            int(self._merge_times_ms[index]),
            self._times_ms[index : self._taken_count].tolist(),
            0,
            self._has_outliers,
            count,
            (self._merge_times_ms[index] - self._merge_times_ms[samples + 1]).tolist(),
            round(time.time() * 1000),
            ((time.monotonic() - read_at_s) * 1000).astype(np.int64).tolist(),
            msgspec.structs.replace(self.activity),
            pending_count,
            round((time.monotonic() - pending_at_s) * 1000) if pending_count else 0,
        )

    def _retain_records(self, start: int, end: int) -> None:
        self._times_ms, self._read_at_s = self._times_ms[start:end], self._read_at_s[start:end]
        self._merge_times_ms, self._ranks = (
            self._merge_times_ms[start : end + 1],
            self._ranks[start : end + 1],
        )
        self._taken_count, self._history_count = self._taken_count - start, max(0, self._history_count - start)
        self._confirmed_count = max(0, min(self._confirmed_count, end) - start)
        self._deferred_count = max(0, min(self._deferred_count, end) - start)

    def _confirm_records(self) -> int:
        """Return the number of records before the first jump that later records may still show to be an outlier."""
        count = len(self._times_ms)
        start = max(self._confirmed_count, count - LOOKAHEAD_COUNT)
        if start < count and self._merge_times_ms[-1] - self._merge_times_ms[start] > self._max_step_s * 1000:
            first = max(0, count - LOOKAHEAD_COUNT)
            merge_times_ms, read_at_s = self._merge_times_ms[first:], self._read_at_s[first:]
            steps_ms = np.diff(merge_times_ms)
            # A jump outruns the usual step, and is further ahead of the clock than any record before it.
            leads_s = merge_times_ms / 1000 - np.append(read_at_s[0], read_at_s)
            is_jump = leads_s[1:] > np.maximum.accumulate(leads_s[:-1]) + self._max_step_s
            is_jump &= (steps_ms > 2 * _find_low_median(np.append(steps_ms, 0))) & (merge_times_ms[:-1] > 0)
            is_jump &= merge_times_ms[1:] > self._find_majority_time_ms(first)
            count = next(iter((start + np.flatnonzero(is_jump[start - first :])).tolist()), count)
        self._confirmed_count = count
        return count

    def _count_records_before_deferred_jump(self) -> int:
        """Return the number of records before the first jump that unread records may show to be an outlier."""
        count = len(self._times_ms)
        start = max(self._history_count, count - LOOKAHEAD_COUNT)
        if not self.awaits_successors or start >= self._deferred_count:
            return count
        steps_ms = np.diff(self._merge_times_ms[start : self._deferred_count + 1])
        is_jump = steps_ms > max(self._max_step_s * 1000, 2 * (self.find_usual_step_ms() or 0))
        return next(iter((start + np.flatnonzero(is_jump)).tolist()), count)

    def _count_records_before_clock_jump(self) -> int:
        """Return the number of records before a recent one that took the series ahead of the clock.

        The watermark has not followed it, even if it is confirmed, so a restored series must be able to reclassify it.
        """
        count, clock_ms = len(self._times_ms), (time.time() + _ARRIVAL_TOLERANCE_S) * 1000
        if self.latest_time_ms <= clock_ms:
            return count
        start = max(self._history_count, count - LOOKAHEAD_COUNT)
        read_at_ms = clock_ms - (time.monotonic() - self._read_at_s[start:]) * 1000
        is_jump = (self._merge_times_ms[start:-1] <= read_at_ms) & (self._merge_times_ms[start + 1 :] > clock_ms)
        return next(iter((start + np.flatnonzero(is_jump)).tolist()), count)

    def _find_majority_time_ms(self, first: int) -> int:
        """Return the time that most of the recent records from index first have reached."""
        times_ms, recent_since_s = self._times_ms[first:], time.monotonic() - self._timeout_s
        recent_ms = times_ms[(self._read_at_s[first:] > recent_since_s) & (times_ms != IMPLAUSIBLE_TIME_MS)]
        return _find_low_median(recent_ms) if len(recent_ms) else IMPLAUSIBLE_TIME_MS


def _select_outliers(times_ms: Array) -> Array:
    """Return a mask of the times that are implausible or ahead of their successors. A missing successor is later.

    The median of 3n records is approximated by the median of the medians of its thirds.
    """
    count = len(times_ms)
    medians_ms = np.concatenate([times_ms, np.full(LOOKAHEAD_COUNT, IMPLAUSIBLE_TIME_MS)])
    limits_ms, width = np.full(count, IMPLAUSIBLE_TIME_MS - 1), 1
    while len(medians_ms) > count:
        first, second, third = medians_ms[: -2 * width], medians_ms[width:-width], medians_ms[2 * width :]
        medians_ms = np.maximum(np.minimum(first, second), np.minimum(np.maximum(first, second), third))
        np.minimum(limits_ms, medians_ms[:count], out=limits_ms)
        width *= 3
    return times_ms > limits_ms


def _list_sample_indexes(count: int) -> Array:
    sample_count = min(count, _HISTORY_SAMPLE_COUNT)
    return np.arange(sample_count) * (count - 1) // max(1, sample_count - 1)


def _interpolate_samples(samples: list[int], count: int) -> Array:
    """Return count values, which are 0 if there are no samples."""
    values = np.interp(np.arange(count), _list_sample_indexes(count), samples) if samples else np.zeros(count)
    return values.astype(np.int64)


def _find_low_median(values: Array) -> int:
    return int(np.sort(values)[(len(values) - 1) // 2])
