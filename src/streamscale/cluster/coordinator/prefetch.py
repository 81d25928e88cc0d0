"""The prefetch rounds of a live rescale, and the decision that the remaining delta is small enough to switch."""

from collections import Counter, defaultdict
from typing import Literal

import numpy as np

from streamscale.checkpoint.references import SegmentRef
from streamscale.cluster.coordinator.attempt import Attempt
from streamscale.cluster.coordinator.context import JobContext
from streamscale.engine.protocol import Prefetch, Prefetched
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.balancing import find_moved_key_groups

# A round may take this long, plus the time to load its largest share at _MIN_LOAD_BYTES_PER_S.
ROUND_TIMEOUT_S = 60.0
_MIN_LOAD_BYTES_PER_S = 2e6
MAX_ROUND_COUNT = 12
# If rounds stop getting shorter, the switch moves a delta as large as the last round's, unthrottled.
# That is accepted only if the round took at most this long.
MAX_FINAL_ROUND_S = 10.0
# Below this size the delta of a whole checkpoint interval is negligible.
_SMALL_STATE_BYTES = 4 << 20
# Each new owner of part of a segment makes its own requests, so a wide job's round is bound by the store's request
# rate. The switch replaces a round of more reads than this if no worker has to send or receive more bytes than this.
MAX_SMALL_READ_COUNT = 500
MAX_HANDOVER_BYTES = 16 << 20

PrefetchStatus = Literal["loading", "ready", "diverging", "timed_out"]


class PrefetchRounds:
    """Each round tells the new owners to load what has been committed since the previous round."""

    def __init__(self, context: JobContext, attempt: Attempt, target: Assignment, now_s: float) -> None:
        self.epoch = 0  # of the latest round
        self._context = context
        self._attempt = attempt
        self._target = target
        self._deadline_s = now_s + ROUND_TIMEOUT_S
        # A checkpoint that started before the rescale may compact, after which the superseded segments are deleted.
        self._awaited_epoch = attempt.last_checkpoint_epoch
        self._loading: set[Slot] = set()
        self._loaded_bytes: dict[Slot, int] = {}
        self._round_started_at_s = now_s
        self._durations_s: list[float] = []
        self._has_awaited_checkpoint = False
        self._is_last_round = False

    def get_loaded_bytes(self) -> int:
        return sum(self._loaded_bytes.values())

    def handle_reply(self, slot: Slot, reply: Prefetched, now_s: float) -> None:
        if (reply.generation, reply.epoch) == (self._target.generation, self.epoch) and slot in self._loading:
            self._loading.remove(slot)
            self._loaded_bytes[slot] = reply.loaded_bytes
            if not self._loading:
                self._durations_s.append(now_s - self._round_started_at_s)

    def advance_rounds(self, now_s: float) -> PrefetchStatus:
        if self._loading or self._attempt.durable_epoch < self._awaited_epoch:
            return "loading" if now_s < self._deadline_s else "timed_out"
        if self._is_last_round:
            return "ready"
        durations_s = self._durations_s
        if durations_s and self.epoch == self._context.committed.epoch:
            if self._has_awaited_checkpoint or self.get_loaded_bytes() < _SMALL_STATE_BYTES:
                return "ready"
            # The delta is smallest after a round that starts directly after a commit.
            self._has_awaited_checkpoint = True
            self._awaited_epoch = self._attempt.durable_epoch + 1
            self._deadline_s = now_s + ROUND_TIMEOUT_S + self._context.record.checkpoint_interval_s
            return "loading"
        if len(durations_s) >= MAX_ROUND_COUNT or (len(durations_s) >= 4 and durations_s[-1] > 0.8 * durations_s[-3]):
            return "ready" if durations_s[-1] <= MAX_FINAL_ROUND_S else "diverging"
        self._start_round(now_s)
        return "loading" if self._loading else "ready"

    def _start_round(self, now_s: float) -> None:
        context = self._context
        segments = context.distribute_segments(self._target, self._attempt.assignment, self.epoch)
        read_count = sum(map(len, segments.values()))
        if read_count > MAX_SMALL_READ_COUNT and self._estimate_handover_bytes(segments) <= MAX_HANDOVER_BYTES:
            segments, self._is_last_round = {}, True
        else:
            self.epoch = context.committed.epoch
        if self._durations_s:
            command = Prefetch(context.attempt, Assignment(self._target.generation, {}, {}), [], self.epoch, [])
        else:
            slots = self._attempt.slots | self._target.get_slots()
            segments = {slot: segments.get(slot, []) for slot in slots}
            command = Prefetch(context.attempt, self._target, context.workers.list_addresses(slots), self.epoch, [])
        context.workers.send_segments(command, segments)
        self._loading = set(segments)
        largest_bytes = max((sum(each.location.length for each in share) for share in segments.values()), default=0)
        self._round_started_at_s = now_s
        self._deadline_s = now_s + ROUND_TIMEOUT_S + largest_bytes / _MIN_LOAD_BYTES_PER_S

    def _estimate_handover_bytes(self, segments: dict[Slot, list[SegmentRef]]) -> int:
        """Return the most bytes of segments that one worker would send and receive."""
        graph, current = self._context.record.graph, self._attempt.assignment
        key_group_bytes = defaultdict[str, np.typing.NDArray[np.float64]](lambda: np.zeros(graph.key_group_count))
        for segment in {id(segment): segment for share in segments.values() for segment in share}.values():
            group, key_groups = graph.group_names[segment.info.operator], segment.info.get_key_groups()
            key_group_bytes[group][key_groups] += segment.location.length / len(key_groups)
        worker_bytes = Counter[Slot]()
        for group, sizes in key_group_bytes.items():
            moved_sizes = sizes * find_moved_key_groups(current, self._target, group)
            for assignment in (current, self._target):
                subtask_bytes = np.bincount(assignment.get_owners(group), moved_sizes).tolist()
                for slot, size_bytes in zip(assignment.placement[group], subtask_bytes, strict=False):
                    worker_bytes[slot] += round(size_bytes)
        return max(worker_bytes.values())
