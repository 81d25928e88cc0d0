"""A worker's in-band watermarks in one attempt. The coordinator knows them only from its reports."""

import msgspec

from streamscale.engine.event_time.in_band import (
    compute_in_band_watermarks,
    decode_reader_steps,
    estimate_read_ahead_ms,
)
from streamscale.engine.exchange.messages import Chunk
from streamscale.engine.operators.step import OperatorStep
from streamscale.engine.worker.tasks import Epoch
from streamscale.graph.watermark import Watermark


class InBandState:
    def __init__(self) -> None:
        self._watermarks: dict[int, Watermark] = {}  # by operator index, after its latest epoch

    def get_watermark(self, operator_index: int) -> Watermark:
        return self._watermarks.get(operator_index, Watermark())

    def accept_handover(self, operator_index: int, watermark: Watermark) -> None:
        self._watermarks[operator_index] = max(watermark, self.get_watermark(operator_index))

    def advance_watermark(self, epoch: Epoch, step: OperatorStep, broadcasts: list[Chunk]) -> None:
        """Set step.watermark and step.watermark_steps from the ReaderSteps in broadcasts, and report the former."""
        name, planned = epoch.plan.operators[step.operator_index].watermark_name, step.watermark
        readers, operators = [decode_reader_steps(each.layout) for each in broadcasts], epoch.plan.in_band_operators
        if not operators[name].window_size_ms:
            step.read_ahead_ms = estimate_read_ahead_ms(operators, readers, name)
        if name not in epoch.in_band_watermarks:
            epoch.in_band_watermarks |= compute_in_band_watermarks(operators, readers, epoch.command.watermarks)
        steps, reached = epoch.in_band_watermarks[name]
        previous = self.get_watermark(step.operator_index)
        current = self._watermarks[step.operator_index] = max(previous, planned.current, reached)
        step.watermark_steps = steps.extend_range(previous, current)
        step.watermark = epoch.done.in_band_watermarks[name] = msgspec.structs.replace(
            planned,
            previous_ms=max(planned.previous_ms, previous.time_ms),
            current=current,
            input_ms=max(planned.input_ms, int(step.watermark_steps.watermarks_ms[-1])),
        )
