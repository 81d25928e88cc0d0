"""The readers of related event-time sources cut each epoch at one record of their merge. See journal/event-time.md."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from streamscale.engine.ordering import MERGE_TIME_SHIFT, OrderedBatch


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
    # The records up to it had arrived when it last looked for new partitions. None if looking again finds no more.
    listed_until: MergePosition | None
    next_position: int  # of OrderedBatch: a record before it sorts before one of an earlier epoch


class CombinedCut(NamedTuple):
    """The proposals of all readers for one epoch."""

    horizon: MergePosition | None
    latest: MergePosition
    series_count: int
    lagging_time_ms: int | None
    ends_outage: bool
    listed_until: MergePosition | None
    next_position: int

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


class Disorder(NamedTuple):
    """An epoch has records that sort before earlier ones, or that their input has not reached. Readers broadcast it.

    Every time merge lowers the records up to last_position, and all earlier ones, to min_position. It thereby keeps
    the order in which they were read, also across its workers.
    """

    min_position: int
    last_position: int


decode_disorder = msgspec.msgpack.Decoder(Disorder | None).decode
decode_proposal = msgspec.msgpack.Decoder(CutProposal).decode
decode_confirmation = msgspec.msgpack.Decoder(MergePosition | None).decode


def combine_proposals(proposals: Sequence[CutProposal]) -> CombinedCut:
    ends_outage = any(each.ends_outage for each in proposals)
    lagging_times_ms = [each.active_time_ms if ends_outage else each.lagging_time_ms for each in proposals]
    return CombinedCut(
        min([each.horizon for each in proposals if each.horizon], default=None),
        max([each.latest for each in proposals]),
        sum([each.series_count for each in proposals]),
        min([time_ms for time_ms in lagging_times_ms if time_ms is not None], default=None),
        ends_outage,
        min([each.listed_until for each in proposals if each.listed_until], default=None),
        max([each.next_position for each in proposals]),
    )


def find_disorder(records: OrderedBatch, cut: CombinedCut) -> Disorder | None:
    positions, reached_times_ms = records.positions, records.get_reached_times_ms().view(np.uint64)
    is_unreached = reached_times_ms < positions >> MERGE_TIME_SHIFT
    if not np.count_nonzero(is_unordered := is_unreached | (positions < cut.next_position)):
        return None
    min_positions = np.where(is_unreached, reached_times_ms << MERGE_TIME_SHIFT, positions)
    return Disorder(int(min_positions[is_unordered].min()), int(positions[is_unordered].max()))


def combine_disorders(disorders: Sequence[Disorder | None]) -> Disorder | None:
    if not (present := [each for each in disorders if each]):
        return None
    return Disorder(min([each.min_position for each in present]), max([each.last_position for each in present]))
