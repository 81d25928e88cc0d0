"""Decodes a source's records and runs the per-record functions that follow it, one slice of an epoch at a time.

A decoded record is several times as large as what those functions keep of it. A slice is decoded, used and freed
while it is in the CPU cache, which an epoch's records exceed. See journal/per-record-path.md.
"""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import takewhile

from streamscale.engine.operators.stateless import RecordMapOperator
from streamscale.engine.operators.step import OperatorStep
from streamscale.engine.sources.operator import SourceReader
from streamscale.engine.worker.epoch_guard import EpochGuard
from streamscale.engine.worker.tasks import Epoch
from streamscale.records.ordering import OrderedBatch, concatenate_ordered
from streamscale.records.sizes import estimate_batch_bytes

# Of the encoded records, by estimate_batch_bytes. Decoded, they take about three times as much.
_SLICE_BYTES = 384 << 10


@dataclass(slots=True)
class ChainLink:
    """An operator of the chain, for one epoch."""

    operator: RecordMapOperator
    step: OperatorStep
    guard: EpochGuard | None


def run_source_chain(
    encoded: OrderedBatch,
    reader: SourceReader,
    source_step: OperatorStep,
    links: list[ChainLink],
    epoch: Epoch,
    switch_operator: Callable[[int], None],
) -> OrderedBatch | None:
    """Return the output of the last link. switch_operator gets the index of each operator before it runs."""
    slice_length = max(1, _SLICE_BYTES * len(encoded) // estimate_batch_bytes(encoded.batch))
    field_names, outputs = _find_needed_fields([link.operator for link in links]), []
    expression_count = len(list(takewhile(lambda link: link.operator.is_expression, links)))
    for start in range(0, len(encoded), slice_length):
        end, sender_index = min(start + slice_length, len(encoded)), source_step.operator_index
        records = reader.decode_records(encoded.slice_records(start, end), field_names, source_step.dead_letters)
        epoch.meter.counters[sender_index].records_in += len(records)
        for index, link in enumerate(links):
            if not records:
                break
            epoch.meter.counters[sender_index].records_out += len(records)
            switch_operator(sender_index := link.step.operator_index)
            records = _run_link(link, records, epoch, end / len(encoded), index < expression_count)
        outputs.append(records)
        switch_operator(source_step.operator_index)
    if output := concatenate_ordered(outputs):
        output.is_exclusive = expression_count == len(links)
    return output


def _find_needed_fields(operators: list[RecordMapOperator]) -> frozenset[str] | None:
    """Return the fields that are read until an operator replaces the records, or None for all."""
    names = frozenset[str]()
    for operator in operators:
        if operator.read_fields is None:
            break
        names |= operator.read_fields
        if not operator.keeps_records:
            return names
    return None


def _run_link(
    link: ChainLink, records: OrderedBatch, epoch: Epoch, decoded_fraction: float, is_expression: bool
) -> OrderedBatch:
    step, counters = link.step, epoch.meter.counters[link.step.operator_index]
    step.expected_call_count = round((step.loop_start_count + len(records)) / decoded_fraction)
    if link.guard:
        link.guard.set_records(records)
    with step.count_records(counters, len(records)):
        output = (link.operator.evaluate_expression if is_expression else link.operator.process_records)(records, step)
    step.loop_start_count += len(records)
    step.input_snapshot = None
    return output
