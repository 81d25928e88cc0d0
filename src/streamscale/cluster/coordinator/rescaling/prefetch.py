"""The prefetch rounds of a live rescale, and the decision that the remaining delta is small enough to switch."""

import math
from collections import Counter
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from streamscale.checkpoint.references import REQUEST_COST_BYTES, SegmentRef, concatenate_key_groups, estimate_read_cost
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.recovery.segment_distribution import (
    OperatorReads,
    group_reads_by_slot,
    select_reads,
)
from streamscale.cluster.coordinator.rescaling.download_pacing import MIN_READ_COUNT
from streamscale.cluster.coordinator.rescaling.loans import MAX_RETURN_BYTES, RescaleLoans
from streamscale.cluster.coordinator.workers import compute_reservations
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.assignment_change import describe_change, find_involved_slots
from streamscale.graph.shifts import assign_loans
from streamscale.graph.transfer import DEFAULT_LINK_BYTES_PER_S, MAX_PEER_COPY_BYTES, estimate_transfer_s
from streamscale.protocol.worker import COPY_PART_BYTES, PeerCopy, Prefetch, Prefetched
from streamscale.scheduler.ledger import SLOW_NODE_SPEED

# A round may take this long, plus the time to load its segments at the lowest expected rate of a read.
ROUND_TIMEOUT_S = 60.0
_MIN_BYTES_PER_S = 2e6
MAX_ROUND_COUNT = 12
# If rounds stop getting shorter, the switch moves a delta as large as the last round's, unthrottled.
# That is accepted only if the round took at most this long.
MAX_FINAL_ROUND_S = 10.0
# The switch replaces a round if no worker and no node has to send and receive more bytes than this.
MAX_HANDOVER_BYTES = 4 << 20
MAX_NODE_HANDOVER_BYTES = 32 << 20
# Of MAX_HANDOVER_BYTES. A worker on a slow node copies at most that in about 0.2 s, and leaves more to the store.
_MAX_SLOW_COPY_RATIO = 16
# The changes during a shorter copy are left to the switch.
MAX_LAST_COPY_DURATION_S = 2.0
# A large change to a wide job is about 0.5 MB per node. Sent to all at once, it would delay their epochs by a second.
SEND_BATCH_BYTES = 4 << 20
_MAX_SEND_BATCH_COUNT = 8
_SEND_BATCH_INTERVAL_S = 0.15


class _Remainder(NamedTuple):
    """The committed changes that no round has loaded."""

    total_bytes: int
    worker_bytes: int  # the most that any worker would send and receive in a handover
    node_bytes: int  # the most that any node would
    peer_copy_duration_s: float
    slow_worker_bytes: float  # like worker_bytes, on the slow nodes, and divided by their speeds


class PrefetchRounds:
    """Each round tells the new owners to load what has been committed since the previous round."""

    def __init__(
        self, context: JobContext, current: Assignment, target: Assignment, loans: RescaleLoans | None, now_s: float
    ) -> None:
        self.epoch = 0  # of the latest round
        self.failure = ""
        self._context = context
        self._current = current
        self._target = target
        self._loans = loans
        self._kept_loans = loans.get_kept_loans() if loans else {}
        self._sources = assign_loans(current, self._kept_loans)  # the workers that have each key group
        self._involved_slots = find_involved_slots(current, target)
        self._round_count = 0
        self._deadline_s = now_s + ROUND_TIMEOUT_S
        self._loading: set[Slot] = set()
        self._unsent_batches: list[tuple[Prefetch, dict[Slot, list[SegmentRef]]]] = []
        self._next_batch_s = now_s
        self._loaded_bytes: dict[Slot, int] = {}
        self._round_started_at_s = now_s
        self._durations_s: list[float] = []
        self._is_last_round = False
        self.has_peer_copies = False  # no round from the store may follow

    def get_loaded_bytes(self) -> int:
        return sum(self._loaded_bytes.values())

    def record_setup_progress(self, now_s: float) -> None:
        self._deadline_s = max(self._deadline_s, now_s + ROUND_TIMEOUT_S)

    def handle_reply(self, slot: Slot, reply: Prefetched, now_s: float) -> None:
        if reply.generation != self._target.generation:
            return
        if reply.failure:
            self.failure = reply.failure
        elif reply.epoch == self.epoch and slot in self._loading:
            self._loading.remove(slot)
            self._context.download_pacer.finish_prefetch(slot)
            self._loaded_bytes[slot] = reply.loaded_bytes
            if not self._loading:
                self._durations_s.append(now_s - self._round_started_at_s)
                if self._round_count == 1 and not (self.has_peer_copies or self._is_last_round):
                    self._context.measurements.record_store_prefetch(self.get_loaded_bytes(), self._durations_s[0])
                self._context.log_message(
                    f"prefetch round {self._round_count} took {self._durations_s[-1]:.2f} s; "
                    f"{self.get_loaded_bytes() >> 20} MiB are loaded, {reply.loaded_bytes >> 20} by the last worker"
                )

    def advance_rounds(self, now_s: float) -> bool:
        """Return whether the switch can start."""
        if self._loading and now_s >= self._deadline_s:
            self.failure = "a prefetch round missed its deadline"
        if not (self._loading or self._unsent_batches or self._is_last_round or self.failure):
            self._start_next_round(now_s)
        if self.failure:
            return False
        if self._unsent_batches and now_s >= self._next_batch_s:
            self._context.workers.send_segments(*self._unsent_batches.pop())
            self._next_batch_s = now_s + _SEND_BATCH_INTERVAL_S
        return not (self._loading or self._unsent_batches)

    def _start_next_round(self, now_s: float) -> None:
        """Start a round, unless the switch can replace it or the rounds have stopped getting shorter."""
        durations_s, committed_epoch = self._durations_s, self._context.committed.epoch
        reads = select_reads(self._context, self._target, self._sources, self.epoch)
        total_bytes, worker_bytes, node_bytes, copy_duration_s, slow_worker_bytes = self._estimate_remainder(reads)
        # A worker that needs a small part of a segment reads the rest too, or spends a request on that part.
        is_request_bound = REQUEST_COST_BYTES * sum(len(each.segment_indexes) for each in reads) > total_bytes
        # All of a job's reads share the store's link, whereas copies use many links.
        store_duration_s = total_bytes / (self._context.measurements.store_bytes_per_s or DEFAULT_LINK_BYTES_PER_S)
        prefers_peers = is_request_bound or copy_duration_s <= max(MAX_LAST_COPY_DURATION_S, store_duration_s)
        if worker_bytes <= MAX_HANDOVER_BYTES and node_bytes <= MAX_NODE_HANDOVER_BYTES:
            # The first round also announces the generation, so it is needed even without segments.
            if not self._round_count:
                self._is_last_round = True
                self._start_round(self.epoch, {}, None, now_s)
        elif len(durations_s) >= MAX_ROUND_COUNT or (len(durations_s) >= 4 and durations_s[-1] > 0.8 * durations_s[-3]):
            if durations_s[-1] > MAX_FINAL_ROUND_S:
                self.failure = "the state changes faster than its new owners can prefetch it"
        elif self.has_peer_copies or (
            prefers_peers
            and worker_bytes <= MAX_PEER_COPY_BYTES
            and slow_worker_bytes <= _MAX_SLOW_COPY_RATIO * MAX_HANDOVER_BYTES
            and not self._moves_large_loans()
        ):
            self.has_peer_copies, self._is_last_round = True, copy_duration_s <= MAX_LAST_COPY_DURATION_S
            peer_copy = PeerCopy(self.epoch, copy_duration_s, math.ceil(worker_bytes / COPY_PART_BYTES))
            self._start_round(committed_epoch, {}, peer_copy, now_s)
        else:
            self._start_round(committed_epoch, group_reads_by_slot(reads, self._target), None, now_s)

    def _moves_large_loans(self) -> bool:
        """After a peer copy, the switch would have to return them."""
        return self._loans is not None and self._loans.count_moving_loan_bytes() > MAX_RETURN_BYTES

    def _start_round(
        self, epoch: int, segments: dict[Slot, list[SegmentRef]], peer_copy: PeerCopy | None, now_s: float
    ) -> None:
        context, new_slots = self._context, self._target.get_slots() - self._current.get_slots()
        command = Prefetch(context.attempt, self._target.generation, epoch, peer_copy=peer_copy)
        if costs := {slot: estimate_read_cost(share) for slot, share in segments.items() if share}:
            command.download_limit = context.download_pacer.start_prefetch(costs)
            command.mean_read_cost = sum(costs.values()) / len(costs)
        if peer_copy:
            segments = {slot: [] for slot in self._involved_slots}
        self._loading, self._round_count, command_bytes = set(segments), self._round_count + 1, 1
        if self._round_count == 1:
            command.change = describe_change(self._current, self._target)
            command.kept_loans = self._kept_loans
            command.addresses = context.workers.list_addresses(new_slots)
            command_bytes = len(msgspec.msgpack.encode(command))
            segments = {slot: segments.get(slot, []) for slot in self._current.get_slots() | new_slots}
            # Every sender routes by the change, but it has connections to open only if the placement changes.
            is_same_placement = self._target.placement == self._current.placement
            self._loading = set(self._involved_slots if is_same_placement else segments)
        self._unsent_batches = [(command, batch) for batch in _split_by_node(segments, command_bytes)]
        if peer_copy or costs:
            source = "the old owners" if peer_copy else "the checkpoint store"
            context.log_message(f"prefetch round {self._round_count} loads from {source}")
        self.epoch, self._next_batch_s = epoch, now_s
        load_s = sum(costs.values()) / MIN_READ_COUNT / _MIN_BYTES_PER_S
        self._round_started_at_s = now_s
        self._deadline_s = now_s + ROUND_TIMEOUT_S + (peer_copy.duration_s if peer_copy else load_s)

    def _estimate_remainder(self, reads: list[OperatorReads]) -> _Remainder:
        current = self._current
        total_bytes, worker_bytes, node_bytes = 0, Counter[Slot](), Counter[str]()
        for group, loaders, segments, _, _ in reads:
            moved_sizes = _sum_key_group_bytes(segments, len(loaders)) * (loaders >= 0)
            total_bytes += round(moved_sizes.sum())
            for assignment in (current, self._target):
                subtask_bytes = np.bincount(assignment.get_owners(group), moved_sizes).tolist()
                for slot, size_bytes in zip(assignment.placement[group], subtask_bytes, strict=False):
                    worker_bytes[slot] += round(size_bytes)
                    node_bytes[slot.node_id] += round(size_bytes)
        max_worker_bytes, max_node_bytes = max(worker_bytes.values(), default=0), max(node_bytes.values(), default=0)
        worker_times_s = [
            estimate_transfer_s(worker_bytes[Slot(node_id, index)], reservation.cpu)
            for node_id, node in compute_reservations(current, self._context.loads).items()
            for index, reservation in node.items()
        ]
        duration_s = max(*worker_times_s, estimate_transfer_s(max_node_bytes))
        speeds = {node_id: each for node_id, each in self._target.node_speeds.items() if each < SLOW_NODE_SPEED}
        slow_bytes = [
            size / max(1e-3, speeds[slot.node_id]) for slot, size in worker_bytes.items() if slot.node_id in speeds
        ]
        return _Remainder(total_bytes, max_worker_bytes, max_node_bytes, duration_s, max(slow_bytes, default=0))


def _split_by_node(segments: dict[Slot, list[SegmentRef]], command_bytes: int) -> list[dict[Slot, list[SegmentRef]]]:
    node_indexes = {node_id: index for index, node_id in enumerate(sorted({slot.node_id for slot in segments}))}
    batch_count = min(
        _MAX_SEND_BATCH_COUNT, len(node_indexes), math.ceil(len(node_indexes) * command_bytes / SEND_BATCH_BYTES)
    )
    return [
        {slot: each for slot, each in segments.items() if node_indexes[slot.node_id] % batch_count == batch_index}
        for batch_index in range(batch_count)
    ]


def _sum_key_group_bytes(segments: list[SegmentRef], key_group_count: int) -> NDArray[Any]:
    """Divide each segment's bytes equally among its key groups."""
    key_groups, counts = concatenate_key_groups(segments)
    shares = np.array([segment.location.length for segment in segments]) / counts
    return np.bincount(key_groups, np.repeat(shares, counts), key_group_count)
