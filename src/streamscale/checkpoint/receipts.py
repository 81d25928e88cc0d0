"""What the log holds about the output that each external sink has published. No I/O."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple, Self

import msgspec

from streamscale.checkpoint.references import OutputRef

_MAX_PERIOD_COUNT = 32


class DestinationPeriod(NamedTuple):
    """The output from a sink's move to a destination until its next move. A move to a copy continues the period."""

    first_epoch: int
    earlier_part_indexes: tuple[int, ...] = ()  # the parts of first_epoch that the previous destination received
    stored_epoch: int = 0  # the latest that the destination had at the move, from an earlier period
    # The last parts of the previous period, if its destination can verify them.
    previous_epoch: int = 0
    previous_part_indexes: tuple[int, ...] = ()
    previous_destination_id: str = ""

    @property
    def first_whole_epoch(self) -> int:
        return self.first_epoch + bool(self.earlier_part_indexes)


class SinkReceipt(msgspec.Struct, frozen=True, array_like=True):
    """A sink has published these parts of epoch, and all of its parts of earlier epochs."""

    epoch: int = 0
    part_indexes: tuple[int, ...] = ()
    destination_id: str = ""  # see Sink.get_receipt_destination_id
    first_epoch: int = 0  # from it on, this destination received all output
    periods: tuple[DestinationPeriod, ...] = ()  # oldest first; a worker reports only the one that it starts
    table_id: str = ""  # a hash of the name of a PostgreSQL sink's table
    # The epoch and the indexes of the last parts that the same database got under another table_id.
    table_change: tuple[int, tuple[int, ...]] | None = None

    def merge_receipt(self, later: Self) -> Self:
        first_epoch, part_indexes = later.first_epoch, later.part_indexes
        if (later.epoch, later.destination_id) == (self.epoch, self.destination_id):
            first_epoch = min(self.first_epoch, first_epoch)
            part_indexes = tuple(dict.fromkeys(self.part_indexes + part_indexes))
        periods = [*self.periods, *later.periods]
        if not later.destination_id and self.is_needed_by_workers():
            if self.destination_id:
                # A custom sink may write to the same destination. Its cursors then link the next period to this one.
                periods.append(self.build_next_period(later.epoch, self.epoch))
            first_epoch = periods[-1].first_whole_epoch
        if self.epoch and periods and not self.periods:
            periods.append(DestinationPeriod(self.first_epoch))
        # Only the first worker of a period is sure to read the cursors before they advance, so the highest one counts.
        by_start = {period[:2]: period for period in sorted(periods) if period.first_epoch <= first_epoch}
        recent = tuple(by_start.values())[-_MAX_PERIOD_COUNT:]
        change = self.table_change if later.periods else self.find_table_change(later.table_id)
        return msgspec.structs.replace(
            later, part_indexes=part_indexes, first_epoch=first_epoch, periods=recent, table_change=change
        )

    def find_table_change(self, table_id: str) -> tuple[int, tuple[int, ...]] | None:
        """Return table_change as of the next part, if that goes to table_id in the same database."""
        is_changed = self.table_id and table_id and self.table_id != table_id
        return (self.epoch, self.part_indexes) if is_changed else self.table_change

    def is_needed_by_workers(self) -> bool:
        """Return whether the sink has ever had a destination that verifies its output."""
        return bool(self.destination_id or self.periods)

    def build_next_period(self, first_epoch: int, stored_epoch: int) -> DestinationPeriod:
        earlier_indexes = self.part_indexes if self.epoch == first_epoch else ()
        if not self.destination_id:
            return DestinationPeriod(first_epoch, earlier_indexes, stored_epoch)
        previous = self.epoch, self.part_indexes, self.destination_id
        return DestinationPeriod(first_epoch, earlier_indexes, stored_epoch, *previous)

    def find_departure(self, stored_epoch: int) -> DestinationPeriod | None:
        """Return the period after the last verifiable one of the destination with stored_epoch, if the sink left it."""
        stored_period = self._find_period(stored_epoch)
        if not stored_epoch or (self.destination_id and self.has_own_epoch(stored_epoch)):
            return None
        for index, period in reversed(list(enumerate(self.periods))):
            if period.previous_epoch and stored_period in self._find_own_periods(index):
                return period
        if self.periods and stored_period == DestinationPeriod(0):
            # Release 0.4 logged no receipts, so the last parts before the first period are unknown.
            return DestinationPeriod(self.periods[0].first_epoch, previous_epoch=stored_epoch)
        return None

    def find_departure_by_id(self, destination_id: str) -> DestinationPeriod | None:
        """Like find_departure, for a destination that has no cursors."""
        matches = (each for each in reversed(self.periods) if each.previous_destination_id == destination_id)
        return next(matches, None) if destination_id else None

    def build_return_receipt(self, departure: DestinationPeriod, destination_id: str, epoch: int) -> "SinkReceipt":
        """Return the receipt of the destination that the sink left at departure, and returns to in epoch."""
        period = self.build_next_period(epoch, departure.previous_epoch)
        if not departure.previous_part_indexes:
            destination_id = ""  # As for a sink without a receipt, the server ID of release 0.4 is verified instead.
        last_parts = departure.previous_epoch, departure.previous_part_indexes
        return SinkReceipt(*last_parts, destination_id, period.first_whole_epoch, (*self.periods, period))

    def find_earliest_epoch(self) -> int:
        """Return the first epoch that the destination received in any of its periods."""
        return min([self.first_epoch, *(period.first_epoch for period in self._find_own_periods())])

    def has_own_epoch(self, epoch: int) -> bool:
        return epoch > 0 and self._find_period(epoch) in self._find_own_periods()

    def select_own_output(self, outputs: list[OutputRef], stored_epoch: int) -> list[OutputRef]:
        """Return outputs without those of other destinations. stored_epoch is the latest that this one still has."""
        own = self._find_own_periods()
        if self._find_period(stored_epoch) not in own and all(each.first_epoch != stored_epoch for each in own):
            return outputs  # It was restored from another destination's backup.
        return [each for each in outputs if self._find_period(each.info.epoch, each.info.part_index) in own]

    def _find_own_periods(self, end_index: int | None = None) -> set[DestinationPeriod]:
        """Return the last period before end_index, and the earlier ones of its destination."""
        own = set(self.periods[:end_index][-1:])
        for period in reversed(self.periods):
            if period in own and period.stored_epoch:
                own.add(self._find_period(period.stored_epoch))
        return own

    def _find_period(self, epoch: int, part_index: int | None = None) -> DestinationPeriod:
        """Without part_index, return the period of the part of epoch that was published first."""
        for period in reversed(self.periods):
            indexes = period.earlier_part_indexes
            is_earlier_part = bool(indexes) if part_index is None else part_index in indexes
            if period.first_epoch + is_earlier_part <= epoch:
                return period
        return DestinationPeriod(0)


def select_unpublished(outputs: Iterable[OutputRef], receipts: Mapping[str, SinkReceipt]) -> list[OutputRef]:
    """Return the outputs that receipts, which are by sink, do not cover."""
    published = {(sink, receipt.epoch, index) for sink, receipt in receipts.items() for index in receipt.part_indexes}
    return [
        output
        for output in outputs
        if (info := output.info).epoch >= receipts.get(info.sink, SinkReceipt()).epoch
        and (info.sink, info.epoch, info.part_index) not in published
    ]
