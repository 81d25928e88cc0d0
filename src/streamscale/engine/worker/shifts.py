"""A worker's side of a shift: it lends, borrows and returns key groups before an epoch. See journal/shifts.md."""

import time
from collections import Counter
from collections.abc import Iterator, Mapping

import numpy as np

from streamscale.engine.exchange.messages import Transfer
from streamscale.engine.operators.asynchronous import AsyncMapOperator
from streamscale.engine.operators.base import StatefulOperator
from streamscale.engine.operators.timed import TimedOperator
from streamscale.engine.sources.operator import SourceReader
from streamscale.engine.worker.environment import WorkerEnvironment
from streamscale.engine.worker.in_band_state import InBandState
from streamscale.engine.worker.plan import WorkerPlan
from streamscale.engine.worker.tasks import AcceptTransfersTask, Epoch, SendTransfersTask, TaskQueue
from streamscale.protocol.worker import CopiesDownloaded, DownloadCopies, LoanDownloads


def download_copies(environment: WorkerEnvironment, command: DownloadCopies) -> None:
    graph, key_groups = environment.graph, np.zeros(environment.graph.key_group_count, bool)
    key_groups[np.frombuffer(command.key_groups, "<u2")] = True
    downloads = [
        store.download_warm_copy(key_groups, command.segments)
        for index, store in environment.stores.items()
        if graph.group_names[graph.operators[index].name] == command.group
    ]

    def report_if_done(_download: object = None) -> None:
        if all(download.done() for download in downloads):
            environment.emit(CopiesDownloaded(command.attempt, command.generation, command.group))

    for download in downloads:
        download.add_done_callback(report_if_done)
    if not downloads:
        report_if_done()


class Shifter:
    """Tasks run in each operator's order, so a worker sends after its checkpoint and accepts before its next epoch."""

    def __init__(
        self,
        environment: WorkerEnvironment,
        readers: Mapping[int, SourceReader],
        tasks: TaskQueue,
        in_band: InBandState,
    ) -> None:
        self._environment = environment
        self._readers = readers
        self._tasks = tasks
        self._in_band = in_band

    def queue_tasks(self, old_plan: WorkerPlan, new_plan: WorkerPlan, epoch: Epoch) -> None:
        """The plans have the same assignment. Connections open now, so that the epoch does not wait for them."""
        for task in self._plan_tasks(old_plan, new_plan, epoch) if new_plan is not old_plan else ():
            self._tasks.add_task(task)

    def send_transfers(self, task: SendTransfersTask) -> None:
        environment, index, command = self._environment, task.operator_index, task.epoch.command
        own_address, store = task.epoch.plan.addresses[environment.slot], environment.stores.get(index)
        for address, key_groups in task.moved.items():
            start_s, watermark = time.monotonic(), self._in_band.get_watermark(index)
            transfer = Transfer(command.attempt, command.epoch, index, own_address, watermark)
            lent, returned = key_groups & task.own_key_groups, key_groups & ~task.own_key_groups
            if index in self._readers:
                transfer.chunks = self._readers[index].export_handover(key_groups)
            elif store and returned.any():
                transfer.returned = store.return_key_groups(returned)
            returned_at_s = time.monotonic()
            if store and lent.any():
                transfer.loan = store.lend_key_groups(lent)
            environment.send([(address, transfer)])
            self._record_times(
                task, start_s, returned_at_s, int(np.count_nonzero(lent)), int(np.count_nonzero(returned))
            )
        self._reset_counts(index)

    def accept_transfers(self, task: AcceptTransfersTask) -> None:
        environment, index, command = self._environment, task.operator_index, task.epoch.command
        inbox, store = self._tasks.inboxes[command.epoch, index], environment.stores.get(index)
        transfers, inbox.transfers = inbox.transfers, []
        for transfer in transfers:
            start_s = time.monotonic()
            self._in_band.accept_handover(index, transfer.in_band_watermark)
            if index in self._readers:
                self._readers[index].accept_handover(transfer.chunks)
            elif store and transfer.returned:
                store.accept_return(transfer.returned)
            returned_at_s = time.monotonic()
            if store and transfer.loan:
                lender = environment.create_lender(command.attempt, transfer.sender, index)
                is_empty = not task.epoch.plan.operators[index].assigned.any()
                store.borrow_key_groups(transfer.loan, lender, copies_values=is_empty)
            self._record_times(task, start_s, returned_at_s)
        self._tasks.forget_value_reads(index)
        self._reset_counts(index)

    def report_downloads(self, epoch: Epoch) -> None:
        remaining_bytes = Counter[str]()
        for index, store in self._environment.stores.items():
            if (operator := epoch.plan.operators.get(index)) and not operator.assigned.any():
                remaining_bytes[operator.group] += store.count_uncopied_bytes()
        if remaining_bytes:
            self._environment.emit(LoanDownloads(epoch.command.attempt, epoch.command.epoch, dict(remaining_bytes)))

    def _plan_tasks(
        self, old_plan: WorkerPlan, new_plan: WorkerPlan, epoch: Epoch
    ) -> Iterator[SendTransfersTask | AcceptTransfersTask]:
        for index, old in old_plan.operators.items():
            vertex, new = self._environment.job.vertices[index], new_plan.operators[index]
            # An async operator's transfer is empty. It delays the receiver's calls until the sender's have ended.
            has_content = vertex.spec.is_stateful or isinstance(vertex.implementation, AsyncMapOperator)
            has_content |= new_plan.is_in_band(index)
            if new.owned is old.owned or not (has_content or index in self._readers):
                continue
            if moved := new_plan.split_by_owner(old.group, old.owned & ~new.owned):
                self._environment.open_links(moved.keys(), 0.0)
                yield SendTransfersTask(index, epoch, old.group, moved, old.assigned)
            if senders := old_plan.split_by_owner(old.group, new.owned & ~old.owned):
                if index in self._environment.stores:
                    self._environment.connect_lenders(
                        [address for address, key_groups in senders.items() if (key_groups & ~old.assigned).any()]
                    )
                # The transfer's in-band watermark applies to all records of the epoch.
                may_start = isinstance(vertex.implementation, StatefulOperator) and not new_plan.is_in_band(index)
                kept = old.assigned & old.owned & new.owned if may_start else None
                has_timers = isinstance(vertex.implementation, TimedOperator)
                yield AcceptTransfersTask(index, epoch, old.group, len(senders), kept, has_timers)

    def _record_times(
        self,
        task: SendTransfersTask | AcceptTransfersTask,
        start_s: float,
        returned_at_s: float,
        loan_count: int = 0,
        return_count: int = 0,
    ) -> None:
        """Only the sender counts a key group, so the time per key group is that of both workers."""
        loan_s, return_s = time.monotonic() - returned_at_s, returned_at_s - start_s
        if task.operator_index in self._readers:
            loan_s = return_s = (loan_s + return_s) / 2
        task.epoch.sampler.add_transfers(task.group, loan_s, loan_count, return_s, return_count)

    def _reset_counts(self, index: int) -> None:
        if isinstance(operator := self._environment.job.vertices[index].implementation, TimedOperator):
            operator.reset_counts()
