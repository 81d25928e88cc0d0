"""What a worker gives to an operator for one epoch: event time, progress reports and the handling of errors."""

import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from types import GeneratorType
from typing import Any, Literal, NamedTuple, TypeVar

from streamscale.api.connectors import DeadLetter
from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.engine.event_time.in_band import WatermarkSteps
from streamscale.engine.operators.record_snapshot import RecordSnapshot
from streamscale.protocol.worker import EpochWatermark
from streamscale.records.batch import Array
from streamscale.records.ordering import OrderedBatch
from streamscale.records.value_copies import copy_value

Value = TypeVar("Value")
ErrorPolicy = Literal["fail", "dead_letter"]

# Memory use is checked at this interval, in which a function can allocate tens of megabytes.
_PROGRESS_INTERVAL_S = 0.01
_MAX_REASON_LENGTH = 1000


class SourceLocation(NamedTuple):
    source: str
    partition: str
    offset: int


class RecordError(Exception):
    """Its message identifies the record on which a function raised __cause__."""

    subject = ""  # names the function, unless it is that of the running operator


@dataclass(slots=True)
class OperatorStep:
    operator_index: int
    watermark: EpochWatermark
    locate_record: Callable[[OrderedBatch, int], SourceLocation | None]
    report_progress: Callable[[], None]
    check_budget: Callable[["OperatorStep"], None] | None = None  # it raises a BaseException to abandon the epoch
    # Receives the number of calls that the current loop has completed, before each report_progress.
    count_calls: Callable[[int], None] | None = None
    dead_letters: list[DeadLetter] = field(default_factory=list)
    feeds_sink: bool = False
    input_snapshot: RecordSnapshot | None = None  # if set, dead letters take their records from it
    # The calls for records, windows and timers: completed, in total, and completed before the current loop.
    call_count: int = 0
    expected_call_count: int = 0
    loop_start_count: int = 0
    watermark_steps: WatermarkSteps | None = None  # if the operator has an in-band watermark
    read_ahead_ms: int = 0  # the autoscaler counts the timers up to it as due: see estimate_read_ahead_ms
    marks_results: bool = False  # an operator below needs OrderedBatch.mark_results
    snapshots_timers: bool = False  # see TimerChangedError
    processing_time_ms: int = 0  # the coordinator's clock at the start of the epoch
    window_record_count: int = 0
    late_count: int = 0  # of those
    fired_count: int = 0
    # Wall-clock times: of firing windows or timers, and apart from that of finding them.
    firing_s: float = 0.0
    search_s: float = 0.0
    large_value_s: float = 0.0  # see OperatorMetrics.large_value_busy_s
    progress_due_s: float = field(default_factory=lambda: time.monotonic() + _PROGRESS_INTERVAL_S)

    def add_results(self, earlier: "OperatorStep") -> None:
        """earlier has processed other keys of the same epoch."""
        self.dead_letters += earlier.dead_letters
        self.window_record_count += earlier.window_record_count
        self.late_count += earlier.late_count

    def track_progress(self, values: Iterable[Value]) -> Iterator[tuple[int, Value]]:
        """Enumerate values in a loop that calls a user function, so that a long batch is not taken for a hang."""
        get_time_s = time.monotonic
        due_s = self.progress_due_s
        for item in enumerate(values):
            yield item
            if get_time_s() >= due_s:
                due_s = self.report_calls(item[0] + 1)

    @contextmanager
    def count_records(self, counters: OperatorMetrics, record_count: int) -> Iterator[None]:
        """Add the record_count records that the block processes to counters, also in its progress reports."""
        previous_count, start_count = counters.records_in, self.loop_start_count

        def count_calls(count: int) -> None:
            counters.records_in = previous_count + self.loop_start_count - start_count + count

        self.count_calls = count_calls
        yield
        self.count_calls = None
        counters.records_in = previous_count + record_count

    def report_calls(self, call_count: int) -> float:
        """Report the progress of a loop, and return the monotonic time at which its next report is due."""
        if self.count_calls:
            self.count_calls(call_count)
        self.call_count = self.loop_start_count + call_count
        self._report_progress()
        return self.progress_due_s

    def copy_emitted(self, emitted: Iterable[Any] | None) -> list[Any]:
        """Copy each record when it is emitted: a function may emit an object, such as its state, and then change it.

        Each record counts as progress, so a generator may run for longer than the hang timeout.
        """
        copies: list[Any] = []
        if emitted is None:
            return copies
        for record in emitted if type(emitted) is GeneratorType else validate_emitted(emitted):
            copies.append(copy_value(record))
            if time.monotonic() >= self.progress_due_s:
                self._report_progress()
        return copies

    def save_input(self, records: OrderedBatch, on_error: ErrorPolicy) -> None:
        """Keep records for dead letters, because a function may change its record before it raises."""
        if on_error == "dead_letter":
            with suppress(TypeError):  # Records of a forward edge have not been pickled yet.
                self.input_snapshot = RecordSnapshot(records.batch)

    def drop_late_records(
        self, records: OrderedBatch, closing_times_ms: Array, is_late: Array, cause: str
    ) -> OrderedBatch:
        """Return the others. The reason of a dead letter is cause, followed by its closing time."""
        self.window_record_count += len(records)
        if not (late_count := int(is_late.sum())):
            return records
        self.late_count += late_count
        late = zip(records.batch.take(is_late).to_records(), closing_times_ms[is_late].tolist(), strict=True)
        self.dead_letters += [DeadLetter(f"late record: {cause} {time_ms} ms", record) for record, time_ms in late]
        return records.order_output(records.batch.take(~is_late), self.operator_index)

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
            record = self.input_snapshot.copy_record(index) if self.input_snapshot else record
            self.dead_letters.append(DeadLetter(reason, record, *(location[1:] if location else (None, None))))
            return
        if location:
            description += f" at offset {location.offset} of partition {location.partition!r} of {location.source!r}"
        raise RecordError(description) from error

    def _report_progress(self) -> None:
        self.report_progress()
        if self.check_budget:
            self.check_budget(self)
        self.progress_due_s = time.monotonic() + _PROGRESS_INTERVAL_S


def validate_emitted(emitted: Iterable[Any]) -> Iterable[Any]:
    """Refuse a single record in place of an iterable of records."""
    if type(emitted) is not GeneratorType and isinstance(emitted, (dict, str, bytes)):
        raise TypeError(f"the function returned a {type(emitted).__name__}; yield it or return a list of records")
    return emitted
