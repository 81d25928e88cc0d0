"""The operator that turns its input into committed output."""

from collections.abc import Callable

from streamscale.api.connectors import Sink
from streamscale.engine.operators.base import Operator, OperatorStep
from streamscale.records.batch import Batch, concatenate_batches
from streamscale.records.ordering import OrderedBatch
from streamscale.records.sizes import estimate_batch_bytes


class SinkOperator(Operator):
    def __init__(self, connector: Sink | None, transform: Callable[[Batch], Batch] | None) -> None:
        self.connector = connector
        # A connector's work follows the commit, possibly by seconds and in the next generation. Records that were
        # counted on arrival would show a slow connector as busy without throughput.
        self.counts_published_records = connector is not None and transform is None
        self.buffered_bytes = 0  # an estimate
        self._transform = transform
        self._batches: list[Batch] = []

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> None:
        if self._transform is not None:
            records = records.order_output(self._transform(records.batch), step.operator_index).sort_records()
        if records:
            records.batch.load_columns()
            self._batches.append(records.batch)
            self.buffered_bytes += estimate_batch_bytes(records.batch)

    def take_output(self) -> Batch | None:
        """Remove and return the records received since the previous call."""
        batches = self._batches
        self.discard_output()
        return concatenate_batches(batches) if batches else None

    def discard_output(self) -> None:
        self._batches, self.buffered_bytes = [], 0
