"""Map, filter and flat-map."""

import inspect
import time
from collections.abc import Callable
from functools import cached_property
from operator import truth
from typing import Any, Literal

import numpy as np

from streamscale.engine.operators.base import Operator
from streamscale.engine.operators.field_usage import find_read_fields, is_field_expression
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep
from streamscale.records.batch import Batch
from streamscale.records.nesting import find_nesting_errors
from streamscale.records.ordering import OrderedBatch
from streamscale.records.result_copies import copy_result

# What a per-record function returns: the new record, whether to keep the record, or any number of records.
ResultKind = Literal["map", "filter", "flat_map"]
# In place of the result for a record that became a dead letter.
REJECTED: Any = object()


class BatchMapOperator(Operator):
    has_batch_function = True

    def __init__(self, function: Callable[[Batch], Batch]) -> None:
        self._function = function

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> OrderedBatch:
        return records.order_output(self._function(records.batch), step.operator_index)


class RecordMapOperator(Operator):
    def __init__(self, function: Callable[[Any], Any], result_kind: ResultKind, on_error: ErrorPolicy) -> None:
        self._function = function
        self._result_kind = result_kind
        self.on_error = on_error

    @property
    def keeps_records(self) -> bool:
        return self._result_kind == "filter"

    @cached_property
    def read_fields(self) -> frozenset[str] | None:
        """The only fields of a dictionary on which its result depends, if those are known. A dead letter has all."""
        return find_read_fields(self._function) if self.on_error == "fail" else None

    @cached_property
    def is_expression(self) -> bool:
        return self._result_kind != "flat_map" and is_field_expression(self._function, self.keeps_records)

    def evaluate_expression(self, records: OrderedBatch, step: OperatorStep) -> OrderedBatch:
        """Like process_records, without copies or a clock. It needs is_expression, and a slice of decoded JSON.

        Nothing else may refer to a mutable object in records, and the same then holds for the output.
        """
        function = self._function
        try:
            results = [function(record) for record in records.batch.to_records()]
        except Exception:
            results = []
        if not results:
            return self.process_records(records, step)  # It repeats the calls, and handles their errors.
        if time.monotonic() >= step.progress_due_s:
            step.report_calls(len(results))
        return build_output(records, results, self._result_kind, step, self.on_error)

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> OrderedBatch:
        copy_functions: dict[ResultKind, Callable[[Any], Any]] = {"map": copy_result, "flat_map": step.copy_emitted}
        step.save_input(records, self.on_error)
        results = call_per_record(self._function, records, step, self.on_error, copy_functions.get(self._result_kind))
        if inspect.iscoroutine(results[0]):
            raise TypeError("the function returned a coroutine; define it with `async def`")
        if self._result_kind == "filter" and inspect.isgenerator(results[0]):
            raise TypeError("the predicate returned a generator, which is always true; return a value, or use flat_map")
        return build_output(records, results, self._result_kind, step, self.on_error)


def call_per_record(
    function: Callable[[Any], Any],
    records: OrderedBatch,
    step: OperatorStep,
    on_error: ErrorPolicy,
    copy: Callable[[Any], Any] | None = None,
) -> list[Any]:
    """Return function's result for each record, after copy if that is given, or REJECTED."""
    results: list[Any] = []
    # step.track_progress, inlined: resuming a generator costs as much as a small function does.
    get_time_s = time.monotonic
    due_s = step.progress_due_s
    for record in records.batch.to_records():
        try:
            results.append(copy(function(record)) if copy else function(record))
        except Exception as error:
            step.reject_record(error, on_error, records, len(results), record)
            results.append(REJECTED)
        if get_time_s() >= due_s:
            due_s = step.report_calls(len(results))
    return results


def build_output(
    records: OrderedBatch, results: list[Any], result_kind: ResultKind, step: OperatorStep, on_error: ErrorPolicy
) -> OrderedBatch:
    """Turn the results of a per-record function, one for each of records, into the operator's output."""
    if result_kind == "filter":
        if step.dead_letters:
            results = [result is not REJECTED and result for result in results]
        is_kept = np.frombuffer(bytes(map(truth, results)), bool)
        return records.order_output(records.batch.take(is_kept), step.operator_index)
    if on_error != "fail" and (errors := find_nesting_errors(results, step.feeds_sink)):
        inputs = records.batch.to_records()
        for index, error in errors.items():
            step.reject_record(error, on_error, records, index, inputs[index])
            results[index] = REJECTED
    if result_kind == "map":
        if not step.dead_letters:
            return records.order_output(records.batch.with_records(results), step.operator_index)
        indexes = [index for index, result in enumerate(results) if result is not REJECTED]
        return order_emitted(records, indexes, [results[index] for index in indexes], step)
    indexes = [index for index, emitted in enumerate(results) if emitted is not REJECTED for _ in emitted]
    flattened = [record for emitted in results if emitted is not REJECTED for record in emitted]
    return order_emitted(records, indexes, flattened, step)


def order_emitted(inputs: OrderedBatch, indexes: list[int], emitted: list[Any], step: OperatorStep) -> OrderedBatch:
    """emitted[i] derives from inputs[indexes[i]]."""
    batch, index_array = inputs.batch.select(), np.fromiter(indexes, np.intp, len(indexes))
    if not np.array_equal(index_array, np.arange(len(inputs))):
        batch = batch.take(index_array)
    return inputs.order_output(batch.with_records(emitted), step.operator_index)
