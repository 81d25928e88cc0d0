"""The readers of related event-time sources cut each epoch at one record of their merge. See journal/event-time.md."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec


class MergePosition(NamedTuple):
    """The records of related sources sort by it."""

    merge_key: int  # see SeriesTimes
    source_index: int
    partition_index: int


START_POSITION = MergePosition(0, 0, 0)  # it precedes every record


class CutProposal(msgspec.Struct, array_like=True, gc=False):
    """What one reader tells all readers of the related sources in each epoch."""

    # The last position up to which it can deliver all of its records in this epoch; None if it can deliver all.
    horizon: MergePosition | None
    latest: MergePosition  # of the records that it has read ahead
    series_count: int
    # The lowest event time of the partitions whose records arrive after later records of other partitions.
    lagging_time_ms: int | None
    active_time_ms: int | None  # the same of all partitions that are not idle
    ends_outage: bool  # a partition delivers records that it had buffered, so the silent ones may have some too


class CombinedCut(NamedTuple):
    """The proposals of all readers for one epoch."""

    horizon: MergePosition | None
    latest: MergePosition
    series_count: int
    lagging_time_ms: int | None
    ends_outage: bool

    @property
    def end(self) -> MergePosition:
        """The last position of the epoch."""
        return min(self.latest, self.horizon or self.latest)


encode_proposal = msgspec.msgpack.Encoder().encode
decode_proposal = msgspec.msgpack.Decoder(CutProposal).decode


def combine_proposals(proposals: Sequence[CutProposal]) -> CombinedCut:
    ends_outage = any(each.ends_outage for each in proposals)
    lagging_times_ms = [each.active_time_ms if ends_outage else each.lagging_time_ms for each in proposals]
    return CombinedCut(
        min([each.horizon for each in proposals if each.horizon], default=None),
        max([each.latest for each in proposals]),
        sum([each.series_count for each in proposals]),
        min([time_ms for time_ms in lagging_times_ms if time_ms is not None], default=None),
        ends_outage,
    )
