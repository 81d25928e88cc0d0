"""Abandons an epoch that exceeds its budget of memory or time by far. See journal/epoch-bounds.md."""

import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from streamscale.engine.operators.step import OperatorStep
from streamscale.engine.worker.memory import MemoryBudget, read_anonymous_bytes
from streamscale.engine.worker.tasks import Epoch, TaskQueue
from streamscale.records.ordering import OrderedBatch

_WINDOW_S = 1.0
_RECORD_BYTES = 128  # of a small record in a batch, with the arrays that order it
# The remaining work must also be this multiple of the work that abandoning it would waste.
_MIN_REMAINING_FACTOR = 4


class EpochOverrun(BaseException):
    """It is never raised inside an update of a state store, so the state can be rolled back."""


class _Sample(NamedTuple):
    time_s: float
    busy_s: float
    call_count: int


@dataclass(slots=True)
class EpochGuard:
    """Watches one operator's calls in one epoch. A step that ends before its first check costs no measurement."""

    epoch: Epoch
    tasks: TaskQueue
    memory_budget: MemoryBudget
    get_busy_s: Callable[[], float]
    _records: OrderedBatch | None = None
    _initial_bytes: int = 0
    _initial_busy_s: float = 0.0
    _window_start: _Sample | None = None
    _previous_call_s: float = 0.0

    def set_records(self, records: OrderedBatch) -> None:
        """Keep the positions of the operator's input, but not its objects."""
        self._records = OrderedBatch(records.batch.select(), records.positions, records.paths)

    def check_budget(self, step: OperatorStep) -> None:
        if self._window_start is None:
            self._initial_bytes, self._initial_busy_s = read_anonymous_bytes("self"), self.get_busy_s()
            self._window_start = _Sample(time.monotonic(), self._initial_busy_s, step.call_count)
        elif (growth_bytes := read_anonymous_bytes("self") - self._initial_bytes) > self.memory_budget.max_growth_bytes:
            self._abandon_epoch(step, f"allocated {growth_bytes >> 20} MiB for one epoch")
        elif remaining_s := self._find_excess_work_s(step, self._window_start):
            self._abandon_epoch(step, f"had {remaining_s:.0f} s of work in flight")

    def check_fan_out(self, step: OperatorStep, record_count: int) -> None:
        if record_count * _RECORD_BYTES > self.memory_budget.max_growth_bytes:
            self._abandon_epoch(step, f"would emit {record_count} records in one epoch")

    def _find_excess_work_s(self, step: OperatorStep, start: _Sample) -> float | None:
        if time.monotonic() < start.time_s + _WINDOW_S or step.call_count == start.call_count:
            return None
        end = self._window_start = _Sample(time.monotonic(), self.get_busy_s(), step.call_count)
        call_s = (end.busy_s - start.busy_s) / (end.call_count - start.call_count)
        # One slow call or a pause of the process lengthens only one of two windows.
        remaining_s = min(call_s, self._previous_call_s) * self._count_remaining_calls(step)
        self._previous_call_s = call_s
        max_work_s = max(self.epoch.command.max_work_s, _MIN_REMAINING_FACTOR * (end.busy_s - self._initial_busy_s))
        return remaining_s if remaining_s > max_work_s else None

    def _count_remaining_calls(self, step: OperatorStep) -> int:
        # A source in this worker has not read its queued epochs yet. With a backlog, they will be as large as this one.
        unread_count = self.tasks.count_queued_tasks(step.operator_index) * len(self._records or ())
        queued_count = self.tasks.count_queued_records(step.operator_index)
        queued_count = max(queued_count, min(unread_count, self.epoch.done.unread_count))
        return max(0, step.expected_call_count - step.call_count) + queued_count

    def _abandon_epoch(self, step: OperatorStep, reason: str) -> None:
        """Raise EpochOverrun, unless all calls derive from one source record."""
        if (records := self._records) and step.expected_call_count == len(records):
            first, last = records.locate_record(0), records.locate_record(len(records) - 1)
            if first is not None and first == last:
                return
        raise EpochOverrun(f"operator {self.epoch.plan.operators[step.operator_index].name!r} {reason}")
