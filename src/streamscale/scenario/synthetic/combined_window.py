"""The functions of a synthetic window with combine = true. Its total does not depend on the order of its records."""

from typing import Any

import msgspec
import numpy as np

from streamscale.api.job import Bounds, Stream
from streamscale.engine.operators.window import WindowOperator
from streamscale.records.ordering import OrderedBatch
from streamscale.scenario.synthetic.operators import SyntheticOperator
from streamscale.scenario.synthetic.per_record import mix_integer


class WindowState(msgspec.Struct):
    total: int = 0
    payload: bytes = b""


class CombinedWindow:
    def __init__(self, combiner: SyntheticOperator, window: SyntheticOperator) -> None:
        self._combiner, self._window = combiner, window
        self._payload = bytes(window.logic.table.state_bytes_per_key)

    def add_operators(self, stream: Stream, bounds: Bounds) -> Stream:
        table = self._window.logic.table
        output = stream.window(
            table.name,
            size_s=table.window_s,
            state=WindowState,
            add=self.add_record,
            result=lambda _, state: state.total,
            merge=self.merge_states,
            combine=True,
            **bounds,
        )
        # The next operators need columns, and a map_batches would be an operator that the scenario lacks.
        implementation = stream.job.vertices[-1].implementation
        assert isinstance(implementation, WindowOperator)
        fire_due = implementation.fire_due
        implementation.fire_due = lambda *arguments: self._build_columns(fire_due(*arguments))  # type: ignore[method-assign]
        return output

    def add_record(self, state: WindowState, record: dict[str, Any]) -> WindowState:
        self._combiner.cost.count_record()
        return WindowState((state.total + mix_integer(record["value"])) % 2**64, self._payload)

    def merge_states(self, first: WindowState, second: WindowState) -> WindowState:
        self._window.cost.count_record()
        return WindowState((first.total + second.total) % 2**64, first.payload)

    def _build_columns(self, results: OrderedBatch | None) -> OrderedBatch | None:
        if not results:
            return None
        batch = results.batch
        totals = np.array(batch.to_records(), np.uint64)
        columns = self._window.build_result_columns(batch.keys, batch.times_ms + 1, totals)
        return OrderedBatch(batch.select().with_columns(**columns), results.positions, results.paths)
