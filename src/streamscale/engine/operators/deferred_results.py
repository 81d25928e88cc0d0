"""What sessions and joins share. They keep per-key state with timers, and drop late records like a window."""

from abc import abstractmethod
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import numpy as np

from streamscale.engine.operators.key_states import KeyContext
from streamscale.engine.operators.keyed import TimerOperator
from streamscale.engine.operators.stateless import build_output, call_per_record
from streamscale.engine.operators.step import OperatorStep
from streamscale.records.batch import Array
from streamscale.records.ordering import OrderedBatch
from streamscale.records.result_copies import copy_result


class DeferredResultOperator(TimerOperator):
    """The calls on a key's state emit the arguments of the job's result function, which runs after all of them.

    A result that becomes a dead letter therefore undoes no change of the state, and holds up no later result.
    """

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> OrderedBatch:
        watermarks_ms = np.array(step.watermark.previous_ms)
        if steps := step.watermark_steps:
            watermarks_ms = np.maximum(
                watermarks_ms, steps.compute_record_watermarks_ms(records, step.watermark.current)
            )
        closing_times_ms = self._compute_closing_times_ms(records.batch.times_ms)
        records = step.drop_late_records(
            records, closing_times_ms, closing_times_ms <= watermarks_ms, self._late_reason
        )
        return self._build_results(super().process_records(records, step), step) if records else records

    @property
    @abstractmethod
    def _late_reason(self) -> str:
        """It precedes the closing time."""

    @abstractmethod
    def _compute_closing_times_ms(self, times_ms: Array) -> Array:
        """Return the watermark from which each record is late."""

    @abstractmethod
    def _build_results(self, arguments: OrderedBatch, step: OperatorStep) -> OrderedBatch: ...

    def _fire_rows(self, rows: Array, step: OperatorStep) -> OrderedBatch:
        return self._build_results(super()._fire_rows(rows, step), step)

    def _call_result_function(
        self,
        function: Callable[[Any], Any],
        describe_arguments: Callable[[Any], Any],
        arguments: OrderedBatch,
        step: OperatorStep,
    ) -> OrderedBatch:
        """describe_arguments returns the record of a dead letter."""
        if not arguments:
            return arguments
        result_step = replace(step, count_calls=None, dead_letters=[])
        result_step.save_input(arguments, self.on_error)
        results = call_per_record(function, arguments, result_step, self.on_error, copy_result)
        output = build_output(arguments, results, "map", result_step, self.on_error)
        for letter in result_step.dead_letters:
            letter.record = describe_arguments(letter.record)
        step.dead_letters += result_step.dead_letters
        return output

    def _count_final_timer(self, context: KeyContext[Any]) -> None:
        """Each of its timers removes state, so they come to an end."""
