"""The state of one source partition in the worker that owns it."""

import math
from collections.abc import Sequence

import msgspec

from streamscale.api.connectors import OffsetRange
from streamscale.engine.event_time.series_activity import SeriesActivity
from streamscale.engine.event_time.series_times import SeriesState
from streamscale.protocol.worker import NO_WATERMARK_MS
from streamscale.records.ordering import MERGE_RANK_BITS

_MAX_POLL_COUNT = 512
# Checkpoints store a sample of the polls of a backlog that is older than this interval.
_MAX_SAVED_POLL_COUNT, _SAVE_INTERVAL_S = 24, 1.0
# The share of rejected records is that of about this many records.
_RECENT_RECORD_COUNT = 100
_MIN_REJECTED_COUNT = 10


class _StoredState(msgspec.Struct, array_like=True):
    """The fields of Partition that checkpoints store. Format version 2 has only the first two."""

    max_time_ms: int
    proof: bytes
    series_state: SeriesState | None = None
    lagging_since_ms: int = 0
    has_steady_lag: bool = False
    saved_polls: list[tuple[int, float]] = []


class Partition(msgspec.Struct, array_like=True):
    """It moves to the new owner in a rescale. Checkpoints store offset, and the result of encode_state."""

    index: int
    name: str
    series: int  # numbered in the order of their first partitions
    first_epoch: int  # earlier epochs do not read it: their checkpoints do not have its name
    offset: int | None = None
    proof: bytes = b""
    max_time_ms: int = NO_WATERMARK_MS  # the latest plausible event time that was read
    series_state: SeriesState | None = None  # as of the last checkpoint or handover that included this partition
    # Only a state before format version 5 sets these two. See SeriesActivity.
    lagging_since_ms: int = 0
    has_steady_lag: bool = False
    end_offset: int | None = None
    watermark_ms: int = NO_WATERMARK_MS
    arrived_offsets: int = 0  # growth of end_offset since take_arrivals
    is_deleted: bool = False  # end_offset is then the last one seen
    is_end_stale: bool = False  # end_offset is the previous owner's, and records may have followed it
    rounded_down_count: int = 0  # consecutive epochs in which its share of the record limit was rounded down
    # Compaction leaves gaps in old offsets only. density is the share of recently read offsets outside gaps.
    first_end_offset: int = 0
    density: float = 1.0
    # Every record that arrived before this Unix time is read; 0 if no such time is known.
    covered_at_s: float = 0.0
    unread_polls: list[tuple[int, float]] = []  # (end offset, Unix time), oldest first
    saved_polls: list[tuple[int, float]] = []  # a sample of those, which may be from earlier attempts
    recent_count: float = 0.0
    recent_rejected_count: float = 0.0
    min_arrival_time_ms: int = 0  # see SourceBatch.min_arrival_times_ms

    def encode_state(self) -> bytes:
        return msgspec.msgpack.encode([getattr(self, name) for name in _StoredState.__struct_fields__])

    def restore_state(self, state: bytes) -> None:
        for name, value in msgspec.structs.asdict(msgspec.msgpack.decode(state, type=_StoredState)).items():
            setattr(self, name, value)

    def get_unread_offsets(self) -> int:
        """The result is negative if the partition shrank."""
        return 0 if self.offset is None or self.end_offset is None else self.end_offset - self.offset

    def record_poll(self, end_offset: int, time_s: float | None) -> None:
        """The records that arrived before time_s precede end_offset. It is None if no such time is known."""
        if self.end_offset is None:
            self.first_end_offset = end_offset
        else:
            self.arrived_offsets += max(0, end_offset - self.end_offset)
        self.end_offset, self.is_end_stale = end_offset, False
        if time_s is None:
            return
        if end_offset == self.offset:
            self.covered_at_s = time_s
            self.unread_polls.clear()
        else:
            self.unread_polls.append((end_offset, time_s))
            self.unread_polls = _sample_polls(self.unread_polls, _MAX_POLL_COUNT)

    def save_polls(self) -> bool:
        """Return whether saved_polls has changed."""
        if not self.unread_polls or self.offset is None:
            return False
        polls, latest = [poll for poll in self.saved_polls if poll[0] > self.offset], self.unread_polls[-1]
        if latest[1] < (polls[-1] if polls else self.unread_polls[0])[1] + _SAVE_INTERVAL_S:
            return False
        last_read = [poll for poll in self.saved_polls if poll[0] <= self.offset][-1:]
        self.saved_polls = last_read + _sample_polls(
            [*polls, latest] if polls else self.unread_polls, _MAX_SAVED_POLL_COUNT
        )
        return True

    def find_saved_coverage_s(self) -> float:
        """Like covered_at_s, for a backlog that an earlier attempt saw arrive."""
        return max([time_s for end_offset, time_s in self.saved_polls if end_offset <= (self.offset or 0)], default=0.0)

    def advance_offset(self, offset: int) -> None:
        self.offset = offset
        while self.unread_polls and self.unread_polls[0][0] <= offset:
            _, self.covered_at_s = self.unread_polls.pop(0)

    def count_records(self, record_count: int, rejected_count: int) -> None:
        decay = math.exp(-record_count / _RECENT_RECORD_COUNT)
        self.recent_count = self.recent_count * decay + record_count
        self.recent_rejected_count = self.recent_rejected_count * decay + rejected_count

    def count_late_rejection(self) -> None:
        """Count as rejected a record that count_records has counted as valid."""
        self.recent_rejected_count += 1

    def is_mostly_rejected(self) -> bool:
        return self.recent_rejected_count >= _MIN_REJECTED_COUNT and self.recent_rejected_count > self.recent_count / 2


def _sample_polls(polls: list[tuple[int, float]], max_count: int) -> list[tuple[int, float]]:
    """Return polls or, if there are over max_count, about half as many at even intervals."""
    if len(polls) <= max_count:
        return polls
    step_s = 2 * abs(polls[-1][1] - polls[0][1]) / max_count or 1.0
    return list({poll[1] // step_s: poll for poll in polls}.values())


def restore_series_state(partitions: Sequence[Partition]) -> SeriesState:
    """Return the latest state that the partitions of one series have, with the fields that its format version lacks."""
    # A state of format version 2 has only max_time_ms.
    states = [
        each.series_state or SeriesState(max(0, each.max_time_ms) << MERGE_RANK_BITS, max(0, each.max_time_ms))
        for each in partitions
    ]
    state = max(
        states,
        key=lambda each: (
            each.activity.timeout_start_epoch if each.activity else 0,
            each.merge_time_ms,
            each.merge_key,
            len(each.unconfirmed_times_ms),
        ),
    )
    if state.activity:
        return state
    latest = partitions[states.index(state)]
    activity = SeriesActivity(lagging_since_ms=latest.lagging_since_ms, has_steady_lag=latest.has_steady_lag)
    if 0 < state.saved_at_ms < state.merge_time_ms:
        activity.arrival_delay_ms = state.saved_at_ms - state.merge_time_ms
    return msgspec.structs.replace(state, activity=activity)


def plan_ranges(partitions: Sequence[Partition], fraction: float) -> list[tuple[Partition, OffsetRange]]:
    """Return ranges with fraction of the unread offsets of each series, from its earliest partitions."""
    lengths = _share_offsets(partitions, fraction) if fraction < 1 else {}
    ranges = []
    for partition in partitions:
        assert partition.offset is not None
        length = partition.get_unread_offsets()
        if lengths and length > 0:
            length = min(length, lengths[partition.series])
            lengths[partition.series] -= length
        if length:
            ranges.append((partition, OffsetRange(partition.name, partition.offset, partition.offset + length)))
    return ranges


def _share_offsets(partitions: Sequence[Partition], fraction: float) -> dict[int, int]:
    """Return the offsets to read by series. The series take turns in being rounded up."""
    heads: dict[int, Partition] = {}
    shares: dict[int, float] = {}
    for partition in partitions:
        heads.setdefault(partition.series, partition)
        shares[partition.series] = shares.get(partition.series, 0) + max(0, partition.get_unread_offsets()) * fraction
    remainder = sum(share % 1 for share in shares.values())
    for rank, head in enumerate(sorted(heads.values(), key=lambda head: -head.rounded_down_count)):
        head.rounded_down_count = 0 if rank < remainder else head.rounded_down_count + 1
    return {series: math.floor(shares[series]) + (head.rounded_down_count == 0) for series, head in heads.items()}
