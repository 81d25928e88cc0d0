"""Windows with combine=True. A stateless stage folds each epoch's records, so that one key can use many subtasks.

See journal/combined-windows.md.
"""

from typing import Any

import msgspec
import numpy as np

from streamscale.engine.collections.elements import Collection
from streamscale.engine.operators.base import Operator
from streamscale.engine.operators.batch_state import BatchState
from streamscale.engine.operators.key_calls import create_key_calls
from streamscale.engine.operators.key_states import KeyContext, mark_window_records, open_key_states
from streamscale.engine.operators.stateless import order_emitted
from streamscale.engine.operators.step import OperatorStep
from streamscale.engine.operators.window import RecordWindowOperator
from streamscale.records.ordering import OrderedBatch


class PartialState(msgspec.Struct, gc=False):
    """Some records of one key and window, as the encoded state that they give."""

    content: bytes
    record_count: int


class MergingWindowOperator(RecordWindowOperator):
    """Its input consists of PartialStates, and of the records that were late at its CombineOperator."""

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> None:
        letter_count = len(step.dead_letters)
        partials = [each for each in records.batch.to_records() if type(each) is PartialState]
        step.window_record_count += sum([each.record_count - 1 for each in partials])
        super().process_records(records, step)  # It consumes the batch's records.
        for letter in step.dead_letters[letter_count:]:
            if type(partial := letter.record) is PartialState:  # Its sender had an older watermark.
                step.late_count += partial.record_count - 1
                letter.record = {"record_count": partial.record_count, "state": self._decode_partial(partial, False)}

    def _add_records(self, records: OrderedBatch, state: BatchState, step: OperatorStep) -> None:
        """An error of merge belongs to no single record, so it always fails the job."""
        with open_key_states(self.state_type, state, "fail", step) as states:
            merge_partial = self.state_type.wrap_function(self._merge_partial)
            calls = create_key_calls("fail", states, records, step)
            calls.call_for_all_records(merge_partial)
            calls.write_state()

    def _merge_partial(self, record: Any, context: KeyContext[Any]) -> None:
        state = (
            self._decode_partial(record, True)
            if type(record) is PartialState
            else self.functions.fold_record(None, record)
        )
        context.state = state if context.state is None else self.functions.merge_states(context.state, state)
        mark_window_records(context)

    def _decode_partial(self, partial: PartialState, as_declared: bool) -> Any:
        state = self.state_type.codec.decode_value(partial.content)
        return self.functions.create_state(state) if as_declared and self.state_type.collection else state


class CombineOperator(Operator):
    """It has the watermark of its window, so exactly the records that are late there pass it unchanged."""

    def __init__(self, window_name: str, window: MergingWindowOperator) -> None:
        self.window_name = window_name
        self.on_error = window.on_error
        self._window = window

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> OrderedBatch:
        window, batch, closed_ms = self._window, records.batch, step.watermark.previous_ms
        step.save_input(records, self.on_error)
        outputs = batch.to_records()
        late_indexes: list[int] = []
        # By key and end of the window: the state, the index of its first record, and the number of its records.
        groups: dict[tuple[Any, int], list[Any]] = {}
        ends_ms = window.compute_window_ends_ms(batch)
        group_keys = zip(batch.keys.tolist(), ends_ms.tolist(), strict=True)
        inputs = zip(group_keys, outputs, (window.compute_closing_times_ms(ends_ms) <= closed_ms).tolist(), strict=True)
        for index, (group_key, record, is_late) in step.track_progress(inputs):
            if is_late:
                late_indexes.append(index)
                continue
            group = groups.get(group_key)
            # A call that becomes a dead letter must change no state, so it gets one of its own.
            is_separate = self.on_error != "fail"
            try:
                state = window.functions.fold_record(None if group is None or is_separate else group[0], record)
            except Exception as error:
                step.reject_record(error, self.on_error, records, index, record)
                step.dead_letters[-1].operator = self.window_name
                continue
            if group is None:
                groups[group_key] = [state, index, 1]
            else:
                group[0] = window.functions.merge_states(group[0], state) if is_separate else state
                group[2] += 1
        states = [state.copy() if isinstance(state, Collection) else state for state, _, _ in groups.values()]
        contents = window.state_type.codec.encode_values(states)
        for (_, index, record_count), content in zip(groups.values(), contents, strict=True):
            outputs[index] = PartialState(content, record_count)
        indexes = np.sort(np.array([*late_indexes, *(index for _, index, _ in groups.values())], np.intp)).tolist()
        return order_emitted(records, indexes, [outputs[index] for index in indexes], step)
