"""Requests each epoch's values that are not local once its input has arrived, so that no task waits for a read."""

from concurrent.futures import Future
from typing import Any

from streamscale.engine.exchange.messages import decode_chunks
from streamscale.engine.operators.base import StatefulOperator
from streamscale.engine.operators.batch_state import compute_identities
from streamscale.engine.worker.environment import WorkerEnvironment
from streamscale.engine.worker.tasks import Inbox, TaskQueue
from streamscale.records.batch import Batch, concatenate_batches


def list_blocked_operators(environment: WorkerEnvironment, tasks: TaskQueue) -> tuple[list[int], list[int]]:
    """Start the reads of new input, and return the indexes of the operators whose next epoch lacks rows or values.

    The second list has those that lack only borrowed values. They can start with the records of their own key groups.
    """
    blocked_indexes: list[int] = []
    borrowing_indexes: list[int] = []
    for index, store in environment.stores.items():
        if store.is_loading:
            blocked_indexes.append(index)
        elif store.has_remote_values() and (epochs := tasks.list_epochs_with_input(index)):
            for epoch in epochs:
                if (inbox := tasks.inboxes[epoch, index]).value_reads is None:
                    inbox.value_reads = _request_values(environment, index, epoch, inbox)
            pending_reads = tasks.inboxes[epochs[0], index].value_reads
            while pending_reads and pending_reads[-1].done():
                pending_reads.pop()
            if pending_reads:
                (blocked_indexes if store.is_downloading else borrowing_indexes).append(index)
    return blocked_indexes, borrowing_indexes


def _request_values(environment: WorkerEnvironment, index: int, epoch: int, inbox: Inbox) -> list[Future[Any]]:
    operator = environment.job.vertices[index].implementation
    assert isinstance(operator, StatefulOperator)
    inputs = [*inbox.local_batches, *decode_chunks(inbox.chunks)]
    batches = [Batch(records.batch.keys, records.batch.times_ms, {}) for records in inputs]
    if not batches:
        return []
    batch = concatenate_batches(batches)
    return operator.store.request_values(*compute_identities(batch.keys, operator.compute_window_ends_ms(batch)), epoch)
