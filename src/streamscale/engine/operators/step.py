"""What a worker gives to an operator for one epoch: event time, progress reports and the handling of errors."""

import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple, TypeVar

from streamscale.engine.connectors.base import DeadLetter
from streamscale.engine.ordering import OrderedBatch
from streamscale.engine.protocol import EpochWatermark

Value = TypeVar("Value")
ErrorPolicy = Literal["fail", "dead_letter"]

PROGRESS_INTERVAL_S = 0.1
_MAX_REASON_LENGTH = 1000


class SourceLocation(NamedTuple):
    source: str
    partition: str
    offset: int


class RecordError(Exception):
    """Its message identifies the record on which a function raised __cause__."""


@dataclass(slots=True)
class OperatorStep:
    operator_index: int
    watermark: EpochWatermark
    locate_record: Callable[[OrderedBatch, int], SourceLocation | None]
    report_progress: Callable[[], None]
    # Receives the number of calls that the current loop has completed, before each report_progress.
    count_calls: Callable[[int], None] | None = None
    dead_letters: list[DeadLetter] = field(default_factory=list)
    fired_count: int = 0
    # Wall-clock times: of firing windows or timers, and apart from that of finding them.
    firing_s: float = 0.0
    search_s: float = 0.0

    def track_progress(self, values: Iterable[Value]) -> Iterator[tuple[int, Value]]:
        """Enumerate values in a loop that calls a user function, so that a long batch is not taken for a hang."""
        get_time_s = time.monotonic
        due_s = get_time_s() + PROGRESS_INTERVAL_S
        for item in enumerate(values):
            yield item
            if get_time_s() >= due_s:
                due_s = self.report_calls(item[0] + 1)

    def report_calls(self, call_count: int) -> float:
        """Report the progress of a loop, and return the monotonic time at which its next report is due."""
        if self.count_calls:
            self.count_calls(call_count)
        self.report_progress()
        return time.monotonic() + PROGRESS_INTERVAL_S

    def reject_record(
        self, error: Exception, on_error: ErrorPolicy, records: OrderedBatch, index: int, record: Any
    ) -> None:
        """Raise RecordError or add a dead letter, because a function raised error on records[index]."""
        location = self.locate_record(records, index)
        description = f"key {records.batch.keys.item(index)!r:.200}"
        if location is None:
            description += f" at event time {records.batch.times_ms[index]} ms"
        if on_error == "dead_letter":
            reason = f"{type(error).__name__} for {description}: {error}"[:_MAX_REASON_LENGTH]
            reason = reason.encode(errors="backslashreplace").decode()
            self.dead_letters.append(DeadLetter(reason, record, *(location[1:] if location else (None, None))))
            return
        if location:
            description += f" at offset {location.offset} of partition {location.partition!r} of {location.source!r}"
        raise RecordError(description) from error
