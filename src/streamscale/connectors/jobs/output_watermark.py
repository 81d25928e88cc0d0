"""What the logged watermarks of a job say about the later output of one of its sinks. No I/O."""

from typing import NamedTuple

from streamscale.graph.spec import JobGraph
from streamscale.graph.watermark import NO_WATERMARK_MS, Watermarks


class OutputWatermark(NamedTuple):
    """The log has only the watermarks of operators with windows or timers, and of their sources."""

    time_ms: int | None = NO_WATERMARK_MS  # None if it has none for any input of the sink
    is_complete: bool = True  # False if it has none for some input

    def resolve_ms(self, estimate_ms: int) -> int:
        """estimate_ms stands for the inputs without a logged watermark."""
        if self.time_ms is None:
            return estimate_ms
        return self.time_ms if self.is_complete else min(self.time_ms, estimate_ms)


def find_output_watermark(graph: JobGraph, sink: str, watermarks: Watermarks) -> OutputWatermark:
    """Return the lowest watermark of the nearest operators above sink that have one."""
    operators = graph.operators_by_name
    if watermarks and not watermarks.keys() <= operators.keys():
        # Another version of the job has logged them, so any of them can be above the sink.
        return OutputWatermark(min(each.complete_time_ms for each in watermarks.values()) - 1)
    pending, times_ms, is_complete = {sink}, [], sink in operators
    for operator in reversed(graph.operators):
        if operator.name not in pending:
            continue
        if operator.name in watermarks:
            times_ms.append(operator.get_output_watermark_ms(watermarks[operator.name].complete_time_ms))
        else:
            pending.update(edge.upstream for edge in operator.inputs)
            is_complete &= bool(operator.inputs)
    return OutputWatermark(min(times_ms, default=None), is_complete)
