"""Publishes committed output to external sinks one checkpoint at a time, which keeps each key's output in order."""

from collections.abc import Iterable

from streamscale.checkpoint.receipts import SinkReceipt
from streamscale.checkpoint.references import OutputRef
from streamscale.graph.assignment import Placement, Slot
from streamscale.graph.spec import JobGraph

MAX_UNPUBLISHED_CHECKPOINT_COUNT = 2


class PublicationQueue:
    """The committed checkpoints of one attempt that workers have yet to publish."""

    def __init__(self, receipts: dict[str, SinkReceipt]) -> None:
        self.receipts = dict(receipts)  # by sink
        self.published_epoch = 0
        self._holders: dict[int, set[Slot]] = {}  # by epoch, oldest first
        self._part_indexes: dict[int, dict[str, set[int]]] = {}  # by epoch and sink, of the unpublished parts
        # The next epoch is a checkpoint without input, because more output would lengthen the full queue.
        self.needs_empty_checkpoint = False

    def __len__(self) -> int:
        return len(self._holders)

    def is_full(self) -> bool:
        """Return whether the next epoch must wait for a sink."""
        return len(self._holders) > MAX_UNPUBLISHED_CHECKPOINT_COUNT and not self.needs_empty_checkpoint

    def allow_checkpoint(self) -> None:
        """Admit one more checkpoint, for the dead letters that a sink must commit before it publishes."""
        self.needs_empty_checkpoint = len(self._holders) > MAX_UNPUBLISHED_CHECKPOINT_COUNT

    def add_parts(self, parts: Iterable[tuple[Slot, OutputRef]]) -> None:
        for slot, output in parts:
            self._holders.setdefault(output.info.epoch, set()).add(slot)
            info = output.info
            self._part_indexes.setdefault(info.epoch, {}).setdefault(info.sink, set()).add(info.part_index)

    def get_oldest_epoch(self) -> int | None:
        return next(iter(self._holders), None)

    def get_publish_epoch(self, committed_epoch: int) -> int:
        return next(iter(self._holders), committed_epoch)

    def get_unpublished_parts(self) -> dict[str, int | None]:
        """Return the sinks that have yet to publish the oldest epoch, with the part's index if there is only one."""
        indexes_by_sink = self._part_indexes.get(self.get_publish_epoch(0), {})
        return {sink: min(each) if len(each) == 1 else None for sink, each in indexes_by_sink.items() if each}

    def get_holders(self) -> set[Slot]:
        return {slot for slots in self._holders.values() for slot in slots}

    def add_receipt(self, sink: str, receipt: SinkReceipt) -> SinkReceipt:
        """Return the receipt for everything that sink has published."""
        self._part_indexes.get(receipt.epoch, {}).get(sink, set()).difference_update(receipt.part_indexes)
        self.receipts[sink] = self.receipts.get(sink, SinkReceipt()).merge_receipt(receipt)
        return self.receipts[sink]

    def record_published(self, slot: Slot, epoch: int) -> bool:
        """Return whether that completes the oldest checkpoint."""
        if epoch != self.get_oldest_epoch():
            return False
        self._holders[epoch].discard(slot)
        if self._holders[epoch]:
            return False
        del self._holders[epoch], self._part_indexes[epoch]
        self.published_epoch = epoch
        return True


def distribute_parts(outputs: list[OutputRef], graph: JobGraph, placement: Placement) -> list[tuple[Slot, OutputRef]]:
    """Spread the parts that an earlier attempt left unpublished over the workers of their sinks."""
    parts = []
    for index, output in enumerate(outputs):
        slots = placement[graph.group_names[output.info.sink]]
        parts.append((slots[index % len(slots)], output))
    return parts
