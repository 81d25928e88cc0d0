"""The operator that turns its input into committed output."""

from collections.abc import Callable

from streamscale.api.connectors import Sink
from streamscale.engine.operators.base import Operator, OperatorStep
from streamscale.records.batch import Batch
from streamscale.records.ordering import OrderedBatch
from streamscale.records.output_blocks import EncodedOutput, OutputPartBuilder


class SinkOperator(Operator):
    def __init__(self, connector: Sink | None, transform: Callable[[Batch], Batch] | None) -> None:
        self.connector = connector
        # A connector's work follows the commit, possibly by seconds and in the next generation. Records that were
        # counted on arrival would show a slow connector as busy without throughput.
        self.counts_published_records = connector is not None and transform is None
        self.has_reader: Callable[[], bool] = lambda: False  # whether a JobSource reads the output
        self._transform = transform
        self.discard_output()

    @property
    def buffered_bytes(self) -> int:
        """An estimate for the decoded records, which a connector receives."""
        return self._builder.decoded_bytes

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> None:
        if self._transform is not None:
            records = records.order_output(self._transform(records.batch), step.operator_index).sort_records()
        if records:
            self._builder.add_batch(records.batch)

    def take_output(self) -> EncodedOutput | None:
        """Remove the records received since the previous call, and return their output part."""
        builder = self._builder
        self.discard_output()
        return builder.build_part() if builder.record_count else None

    def discard_output(self) -> None:
        self._builder = OutputPartBuilder(self.has_reader)
