"""The operator that turns its input into committed output."""

from collections.abc import Callable

from streamscale.api.connectors import Sink
from streamscale.engine.operators.base import Operator, OperatorStep
from streamscale.records.batch import Batch
from streamscale.records.encoding import StoredBatch, build_stored_batch, join_stored_batches
from streamscale.records.ordering import OrderedBatch
from streamscale.records.sizes import estimate_batch_bytes


class SinkOperator(Operator):
    def __init__(self, connector: Sink | None, transform: Callable[[Batch], Batch] | None) -> None:
        self.connector = connector
        # A connector's work follows the commit, possibly by seconds and in the next generation. Records that were
        # counted on arrival would show a slow connector as busy without throughput.
        self.counts_published_records = connector is not None and transform is None
        self.buffered_bytes = 0  # an estimate for the decoded records, which a connector receives
        self._transform = transform
        # Objects that outlive their epoch would leave the CPU cache, and fragment the heap for the next epoch's.
        self._batches: list[StoredBatch] = []
        self._record_count = 0

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> None:
        if self._transform is not None:
            records = records.order_output(self._transform(records.batch), step.operator_index).sort_records()
        if records:
            self._batches.append(build_stored_batch(records.batch))
            self._record_count += len(records)
            self.buffered_bytes += estimate_batch_bytes(records.batch)

    def take_output(self) -> tuple[int, bytes] | None:
        """Remove the records received since the previous call. Return their number, and their output part."""
        record_count, batches = self._record_count, self._batches
        self.discard_output()
        return (record_count, join_stored_batches(batches)) if batches else None

    def discard_output(self) -> None:
        self._batches, self._record_count, self.buffered_bytes = [], 0, 0
