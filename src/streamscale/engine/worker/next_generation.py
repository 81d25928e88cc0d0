"""A worker's preparation for a switch: the next plan, its connections, and the prefetch of its added key groups."""

import math
import random
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from streamscale.checkpoint.references import estimate_read_cost
from streamscale.engine.exchange.messages import StateCopy
from streamscale.engine.exchange.peers import MessagesLost
from streamscale.engine.operators.asynchronous import AsyncMapOperator
from streamscale.engine.state.value_files import split_by_size
from streamscale.engine.worker.environment import WorkerEnvironment
from streamscale.engine.worker.failures import describe_failure
from streamscale.engine.worker.plan import WorkerPlan
from streamscale.engine.worker.setups import SetupError
from streamscale.graph.assignment import KeyGroupMask
from streamscale.graph.key_groups import get_partition_key_group
from streamscale.graph.shifts import NO_WORKER, Shift, get_owning_workers, index_workers, map_owning_workers
from streamscale.graph.transfer import MAX_ADDED_LAG_S, MAX_TRANSFER_FRACTION
from streamscale.protocol.worker import COPY_PART_BYTES, PartitionNames, PeerCopy, Prefetch, Prefetched

# TLS handshakes are spread over this time per worker of the node, so that they leave CPU time for records.
_CONNECT_TIME_PER_WORKER_S = 0.03
# A tiny part of a round is bound by the store's latency, and must not end last.
_MIN_READ_WEIGHT = 0.25
# Copies get MAX_TRANSFER_FRACTION of the compute thread, averaged over this time, since a task can last as long.
_COPY_WINDOW_S = 0.25
# A rescale that removes no worker relieves the job, and so repays this much lag.
_RELIEF_LAG_S = 2.0


@dataclass
class HandoverPlan:
    """The key groups of one operator that this worker gives and takes at the switch."""

    moved: dict[str, KeyGroupMask]  # by the new owner's address
    added: KeyGroupMask
    sender_count: int
    kept: KeyGroupMask  # borrowed, and then its own


class _ScheduledCopy(NamedTuple):
    due_s: float  # monotonic time
    operator_index: int
    address: str
    key_groups: NDArray[np.int64]
    part_count: int  # as in StateCopy


class _IncomingCopies:
    """The parts that one operator receives in a round. A broken connection can lose any of them."""

    def __init__(self, sender_count: int) -> None:
        self.chunks: list[bytes] = []  # not yet loaded
        self._unfinished_sender_count = sender_count
        self._missing_part_count = 0

    def add_part(self, copy: StateCopy) -> bool:
        """Return whether every part of every sender has arrived."""
        self.chunks += copy.chunks
        self._unfinished_sender_count -= copy.part_count > 0
        self._missing_part_count += copy.part_count - 1
        return self._unfinished_sender_count == self._missing_part_count == 0


class NextGeneration:
    def __init__(
        self,
        environment: WorkerEnvironment,
        current: WorkerPlan,
        command: Prefetch,
        partitions: PartitionNames,
        committed_epoch: int,
    ) -> None:
        graph, addresses = environment.graph, current.addresses | dict(command.addresses)
        assert command.change is not None
        assignment = command.change.apply_to(current.assignment)
        self.generation = command.generation
        self.plan = WorkerPlan(environment.job, graph, environment.slot, assignment, addresses)
        self.handovers: dict[int, HandoverPlan] = {}  # by operator index
        self._environment = environment
        self._current = current.assignment
        self._operator_indexes = current.operators.keys() | self.plan.operators.keys()
        environment.setups.start_setups(self.plan.operators)
        for index in sorted(self._operator_indexes):
            spec = graph.operators[index]
            # An async operator's handover is empty. It delays the new owner's calls until the old owner's have ended.
            is_async = isinstance(environment.job.vertices[index].implementation, AsyncMapOperator)
            if (
                spec.is_stateful
                or is_async
                or (self.plan if index in self.plan.operators else current).is_in_band(index)
            ):
                self.handovers[index] = self._plan_handover(index, command.kept_loans)
            if spec.is_stateful and index not in environment.stores:
                environment.open_store(index).restore(committed_epoch, current.get_owned_key_groups(index), [], True)
        self._plan_source_handovers(partitions, {})
        self._stateful = {index: each for index, each in self.handovers.items() if graph.operators[index].is_stateful}
        self._receiving = {index: each for index, each in self._stateful.items() if each.sender_count}
        self._unanswered: Prefetch | None = None
        self._incoming_copies: dict[int, _IncomingCopies] = {}  # by operator index, until they are complete
        self._copy_receivers: set[str] = set()  # addresses
        self._unsent_copies: list[_ScheduledCopy] = []  # of the unanswered round, latest first
        self._resume_copies_at_s = 0.0
        removes_workers = len(assignment.get_slots()) < len(current.assignment.get_slots())
        self._lag_per_store_s = (MAX_ADDED_LAG_S if removes_workers else _RELIEF_LAG_S) / max(1, len(self._receiving))
        new_owners = {address for handover in self.handovers.values() for address in handover.moved}
        node_worker_count = sum(slot.node_id == environment.slot.node_id for slot in addresses)
        duration_s = _CONNECT_TIME_PER_WORKER_S * node_worker_count
        self._links_opened = environment.open_links(self.plan.get_peer_addresses() | new_owners, duration_s)
        self._links_opened.add_done_callback(lambda _: environment.wake())

    def plan_switch(self, partitions: PartitionNames, moving_loans: Shift) -> dict[int, HandoverPlan]:
        """Return the handovers by operator index."""
        graph = self._environment.graph
        for index in self.handovers:
            if graph.group_names[graph.operators[index].name] in moving_loans:
                self.handovers[index] = self._plan_handover(index, moving_loans)
        self._plan_source_handovers(partitions, moving_loans)
        return self.handovers

    def start_round(self, command: Prefetch) -> None:
        self._unanswered = command
        if command.peer_copy is None:
            if command.segments:
                self._environment.limit_downloads(command.download_limit)
            for index, handover in self._receiving.items():
                segments = [each for each in command.segments if each.info.operator == self.plan.operators[index].name]
                read_weight = max(estimate_read_cost(segments) / command.mean_read_cost, _MIN_READ_WEIGHT)
                store = self._environment.stores[index]
                store.prefetch(handover.added, command.epoch, segments, read_weight, self._lag_per_store_s)
            return
        self._incoming_copies = {index: _IncomingCopies(each.sender_count) for index, each in self._receiving.items()}
        self._unsent_copies = sorted(self._schedule_copies(command.peer_copy), key=lambda copy: copy.due_s)[::-1]

    def advance_round(self, received_copies: list[StateCopy]) -> float:
        """Take the current round's copies out of received_copies. Return the monotonic time of the next call."""
        if self._incoming_copies and received_copies:
            self._load_copies([copy for copy in received_copies if copy.generation == self.generation])
            received_copies[:] = [copy for copy in received_copies if copy.generation > self.generation]
        if self._unanswered and self._unanswered.peer_copy:
            self._run_copies()
        if self._unanswered and self._links_opened.done() and not (self._incoming_copies or self._unsent_copies):
            self._answer_if_loaded(self._unanswered)
        return self._get_next_copy_time_s()

    def report_lost_copies(self, loss: MessagesLost) -> None:
        if loss.address in self._copy_receivers:
            failure = f"a state copy to worker {loss.address} was lost: {loss.reason}"
            self._environment.emit(Prefetched(loss.attempt, self.generation, loss.epoch, 0, failure))

    def cancel_prefetch(self) -> None:
        for index in self._receiving:
            self._environment.stores[index].cancel_prefetch()

    def _get_next_copy_time_s(self) -> float:
        return max(self._unsent_copies[-1].due_s, self._resume_copies_at_s) if self._unsent_copies else math.inf

    def _run_copies(self) -> None:
        """Send the parts that are due, and apply the received ones."""
        stores = [self._environment.stores[index] for index in self._receiving]
        self._resume_copies_at_s = max(self._resume_copies_at_s, time.monotonic() - _COPY_WINDOW_S)
        while self._resume_copies_at_s <= (start_s := time.monotonic()):
            if self._get_next_copy_time_s() <= start_s:
                self._send_copy(self._unsent_copies.pop())
            elif not any(store.poll() for store in stores):
                return
            self._resume_copies_at_s += (time.monotonic() - start_s) / MAX_TRANSFER_FRACTION

    def _plan_source_handovers(self, partitions: PartitionNames, loans: Shift) -> None:
        """A source hands over only the key groups that hold a partition."""
        graph = self._environment.graph
        for index in self._operator_indexes:
            if names := partitions.get(graph.operators[index].name):
                has_content = np.zeros(graph.key_group_count, bool)
                has_content[[get_partition_key_group(each, len(has_content)) for each in range(len(names))]] = True
                self.handovers[index] = self._plan_handover(index, loans, has_content)

    def _plan_handover(self, index: int, loans: Shift, has_content: KeyGroupMask | bool = True) -> HandoverPlan:
        graph = self._environment.graph
        group = graph.group_names[graph.operators[index].name]
        owners = get_owning_workers(self._current, group)
        is_moved = has_content & (owners != map_owning_workers(self.plan.assignment, group, self._current))
        senders = loans[group].apply_to(owners) if group in loans else owners
        own_index = index_workers(self._current.placement[group]).get(self._environment.slot, NO_WORKER)
        is_held, is_gained = is_moved & (senders == own_index), is_moved & self.plan.get_owned_key_groups(index)
        added, moved = is_gained & ~is_held, self.plan.split_by_owner(group, is_held)
        return HandoverPlan(moved, added, len(np.unique(senders[added])), is_gained & is_held)

    def _schedule_copies(self, peer_copy: PeerCopy) -> Iterator[_ScheduledCopy]:
        """Yield the parts for each new owner in order, at equal intervals from a random start."""
        generator = random.Random()
        for index, handover in self._stateful.items():
            sizes = self._environment.stores[index].get_key_group_bytes()
            for address, moved in handover.moved.items():
                # After the first round only changes are sent, so the key groups' sizes overstate a part's.
                part_bytes = max(COPY_PART_BYTES, int(sizes[moved].sum()) // peer_copy.max_part_count + 1)
                key_groups, parts = np.flatnonzero(moved), split_by_size(sizes[moved], part_bytes)
                interval_s = peer_copy.duration_s / len(parts)
                start_s = time.monotonic() + generator.uniform(0, interval_s)
                for part_index, part in enumerate(parts):
                    due_s, part_count = start_s + part_index * interval_s, len(parts) if part is parts[-1] else 0
                    yield _ScheduledCopy(due_s, index, address, key_groups[part], part_count)

    def _send_copy(self, copy: _ScheduledCopy) -> None:
        command, index = self._unanswered, copy.operator_index
        assert command is not None and command.peer_copy is not None
        moved = np.zeros(self._environment.graph.key_group_count, bool)
        moved[copy.key_groups] = True
        chunks = self._environment.stores[index].export_changes(moved, command.peer_copy.since_epoch)
        message = StateCopy(command.attempt, command.epoch, index, self.generation, chunks, copy.part_count)
        self._copy_receivers.add(copy.address)
        self._environment.send([(copy.address, message)])

    def _load_copies(self, copies: list[StateCopy]) -> None:
        """Load about COPY_PART_BYTES at a time, since each load has a fixed cost."""
        command = self._unanswered
        assert command is not None and command.peer_copy is not None
        for copy in copies:
            index, incoming = copy.operator_index, self._incoming_copies[copy.operator_index]
            if is_complete := incoming.add_part(copy):
                del self._incoming_copies[index]
            if is_complete or sum(map(len, incoming.chunks)) >= COPY_PART_BYTES:
                epoch = command.epoch if is_complete else command.peer_copy.since_epoch
                store, added = self._environment.stores[index], self._receiving[index].added
                store.prefetch_chunks(added, epoch, incoming.chunks, self._lag_per_store_s)
                incoming.chunks = []

    def _answer_if_loaded(self, command: Prefetch) -> None:
        stores = [self._environment.stores[index] for index in self._receiving]
        try:
            is_set_up = self._environment.setups.are_finished(self.plan.operators)
        except SetupError as error:
            failure = describe_failure(error)
            self._environment.emit(Prefetched(command.attempt, self.generation, command.epoch, 0, failure))
            self._unanswered = None
            return
        if is_set_up and all(store.prefetched_epoch == command.epoch for store in stores):
            loaded_bytes = sum(store.prefetched_bytes for store in stores)
            self._environment.emit(Prefetched(command.attempt, self.generation, command.epoch, loaded_bytes))
            self._unanswered = None
