"""The interface between a worker and its operators."""

from abc import ABC, abstractmethod
from collections.abc import Iterator
from typing import TYPE_CHECKING

from streamscale.engine.operators.step import ErrorPolicy
from streamscale.engine.operators.step import OperatorStep as OperatorStep
from streamscale.graph.assignment import KeyGroupMask
from streamscale.records.batch import Array, Batch
from streamscale.records.ordering import OrderedBatch

if TYPE_CHECKING:
    from streamscale.engine.state.store import StateStore


class Operator(ABC):
    on_error: ErrorPolicy = "fail"
    has_batch_function = False  # Its output is copied on the edge, and not by the operator.

    @abstractmethod
    def process_records(self, records: OrderedBatch, step: OperatorStep) -> OrderedBatch | None:
        """Process an epoch's input, which is not empty. It is sorted unless the operator is stateless."""


class StatefulOperator(Operator):
    schema: dict[str, str]
    # Set by the worker before the first epoch.
    store: "StateStore"
    max_written_bytes = 0  # of the values in one write; the worker resets it

    def describe_state(self) -> list[str]:
        """Return what the meaning of the stored state depends on, besides schema. See OperatorSpec.state_signature."""
        return []

    def compute_window_ends_ms(self, batch: Batch) -> Array | None:
        """Return what identifies each record's state in addition to its key, if anything does."""
        return None

    def load_initial_state(self, owned: KeyGroupMask) -> Iterator[None]:
        """Create the state that the owned key groups have before the job's first record, yielding between batches."""
        return iter(())
