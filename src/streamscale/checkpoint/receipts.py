"""What the log holds about the output that each external sink has published. No I/O."""

from collections.abc import Iterable, Mapping
from typing import Self

import msgspec

from streamscale.checkpoint.references import OutputRef


class SinkReceipt(msgspec.Struct, frozen=True, array_like=True):
    """A sink has published these parts of epoch, and all of its parts of earlier epochs."""

    epoch: int = 0
    part_indexes: tuple[int, ...] = ()
    destination_id: str = ""  # see Sink.get_receipt_destination_id
    first_epoch: int = 0  # the first that this destination received

    def merge_receipt(self, later: Self) -> Self:
        if (later.epoch, later.destination_id) != (self.epoch, self.destination_id):
            return later
        first_epoch = min(self.first_epoch, later.first_epoch)
        part_indexes = self.part_indexes + later.part_indexes
        return msgspec.structs.replace(self, part_indexes=part_indexes, first_epoch=first_epoch)


def select_unpublished(outputs: Iterable[OutputRef], receipts: Mapping[str, SinkReceipt]) -> list[OutputRef]:
    """Return the outputs that receipts, which are by sink, do not cover."""
    published = {(sink, receipt.epoch, index) for sink, receipt in receipts.items() for index in receipt.part_indexes}
    return [
        output
        for output in outputs
        if (info := output.info).epoch >= receipts.get(info.sink, SinkReceipt()).epoch
        and (info.sink, info.epoch, info.part_index) not in published
    ]
