"""Runs the long epochs of a node's small jobs a few at a time, the most overdue first. See journal/epoch-queue.md.

The kernel would share the cores equally among hundreds of them. That starves the jobs with the most work, and every
epoch would read its input long before it ends. An epoch that waits here reads more input for the same fixed cost,
so an overloaded node lengthens the epochs of all its small jobs evenly, and thereby reduces its load.
"""

import asyncio
import heapq
import itertools
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from streamscale.autoscaler.work import OCCUPANCY_WINDOW_S
from streamscale.cluster.agent.worker_process import WorkerProcess
from streamscale.protocol.worker import Commit, EpochDone, PollSources, StartEpoch, WorkerCommand

# A worker that is blocked at one of these checks, as on its source, no longer counts as running.
_CHECK_INTERVAL_S = 0.01
# Nor does one that still computes after this long, since it is no longer small.
MAX_TURN_S = 1.0
# A job's next checkpoint is due StartEpoch.spacing_s after the start of its previous one. The freshness target allows
# 2 s more. It is overdue if it has not started after the first delay, and should be written after the second.
MAX_START_DELAY_S, MAX_WRITE_DELAY_S = 0.6, 1.2


@dataclass(eq=False)
class _WorkerState:
    process: WorkerProcess
    checkpoint_number: int = -1  # the sequence number at the start of its latest checkpoint
    due_s: float = math.inf  # of its next checkpoint
    write_deadline_s: float = math.inf  # of its latest checkpoint
    queued_epoch: StartEpoch | None = None
    queued_at_s: float = 0.0
    frame: bytes = b""  # of queued_epoch
    delays_s: dict[tuple[int, int], float] = field(default_factory=dict)  # by (attempt, epoch), until its EpochDone
    total_delay_s: float = 0.0


class EpochQueue:
    """A Commit is of an earlier epoch, and overtakes a waiting one. Any other command ends the wait of its worker."""

    def __init__(self, max_running_count: int, is_budget_exhausted: Callable[[], bool] = lambda: False) -> None:
        self._is_budget_exhausted = is_budget_exhausted
        self._max_running_count = max_running_count
        self._loop = asyncio.get_running_loop()
        self._states: dict[WorkerProcess, _WorkerState] = {}
        self._heap: list[tuple[int, int, StartEpoch, _WorkerState]] = []
        self._sequence_numbers = itertools.count()
        self._start_times_s: dict[WorkerProcess, float] = {}  # of the running epochs
        self._timer: asyncio.TimerHandle | None = None
        # The periods in which epochs waited, as (start, end). The end of the current one is infinite.
        self._occupied_periods_s = deque[tuple[float, float]]()

    def has_waiting_epochs(self) -> bool:
        return bool(self._heap)

    def has_overdue_epochs(self) -> bool:
        return bool(self._heap) and self._loop.time() > self._heap[0][-1].due_s + MAX_START_DELAY_S

    def get_write_deadline_s(self, process: WorkerProcess) -> float:
        """Return the time after which the worker's latest checkpoint must not wait for those of other jobs."""
        return state.write_deadline_s if (state := self._states.get(process)) else math.inf

    def get_occupancy(self) -> float:
        """Return GroupWork.node_occupancy."""
        now_s = self._loop.time()
        from_s = now_s - OCCUPANCY_WINDOW_S
        spans_s = (min(end_s, now_s) - max(start_s, from_s) for start_s, end_s in self._occupied_periods_s)
        return round(sum([span_s for span_s in spans_s if span_s > 0]) / OCCUPANCY_WINDOW_S, 2)

    def reset_occupancy(self) -> None:
        """Call it when a worker starts to restore its job, since that load does not last."""
        self._occupied_periods_s.clear()
        self._record_occupancy()

    def get_total_delay_s(self, process: WorkerProcess) -> float:
        """Return for how long the worker's epochs have waited, including the one that still waits."""
        if (state := self._states.get(process)) is None:
            return 0.0
        return state.total_delay_s + (self._loop.time() - state.queued_at_s if state.queued_epoch else 0.0)

    def send_command(self, process: WorkerProcess, command: WorkerCommand, frame: bytes) -> None:
        state = self._states.get(process)
        if state and state.queued_epoch and not isinstance(command, Commit):
            self._start_epoch(state)
        if isinstance(command, StartEpoch) and command.spacing_s > 1:
            state = state or self._states.setdefault(process, _WorkerState(process))
            state.queued_epoch, state.queued_at_s, state.frame = command, self._loop.time(), frame
            heapq.heappush(self._heap, (state.checkpoint_number, next(self._sequence_numbers), command, state))
            self._start_next_epochs()
            return
        if state and isinstance(command, PollSources):
            state.due_s = self._loop.time() + command.spacing_s
        elif state and isinstance(command, StartEpoch):
            state.due_s = state.write_deadline_s = math.inf
        process.send_frame(frame)

    def finish_epoch(self, process: WorkerProcess, event: EpochDone) -> None:
        """Set event.start_delay_s, and start the next epoch."""
        if state := self._states.get(process):
            event.start_delay_s = state.delays_s.pop((event.attempt, event.epoch), 0.0)
            self._end_turn(process)

    def remove_worker(self, process: WorkerProcess) -> None:
        if state := self._states.pop(process, None):
            state.queued_epoch = None
            self._end_turn(process)

    def _end_turn(self, process: WorkerProcess) -> None:
        self._start_times_s.pop(process, None)
        self._start_next_epochs()

    def _start_next_epochs(self) -> None:
        while self._heap and len(self._start_times_s) < self._max_running_count:
            _, _, command, state = heapq.heappop(self._heap)
            if state.queued_epoch is command:
                self._start_epoch(state)
        if self._heap and self._timer is None:
            self._timer = self._loop.call_later(_CHECK_INTERVAL_S, self._end_unused_turns)
        self._record_occupancy()

    def _record_occupancy(self) -> None:
        periods_s, now_s = self._occupied_periods_s, self._loop.time()
        was_occupied = bool(periods_s) and periods_s[-1][1] == math.inf
        if self._heap and not was_occupied:
            periods_s.append((now_s, math.inf))
        elif was_occupied and not self._heap:
            periods_s[-1] = (periods_s[-1][0], now_s)
            while periods_s[0][1] < now_s - OCCUPANCY_WINDOW_S:
                periods_s.popleft()

    def _start_epoch(self, state: _WorkerState) -> None:
        command, now_s = state.queued_epoch, self._loop.time()
        assert command is not None
        state.queued_epoch, self._start_times_s[state.process] = None, now_s
        state.delays_s[command.attempt, command.epoch] = now_s - state.queued_at_s
        state.total_delay_s += now_s - state.queued_at_s
        if command.is_checkpoint:
            state.checkpoint_number = next(self._sequence_numbers)
            state.write_deadline_s, state.due_s = state.due_s + MAX_WRITE_DELAY_S, now_s + command.spacing_s
        state.process.send_frame(state.frame)

    def _end_unused_turns(self) -> None:
        self._timer, now_s = None, self._loop.time()
        # Each further worker would add to the debt, for which all of them wait after each task.
        min_age_s = math.inf if self._is_budget_exhausted() else _CHECK_INTERVAL_S / 2
        for process, start_s in list(self._start_times_s.items()):
            age_s = now_s - start_s
            if age_s >= MAX_TURN_S or (age_s >= min_age_s and not process.is_runnable()):
                del self._start_times_s[process]
        self._start_next_epochs()
