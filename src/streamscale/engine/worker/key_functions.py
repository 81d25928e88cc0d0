"""Applies the key function of an edge. It runs in the sender, with the receiver's on_error."""

from contextlib import suppress
from operator import itemgetter

from streamscale.api.job import KeyFunction, RecordKeyFunction, Vertex
from streamscale.engine.operators.record_snapshot import RecordSnapshot
from streamscale.engine.operators.stateless import REJECTED, call_per_record
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep, RecordError
from streamscale.records.batch import Array, Batch, build_keys
from streamscale.records.ordering import OrderedBatch


def replace_keys(
    records: OrderedBatch,
    get_keys: KeyFunction | RecordKeyFunction,
    receiver: Vertex,
    step: OperatorStep,
    is_shared: bool,
) -> OrderedBatch | None:
    """Return None if every record became a dead letter. is_shared says that other edges have the same records."""
    if is_shared and may_modify_records(get_keys):
        records = OrderedBatch(RecordSnapshot(records.batch).copy_batch(), records.positions, records.paths)
    if isinstance(get_keys, RecordKeyFunction):
        letter_count, on_error = len(step.dead_letters), getattr(receiver.implementation, "on_error", None)
        try:
            records, keys = _build_record_keys(get_keys, records, step, on_error or "fail")
        except RecordError as error:
            error.subject = f"the key_by of operator {receiver.spec.name!r}"
            raise
        for letter in step.dead_letters[letter_count:]:
            letter.operator, letter.reason = receiver.spec.name, f"key_by raised {letter.reason}"
    else:
        keys = build_keys(get_keys(records.batch))
    if keys.shape != (len(records),):
        raise ValueError(f"the key function returned keys of shape {keys.shape} for {len(records)} records")
    batch = Batch(keys, records.batch.times_ms, records.batch.lazy_columns)
    return OrderedBatch(batch, records.positions, records.paths) or None


def may_modify_records(get_keys: KeyFunction | RecordKeyFunction) -> bool:
    return not (isinstance(get_keys, RecordKeyFunction) and isinstance(get_keys.get_key, itemgetter))


def _build_record_keys(
    function: RecordKeyFunction, records: OrderedBatch, step: OperatorStep, on_error: ErrorPolicy
) -> tuple[OrderedBatch, Array]:
    """Return the records that have a valid key, and their keys."""
    step.input_snapshot = None
    if may_modify_records(function):
        step.save_input(records, on_error)
    else:
        with suppress(Exception):  # It runs no code of the job, so it needs no progress reports, and can run again.
            return records, build_keys(map(function.get_key, records.batch.to_records()))
    keys = call_per_record(function.get_key, records, step, on_error)
    try:
        return records, build_keys(keys)
    except (TypeError, OverflowError):
        indexes = []
    for index, (key, record) in enumerate(zip(keys, records.batch.to_records(), strict=True)):
        try:
            build_keys([key])
            indexes.append(index)
        except (TypeError, OverflowError) as error:
            if key is not REJECTED:
                step.reject_record(error, on_error, records, index, record)
    selected = records.order_output(records.batch.take(indexes), step.operator_index)
    return selected, build_keys([keys[index] for index in indexes])
