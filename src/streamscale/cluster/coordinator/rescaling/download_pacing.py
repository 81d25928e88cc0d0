"""Sets a job's DownloadLimit from the durations of its checkpoints' uploads. No I/O. See journal/download-feedback.md.

Concurrent reads gather at the slowest store host or link, which no client can identify. A wide job's uploads sample
all of them in every checkpoint, so the slowest upload tells how many reads that queue may hold.
"""

import math
from collections import deque
from collections.abc import Iterable

from streamscale.cluster.coordinator.workers import WorkerSet, group_by_node
from streamscale.graph.assignment import Slot
from streamscale.protocol.download_limit import MAX_CONCURRENCY, DownloadLimit
from streamscale.protocol.worker import LimitDownloads

# Downloads may make a checkpoint's slowest upload this much slower than it is without them.
MAX_ADDED_DELAY_S = 0.3
_MAX_ADDED_DELAY_RATIO = 0.5  # of that baseline, if it is more: the uploads to a slow store vary as much
# Concurrent reads of the whole job. A restore starts high, since records wait for the values that it has not loaded.
MIN_READ_COUNT, INITIAL_PREFETCH_READ_COUNT, INITIAL_RESTORE_READ_COUNT = 1, 4, 512
# If uploads are still slow after this time at MIN_READ_COUNT, the queue has drained and the cause is another.
DRAIN_TIMEOUT_S = 20.0
# Of the whole job, per second. S3 allows 5,500 for each prefix, and bundles have four.
MAX_REQUEST_RATE = 5000
_DOUBLING_TIME_S = 1.5
_MIN_DECREASE_FACTOR, _MAX_DECREASE_FACTOR = 0.25, 0.7
_BASELINE_CHECKPOINT_COUNT = 16
# A smaller change of the concurrency is not worth a message to every worker.
_MIN_ANNOUNCED_RATIO = 1.15


class DownloadPacer:
    """One per job, so that its baseline outlives a rollback."""

    def __init__(self, workers: WorkerSet) -> None:
        self.is_congested = False  # the latest checkpoint's uploads were delayed
        self.is_job_late = False  # as of the latest commit
        self._workers = workers
        self._restoring_slots: set[Slot] = set()
        self._prefetching_slots: set[Slot] = set()
        self._expected_restore_count = 0  # until the first checkpoint, by which they have all reported
        self._concurrency = 0.0  # of a download of the mean size
        self._allows_hedging = True
        self._announced = DownloadLimit()
        # The slowest upload of each recent checkpoint that no download can have delayed.
        self._undisturbed_uploads_s = deque([0.0] * _BASELINE_CHECKPOINT_COUNT, _BASELINE_CHECKPOINT_COUNT)
        self._baseline_s = 0.0
        self._max_upload_s = 0.0  # since the previous checkpoint
        self._decreased_at_s = self._checkpointed_at_s = self._disturbed_until_s = -math.inf

    def start_restore(self, worker_count: int) -> DownloadLimit:
        """Return the first limit of an attempt in which about worker_count workers load state."""
        self._restoring_slots, self._prefetching_slots, self._expected_restore_count = set(), set(), worker_count
        return self._start_downloads(INITIAL_RESTORE_READ_COUNT, allows_hedging=True)

    def record_restore_progress(self, slot: Slot, is_complete: bool) -> None:
        (self._restoring_slots.discard if is_complete else self._restoring_slots.add)(slot)

    def has_restores(self) -> bool:
        return bool(self._restoring_slots)

    def list_downloading_slots(self) -> set[Slot]:
        return self._restoring_slots | self._prefetching_slots

    def start_prefetch(self, slots: Iterable[Slot]) -> DownloadLimit:
        """Return the first limit of a round in which slots read from the store."""
        self._prefetching_slots = set(slots)
        return self._start_downloads(INITIAL_PREFETCH_READ_COUNT, allows_hedging=False)

    def finish_prefetch(self, slot: Slot | None = None) -> None:
        """Without a slot, it applies to all. The remaining downloads keep their concurrency."""
        self._prefetching_slots -= {slot} if slot else self._prefetching_slots

    def record_upload(self, duration_s: float, now_s: float) -> None:
        self._max_upload_s = max(self._max_upload_s, duration_s)
        delay_s = duration_s - self._baseline_s
        # An upload that began before the previous decrease does not show its effect.
        if self._download_count and delay_s > self._max_delay_s and now_s - duration_s >= self._decreased_at_s:
            factor = min(_MAX_DECREASE_FACTOR, max(_MIN_DECREASE_FACTOR, self._max_delay_s / delay_s))
            self._update_disturbance(now_s)
            self._concurrency = max(MIN_READ_COUNT / self._download_count, self._concurrency * factor)
            self._decreased_at_s, self._allows_hedging = now_s, False

    def record_checkpoint(self, now_s: float) -> None:
        """The limit rises only when a checkpoint is complete, since an upload that hangs reports no duration."""
        upload_s, self._max_upload_s = self._max_upload_s, 0.0
        elapsed_s, self._checkpointed_at_s = min(_DOUBLING_TIME_S, now_s - self._checkpointed_at_s), now_s
        unused_fraction = min(1.0, 1 - (upload_s - self._baseline_s) / self._max_delay_s)
        self.is_congested, self._expected_restore_count = unused_fraction < 0, 0
        self._update_disturbance(now_s)
        if upload_s and (not self._download_count or now_s >= self._disturbed_until_s):
            # A store that is slow for another reason must not stop the downloads. One outlier does not count.
            self._undisturbed_uploads_s.append(upload_s)
            self._baseline_s = sorted(self._undisturbed_uploads_s)[-2]
        if self._download_count and not self.is_congested:
            factor = 2 ** (unused_fraction * elapsed_s / _DOUBLING_TIME_S)
            self._concurrency = min(MAX_CONCURRENCY, self._concurrency * factor)

    def announce_limit(self, attempt: int) -> None:
        """Send the limit to the workers that download, if it has changed."""
        if not (self._restoring_slots or self._prefetching_slots):
            return
        limit, previous = self._build_limit(), self._announced
        ratios = limit.concurrency / previous.concurrency, limit.request_rate / previous.request_rate
        is_similar = all(1 / _MIN_ANNOUNCED_RATIO < ratio < _MIN_ANNOUNCED_RATIO for ratio in ratios)
        if not is_similar or (self._prefetching_slots and limit.allows_lag != previous.allows_lag):
            recipients, self._announced = group_by_node(self._restoring_slots | self._prefetching_slots), limit
            self._workers.broadcast_command(recipients, LimitDownloads(attempt, limit))

    @property
    def _download_count(self) -> int:
        return max(self._expected_restore_count, len(self._restoring_slots)) + len(self._prefetching_slots)

    @property
    def _max_delay_s(self) -> float:
        return max(MAX_ADDED_DELAY_S, _MAX_ADDED_DELAY_RATIO * self._baseline_s)

    def _start_downloads(self, read_count: int, allows_hedging: bool) -> DownloadLimit:
        self._concurrency = min(MAX_CONCURRENCY, read_count / max(1, self._download_count))
        self._allows_hedging = allows_hedging
        self._announced = self._build_limit()
        return self._announced

    def _update_disturbance(self, now_s: float) -> None:
        if self._concurrency * self._download_count > 2 * MIN_READ_COUNT:
            self._disturbed_until_s = now_s + DRAIN_TIMEOUT_S

    def _build_limit(self) -> DownloadLimit:
        request_rate = MAX_REQUEST_RATE / max(1, self._download_count)
        return DownloadLimit(self._concurrency, request_rate, self._allows_hedging, not self.is_job_late)
