"""Reports the progress of a worker's restore, from which the coordinator logs where a recovery's time went."""

import time

from streamscale.engine.worker.environment import WorkerEnvironment
from streamscale.protocol.worker import RestoreProgress


class RestoreMonitor:
    """Create it before the attempt, once its segments are routed. A worker that keeps all of its state is silent."""

    def __init__(self, environment: WorkerEnvironment, attempt: int) -> None:
        self._environment = environment
        self._attempt = attempt
        self._started_at_s = time.monotonic()
        self._initial_hit_bytes = environment.preloading_reader.hit_bytes
        self._has_restored = self._has_rows = self._is_complete = False

    def report_progress(self) -> None:
        if self._is_complete or any(store.is_loading for store in self._environment.stores.values()):
            return
        self._is_complete = not any(store.is_downloading for store in self._environment.stores.values())
        counts = self._environment.segment_reader.counts
        preloaded_bytes = self._environment.preloading_reader.hit_bytes - self._initial_hit_bytes
        # A download that an earlier attempt began may not have read anything in this one yet.
        self._has_restored |= bool(counts.read_bytes or preloaded_bytes or not self._is_complete)
        if self._has_restored and (self._is_complete or not self._has_rows):
            duration_s = time.monotonic() - self._started_at_s
            self._environment.emit(
                RestoreProgress(
                    self._attempt,
                    duration_s,
                    counts.request_count,
                    counts.read_bytes,
                    self._is_complete,
                    preloaded_bytes,
                )
            )
        self._has_rows = True
