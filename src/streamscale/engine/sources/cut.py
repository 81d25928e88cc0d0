"""The readers of related event-time sources cut each epoch at one record of their merge. See journal/event-time.md."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

MergeKey = tuple[int, int]  # a merge time in ms and a rank: see SeriesTimes


class MergePosition(NamedTuple):
    """The records of related sources sort by it."""

    merge_key: MergeKey
    source_index: int
    partition_index: int


START_POSITION = MergePosition((0, 0), 0, 0)  # it precedes every record


class ReadAhead(NamedTuple):
    """How far a reader with in-band watermarks had read at its proposal."""

    source_index: int
    watermark_ms: int | None  # about the watermark after those records; None if all of its series are idle
    horizon: MergePosition | None  # up to which it had read all of its records; None without a backlog


class CutProposal(msgspec.Struct, array_like=True, gc=False):
    """What one reader tells all readers of the related sources in each epoch."""

    # The last position up to which it can deliver all of its records in this epoch; None if it can deliver all.
    horizon: MergePosition | None
    latest: MergePosition  # of the records that it has read ahead
    series_count: int
    # The records up to it had arrived when it last looked for new partitions. None if looking again finds no more.
    listed_until: MergePosition | None
    read_ahead: ReadAhead | None


class CeilingCrossings(NamedTuple):
    """Where one reader's series stop holding in-band watermarks within their ceilings. MAX_MERGE_TIME_MS is never."""

    source_index: int
    times_ms: dict[str, int]  # merge times, by operator
    is_idle: bool  # whether all of its series are
    next_time_ms: int  # the lowest merge time of the records that it has read ahead


class CutConfirmation(NamedTuple):
    """What one reader tells all readers of the related sources after it has combined their proposals."""

    discovery_horizon: MergePosition | None
    crossings: CeilingCrossings | None


class CombinedCut(NamedTuple):
    """The proposals of all readers for one epoch."""

    horizon: MergePosition | None
    latest: MergePosition
    series_count: int
    listed_until: MergePosition | None
    read_aheads: list[ReadAhead]

    @property
    def end(self) -> MergePosition:
        """The last position of the epoch."""
        return min(self.latest, self.horizon or self.latest)

    @property
    def needs_confirmation(self) -> bool:
        """Whether a partition may have appeared between one reader's discovery and a record that another has polled."""
        return self.listed_until is not None and self.listed_until < self.end

    def apply_confirmations(self, horizons: Sequence[MergePosition | None]) -> "CombinedCut":
        return self._replace(horizon=min(filter(None, [self.horizon, *horizons]), default=None))


decode_proposal = msgspec.msgpack.Decoder(CutProposal).decode
decode_confirmation = msgspec.msgpack.Decoder(CutConfirmation).decode


def combine_proposals(proposals: Sequence[CutProposal]) -> CombinedCut:
    return CombinedCut(
        min([each.horizon for each in proposals if each.horizon], default=None),
        max([each.latest for each in proposals]),
        sum([each.series_count for each in proposals]),
        min([each.listed_until for each in proposals if each.listed_until], default=None),
        [each.read_ahead for each in proposals if each.read_ahead],
    )


def find_ceiling_horizon(crossings: list[CeilingCrossings], end: MergePosition) -> MergePosition | None:
    """Return the position before the first record up to end at which an in-band watermark exceeds its ceiling."""
    active_sources, times_ms = {each.source_index for each in crossings if not each.is_idle}, dict[str, int]()
    for each in crossings:
        if not (each.is_idle and each.source_index in active_sources):
            times_ms |= {name: max(time_ms, times_ms.get(name, time_ms)) for name, time_ms in each.times_ms.items()}
    if not times_ms:
        return None
    time_ms = max(1, min(times_ms.values()), min(each.next_time_ms for each in crossings))
    return MergePosition((time_ms, -1), 0, 0) if time_ms <= end.merge_key[0] else None
