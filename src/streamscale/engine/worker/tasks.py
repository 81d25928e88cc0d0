"""A worker's pending work, and the order in which it runs."""

import time
from collections import defaultdict, deque
from collections.abc import Container
from concurrent.futures import Future
from dataclasses import dataclass, field, replace
from itertools import islice
from typing import Any

from streamscale.api.connectors import DeadLetter
from streamscale.engine.event_time.in_band import WatermarkSteps
from streamscale.engine.exchange.messages import Chunk, LargeChunk, OperatorInput, Records, Transfer
from streamscale.engine.operators.asynchronous import CallBatch, CallTotals
from streamscale.engine.operators.step import OperatorStep
from streamscale.engine.sources.cut import CombinedCut
from streamscale.engine.worker.meter import Meter
from streamscale.engine.worker.plan import WorkerPlan
from streamscale.engine.worker.work_sampler import WorkSampler
from streamscale.graph.assignment import KeyGroupMask
from streamscale.graph.watermark import Watermark
from streamscale.protocol.worker import EpochDone, OriginReport, StartEpoch
from streamscale.records.batch import Array
from streamscale.records.ordering import OrderedBatch


@dataclass(slots=True)
class Epoch:
    command: StartEpoch
    duration_s: float  # since the previous epoch started
    plan: WorkerPlan
    meter: Meter
    sampler: WorkSampler
    unreported_counts: dict[str, Array]
    # Shared by the epochs of one checkpoint. After a switch, a later checkpoint can finish first and be rolled back.
    dead_letters: list[DeadLetter]
    done: EpochDone
    unprocessed_count: int  # operators
    in_band_watermarks: dict[str, tuple[WatermarkSteps, Watermark]] = field(default_factory=dict)

    def add_work(self, work_s: float, origin_shares: dict[str, float]) -> None:
        self.done.work_s += work_s
        for origin, share in origin_shares.items():
            self.get_origin_report(origin).work_s += work_s * share

    def record_memory_load(self, load: float, origin_shares: dict[str, float]) -> None:
        for origin, share in origin_shares.items():
            report = self.get_origin_report(origin)
            report.memory_load = max(report.memory_load, load * share)

    def get_origin_report(self, origin: str) -> OriginReport:
        return self.done.origins.setdefault(origin, OriginReport())


@dataclass(slots=True)
class Inbox:
    """An operator's input for one epoch. It can arrive before the epoch starts."""

    message_count: int = 0
    awaited_chunk_count: int = 0  # large chunks announced minus those received
    chunks: list[Chunk] = field(default_factory=list)
    broadcasts: list[Chunk] = field(default_factory=list)  # see Shuffle.build_broadcast
    local_batches: list[OrderedBatch] = field(default_factory=list)
    uncopied_count: int = 0  # the records in local_batches that are from an exchange
    # If the operator has already run in its source's task: its output, if it is the last such one, and its step.
    chain_result: tuple[OrderedBatch | None, OperatorStep] | None = None
    handover_count: int = 0
    handover_chunks: list[bytes] = field(default_factory=list)
    handover_watermark: Watermark = field(default_factory=Watermark)
    transfers: list[Transfer] = field(default_factory=list)
    value_reads: list[Future[Any]] | None = None  # see lookahead.py
    # The output and the step of a ProcessOwnTask. It leaves the other records in local_batches.
    own_result: tuple[OrderedBatch | None, OperatorStep] | None = None
    cut: CombinedCut | None = None  # of a source; the messages are then its confirmations


@dataclass(slots=True)
class ProcessTask:
    operator_index: int
    epoch: Epoch
    lacks_borrowed_values: bool = False  # when it starts


@dataclass(slots=True)
class ProcessOwnTask:
    """The part of a ProcessTask that needs no transfer. It runs while a slow sender delays the AcceptTransfersTask."""

    operator_index: int
    epoch: Epoch
    key_groups: KeyGroupMask


@dataclass(slots=True)
class ProposeCutTask:
    """The first task of a source that merges by event time. It sends to the inboxes at get_proposal_index."""

    operator_index: int
    epoch: Epoch


@dataclass(slots=True)
class ConfirmCutTask:
    """The second. It combines the proposals, and sends a confirmation to each ProcessTask if they need one."""

    operator_index: int
    epoch: Epoch


@dataclass(slots=True)
class FinishCallsTask:
    """Follows the ProcessTask of an async operator, and sends its output."""

    operator_index: int
    epoch: Epoch
    calls: CallBatch | None  # None if the epoch had no records
    started_at_s: float = field(default_factory=time.monotonic)
    counted: CallTotals = field(default_factory=CallTotals)  # the part of calls.totals that the metrics include

    def count_completed_calls(self) -> int:
        """Add the calls that have completed since the previous call to the metrics. Count them and their yields."""
        if self.calls is None:
            return 0
        previous, self.counted = self.counted, replace(self.calls.totals)
        counters, concurrency = self.epoch.meter.counters[self.operator_index], self.calls.concurrency
        counters.records_in += self.counted.completed_count - previous.completed_count
        counters.call_s += self.counted.call_s - previous.call_s
        counters.cpu_s += self.counted.cpu_s - previous.cpu_s
        counters.busy_s += self.counted.get_busy_s(concurrency) - previous.get_busy_s(concurrency)
        return self.counted.completed_count - previous.completed_count + self.counted.yield_count - previous.yield_count


@dataclass(slots=True)
class SendHandoverTask:
    operator_index: int
    epoch: Epoch
    moved: dict[str, KeyGroupMask]  # by the new owner's address


@dataclass(slots=True)
class AcceptHandoverTask:
    """It does not wait for the epoch's input, so the handovers of consecutive stages overlap."""

    operator_index: int
    epoch: Epoch
    added: KeyGroupMask
    old_owner_count: int
    input_complete_at_s: float | None = None


@dataclass(slots=True)
class SendTransfersTask:
    operator_index: int
    epoch: Epoch
    group: str
    moved: dict[str, KeyGroupMask]  # by the receiver's address
    own_key_groups: KeyGroupMask  # These are lent. The others are returned.


@dataclass(slots=True)
class AcceptTransfersTask:
    operator_index: int
    epoch: Epoch
    group: str
    sender_count: int
    kept_key_groups: KeyGroupMask | None = None  # see ProcessOwnTask; None if the operator must wait
    has_timers: bool = False  # They fire between the records of two epochs, so only one epoch can start early.


CutTask = ProposeCutTask | ConfirmCutTask
Task = (
    ProcessTask
    | CutTask
    | FinishCallsTask
    | SendHandoverTask
    | AcceptHandoverTask
    | SendTransfersTask
    | AcceptTransfersTask
)


def get_proposal_index(operator_index: int) -> int:
    return -1 - operator_index


class TaskQueue:
    """Each operator runs its tasks in order. _get_priority() decides among operators."""

    def __init__(self) -> None:
        # By (epoch, operator index).
        self.inboxes: defaultdict[tuple[int, int], Inbox] = defaultdict(Inbox)
        self._queues: defaultdict[int, deque[Task]] = defaultdict(deque)
        self._call_queues: defaultdict[int, deque[FinishCallsTask]] = defaultdict(deque)

    def add_task(self, task: Task) -> None:
        if isinstance(task, FinishCallsTask):
            self._call_queues[task.operator_index].append(task)
        else:
            self._queues[task.operator_index].append(task)

    def list_call_tasks(self) -> list[FinishCallsTask]:
        return [task for queue in self._call_queues.values() for task in queue]

    def count_queued_records(self, operator_index: int) -> int:
        """Return the records that have arrived over exchanges for the operator's later epochs."""
        inboxes = [inbox for (_, index), inbox in list(self.inboxes.items()) if index == operator_index]
        return sum([inbox.uncopied_count + sum(map(Chunk.count_records, inbox.chunks)) for inbox in inboxes])

    def count_queued_tasks(self, operator_index: int) -> int:
        return len(self._queues[operator_index])

    def list_epochs_with_input(self, operator_index: int) -> list[int]:
        """Return the operator's queued epochs whose input is complete, in order."""
        tasks = [task for task in self._queues[operator_index] if isinstance(task, ProcessTask)]
        return [task.epoch.command.epoch for task in tasks if self._is_ready(task, 0.0)]

    def forget_value_reads(self, operator_index: int) -> None:
        """The operator has new key groups, whose values its queued epochs have not requested."""
        for (_, index), inbox in self.inboxes.items():
            if index == operator_index:
                inbox.value_reads = None

    def receive_message(self, message: OperatorInput) -> None:
        inbox = self.inboxes[message.epoch, message.operator_index]
        if isinstance(message, Records):
            inbox.message_count += 1
            chunks = [chunk for chunk in message.chunks if chunk is not None]
            inbox.awaited_chunk_count += len(message.chunks) - len(chunks)
            is_broadcast = chunks and not chunks[0].buffers
            (inbox.broadcasts if is_broadcast else inbox.chunks).extend(chunks)
        elif isinstance(message, LargeChunk):
            inbox.awaited_chunk_count -= 1
            inbox.chunks.append(message.chunk)
        elif isinstance(message, Transfer):
            inbox.transfers.append(message)
        else:
            inbox.handover_count += 1
            inbox.handover_chunks += message.chunks
            inbox.handover_watermark = max(inbox.handover_watermark, message.in_band_watermark)

    def pop_ready(
        self, now_s: float, blocked_indexes: Container[int], borrowing_indexes: Container[int]
    ) -> Task | ProcessOwnTask | None:
        """See list_blocked_operators. An operator that may have to wait for a lender runs only if no other can."""
        for call_queue in self._call_queues.values():
            if call_queue and (call_queue[0].calls is None or call_queue[0].calls.future.done()):
                return call_queue.popleft()
        ready = [
            queue[0]
            for index, queue in self._queues.items()
            if queue and index not in blocked_indexes and self._is_ready(queue[0], now_s)
        ]
        if not ready:
            queues = (queue for index, queue in self._queues.items() if queue and index not in blocked_indexes)
            return next(filter(None, map(self._find_own_task, queues)), None)
        first = min(
            [task for task in ready if task.operator_index not in borrowing_indexes] or ready, key=_get_priority
        )
        if isinstance(first, ProcessTask):
            first.lacks_borrowed_values = first.operator_index in borrowing_indexes
        return self._queues[first.operator_index].popleft()

    def _find_own_task(self, queue: deque[Task]) -> ProcessOwnTask | None:
        """The next checkpoint must not contain the changes of later epochs."""
        if not isinstance(accept := queue[0], AcceptTransfersTask) or accept.kept_key_groups is None:
            return None
        for task in islice(queue, 1, None):
            if not (isinstance(task, ProcessTask) and self._is_ready(task, 0.0)):
                break
            if self.inboxes[task.epoch.command.epoch, task.operator_index].own_result is None:
                return ProcessOwnTask(task.operator_index, task.epoch, accept.kept_key_groups)
            if task.epoch.command.is_checkpoint or accept.has_timers:
                break
        return None

    def _is_ready(self, task: Task, now_s: float) -> bool:
        if isinstance(task, SendHandoverTask | SendTransfersTask):
            return not self._call_queues.get(task.operator_index)
        if isinstance(task, AcceptTransfersTask):
            return len(self.inboxes[task.epoch.command.epoch, task.operator_index].transfers) >= task.sender_count
        if isinstance(task, FinishCallsTask | ProposeCutTask):
            return True
        index = get_proposal_index(task.operator_index) if isinstance(task, ConfirmCutTask) else task.operator_index
        inbox = self.inboxes[task.epoch.command.epoch, index]
        plan = task.epoch.plan.operators[task.operator_index]
        has_input = inbox.message_count >= plan.expected_message_count and not inbox.awaited_chunk_count
        if not isinstance(task, AcceptHandoverTask):
            return has_input or (inbox.cut is not None and not (inbox.cut.needs_confirmation or plan.step_edges))
        if has_input:
            task.input_complete_at_s = task.input_complete_at_s or now_s
        return inbox.handover_count >= task.old_owner_count


def _get_priority(task: Task) -> tuple[int, int, int]:
    """Handovers and proposals go first, then operators that run ahead, then the oldest epoch."""
    rank = 2 - task.epoch.plan.operators[task.operator_index].runs_ahead if isinstance(task, ProcessTask) else 0
    return rank, task.epoch.command.epoch, task.operator_index
