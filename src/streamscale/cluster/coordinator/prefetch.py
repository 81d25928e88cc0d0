"""The prefetch rounds of a live rescale, and the decision that the remaining delta is small enough to switch."""

from typing import Literal

from streamscale.cluster.coordinator.attempt import Attempt
from streamscale.cluster.coordinator.context import JobContext
from streamscale.engine.protocol import Prefetch, Prefetched
from streamscale.graph.assignment import Assignment, Slot

# A round may take this long, plus the time to load its largest share at _MIN_LOAD_BYTES_PER_S.
ROUND_TIMEOUT_S = 60.0
_MIN_LOAD_BYTES_PER_S = 2e6
MAX_ROUND_COUNT = 12
# If rounds stop getting shorter, the switch moves a delta as large as the last round's, unthrottled.
# That is accepted only if the round took at most this long.
MAX_FINAL_ROUND_S = 10.0
# Below this size the delta of a whole checkpoint interval is negligible.
_SMALL_STATE_BYTES = 4 << 20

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
