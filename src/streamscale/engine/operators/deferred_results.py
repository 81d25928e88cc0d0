"""What sessions and joins share: their late records, and a result function that runs after all changes of the state.

A result that becomes a dead letter therefore undoes no change, and holds up no later result.
"""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

import numpy as np

from streamscale.engine.operators.stateless import build_output, call_per_record
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep
from streamscale.records.ordering import OrderedBatch
from streamscale.records.result_copies import copy_result


def select_timely_records(records: OrderedBatch, lifetime_ms: int, cause: str, step: OperatorStep) -> OrderedBatch:
    """A record is late if the watermark at its position is lifetime_ms past it. See OperatorStep.drop_late_records."""
    watermarks_ms, closing_times_ms = np.array(step.watermark.previous_ms), records.batch.times_ms + lifetime_ms
    if steps := step.watermark_steps:
        watermarks_ms = np.maximum(watermarks_ms, steps.compute_record_watermarks_ms(records, step.watermark.current))
    return step.drop_late_records(records, closing_times_ms, closing_times_ms <= watermarks_ms, cause)


def build_results(
    function: Callable[[Any], Any],
    describe_argument: Callable[[Any], Any],
    arguments: OrderedBatch,
    step: OperatorStep,
    on_error: ErrorPolicy,
) -> OrderedBatch:
    """Map arguments by function. describe_argument returns the record of a dead letter."""
    if not arguments:
        return arguments
    result_step = replace(step, count_calls=None, dead_letters=[])
    result_step.save_input(arguments, on_error)
    results = call_per_record(function, arguments, result_step, on_error, copy_result)
    output = build_output(arguments, results, "map", result_step, on_error)
    for letter in result_step.dead_letters:
        letter.record = describe_argument(letter.record)
    step.dead_letters += result_step.dead_letters
    return output
