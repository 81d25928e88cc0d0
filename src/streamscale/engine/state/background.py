"""The threads that download state, upload compactions and rewrite local files. They never access the table."""

import math
import os
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager
from typing import Any, TypeVar

from streamscale.checkpoint.references import REQUEST_COST_BYTES, ObjectRange
from streamscale.engine.state.arrays import count_read_blocks
from streamscale.engine.state.core_pacer import CorePacer, CoreRateLimit, idle_signal
from streamscale.engine.state.read_limiter import ReadLimiter
from streamscale.engine.state.sources import MAX_GAP_BYTES
from streamscale.protocol.download_limit import MAX_CONCURRENCY, DownloadLimit
from streamscale.storage.base import RangeReader, StoreUnavailableError

Result = TypeVar("Result")

RETRY_TIMEOUT_S = 20.0
_RETRY_INTERVAL_S = 0.2
_READ_THREAD_COUNT = 64
# An added subtask has dozens of lenders, and its epoch waits for the slowest of each round of requests.
_PEER_THREAD_COUNT = 32
_MAX_LOAN_COPY_DELAY_S = 0.25
_MIN_DOWNLOAD_THREAD_COUNT = 4
# A moment of idle time must not start all download threads, whose work would then delay the next task. While they
# share cores with it, parts start this multiple of their CPU time apart. More leaves idle time unused.
SPACING_RATIO = 1.0
SYNC_INTERVAL_BYTES = 8 << 20
# Copies sleep for this multiple of their disk time, times the fraction of its time that the compute thread waits
# for the disk. Cached state is copied at full speed; uncached state yields the disk.
_BACKOFF_GAIN = 30.0
_MAX_BACKOFF_RATIO = 8.0
_MAX_BACKOFF_S = 0.5
_DISK_WAIT_HORIZON_S = 2.0
_UNCACHED_HORIZON_S = 10.0
# Of 512 bytes: one page for 32 values. Fewer page faults cost less than two system calls for every value.
_MAX_CACHED_BLOCKS_PER_VALUE = 0.25
# About the time that a busy job needs to catch up after a rollback.
_CATCH_UP_HORIZON_S = 20.0


class BackgroundIo:
    """Threads start on first use. Reads for which the compute thread may wait never queue behind copies."""

    def __init__(self, object_store: RangeReader, wake: Callable[[], None]) -> None:
        self.stall_reason = ""
        # False while the compute thread waits for the copies, so that there is no processing to protect.
        self.is_throttled = True
        # The total time for which the compute thread has waited for values from the checkpoint store.
        self.download_wait_s = 0.0
        # A store that needs no threads to hide its latency is a local directory.
        self.request_cost_bytes = REQUEST_COST_BYTES if object_store.read_thread_count > 1 else MAX_GAP_BYTES
        self.fetch_cost_bytes = 0  # of the latest restore's reads of single values
        self.download_limit = DownloadLimit()
        self.read_limiter = ReadLimiter(1.0, lambda: None)
        self._object_store = object_store
        self._wake = wake
        self._disk_wait_fraction = 0.0
        self._disk_wait_time_s = self._disk_read_time_s = -math.inf
        self._compute_thread_id = threading.get_ident()
        self._pacing_lock = threading.Lock()
        self._core_pacer = CorePacer()
        self._restore_started_at_s = self._restore_bytes = 0.0
        self._unsynced_bytes, self._released_at_s = 0, 0.0
        self._completed = threading.Event()
        self._closed = threading.Event()
        self._read_executor = ThreadPoolExecutor(min(_READ_THREAD_COUNT, object_store.read_thread_count), "state-read")
        thread_count = min(MAX_CONCURRENCY, max(_MIN_DOWNLOAD_THREAD_COUNT, object_store.read_thread_count))
        self._download_executor = ThreadPoolExecutor(thread_count, "state-download")
        self._peer_executor = ThreadPoolExecutor(_PEER_THREAD_COUNT, "state-peer")
        self._peer_reads: set[Future[Any]] = set()  # the unfinished ones
        self._loan_executor = ThreadPoolExecutor(1, "state-loan")
        # Only one local copy runs at a time, so that reads of records find a short disk queue.
        self._file_executor = ThreadPoolExecutor(1, "state-file")
        self._close_executor = ThreadPoolExecutor(1, "state-close")
        self._upload_executor = ThreadPoolExecutor(1, "state-upload")

    def submit_read(self, function: Callable[[], Result]) -> Future[Result]:
        return self.watch_completion(self._read_executor.submit(function))

    def submit_download(self, function: Callable[[], Result]) -> Future[Result]:
        return self.watch_completion(self._download_executor.submit(function))

    def submit_peer_read(self, function: Callable[[], Result]) -> Future[Result]:
        self._peer_reads.add(future := self._peer_executor.submit(function))
        future.add_done_callback(self._peer_reads.discard)
        return future

    def submit_loan_copy(self, function: Callable[["BackgroundIo"], None]) -> None:
        """It yields the link to the reads that records wait for."""

        def run_after_reads() -> None:
            wait(self._peer_reads.copy(), _MAX_LOAN_COPY_DELAY_S)
            function(self)

        self._loan_executor.submit(run_after_reads)

    def submit_warm_copy(self, function: Callable[[], None]) -> Future[None]:
        return self._loan_executor.submit(function)

    def submit_local_copy(self, function: Callable[[], Result]) -> Future[Result]:
        return self._file_executor.submit(function)

    def submit_upload(self, function: Callable[[], Result]) -> Future[Result]:
        return self._upload_executor.submit(function)

    def watch_completion(self, future: Future[Result]) -> Future[Result]:
        """Wake the compute thread when future completes."""
        future.add_done_callback(self._notify_completion)
        return future

    def release_files(self, files: list[Any]) -> None:
        """Empty the list on another thread. Closing a large deleted file frees its pages and blocks, which is slow."""
        self._close_executor.submit(files.clear)

    def replace_read_limiter(self, weight: float = 1.0, is_prefetch: bool = False) -> None:
        """The previous one stops pausing, so that obsolete reads free their threads."""

        def get_limit() -> DownloadLimit | None:
            is_enabled = self.is_throttled and self.read_limiter is limiter and not self._closed.is_set()
            return self.download_limit if is_enabled else None

        self.read_limiter = limiter = ReadLimiter(weight, get_limit, CoreRateLimit() if is_prefetch else None)

    def start_restore(self, remote_bytes: int) -> None:
        """The download adds no lag, since the outage has left a backlog."""
        self._restore_started_at_s, self._restore_bytes, self.fetch_cost_bytes = time.monotonic(), remote_bytes, 0
        self._core_pacer = CorePacer(remote_bytes)

    def start_prefetch(self, remote_bytes: int, max_added_lag_s: float) -> None:
        self._core_pacer = CorePacer(remote_bytes, max_added_lag_s)

    def wait_for_completion(self) -> None:
        """Block until a function has completed since the previous call."""
        self._completed.wait()
        self._completed.clear()

    @contextmanager
    def measure_download_wait(self) -> Iterator[None]:
        start_s = time.monotonic()
        yield
        self.download_wait_s += time.monotonic() - start_s

    @contextmanager
    def measure_disk_reads(self, value_count: int) -> Iterator[None]:
        """Record whether value_count reads often missed the page cache and, on the compute thread, their wait."""
        block_count, idle_time_s = count_read_blocks(), time.monotonic() - time.thread_time()
        yield
        if read_block_count := count_read_blocks() - block_count:
            now_s = time.monotonic()
            if read_block_count > _MAX_CACHED_BLOCKS_PER_VALUE * value_count:
                self._disk_read_time_s = now_s
            if threading.get_ident() == self._compute_thread_id:
                wait_s = max(0.0, now_s - time.thread_time() - idle_time_s)
                self._disk_wait_fraction = self._get_disk_wait_fraction() + wait_s / _DISK_WAIT_HORIZON_S
                self._disk_wait_time_s = now_s

    def has_recent_disk_read(self) -> bool:
        return time.monotonic() - self._disk_read_time_s < _UNCACHED_HORIZON_S

    def pace_copies(self, descriptor: int, size_bytes: int, disk_time_s: float, download_cpu_s: float | None) -> None:
        """Block a thread that has completed a copy into descriptor until it may start the next."""
        with self._pacing_lock:
            self._unsynced_bytes += size_bytes
            if not self.is_throttled:
                return
            if self._unsynced_bytes >= SYNC_INTERVAL_BYTES:
                # Not for durability: it prevents a backlog of dirty pages, whose writeback would stall reads.
                self._unsynced_bytes, start_s = 0, time.monotonic()
                os.fdatasync(descriptor)
                disk_time_s += time.monotonic() - start_s
            ratio = min(_MAX_BACKOFF_RATIO, _BACKOFF_GAIN * self._get_disk_wait_fraction())
            self._closed.wait(min(_MAX_BACKOFF_S, ratio * disk_time_s))
            if download_cpu_s is not None and not (self._closed.is_set() or self._is_download_urgent()):
                allows_lag = self.download_limit.allows_lag
                if timeout_s := self._core_pacer.compute_timeout_s(size_bytes, download_cpu_s, allows_lag):
                    self._closed.wait(self._released_at_s + SPACING_RATIO * download_cpu_s - time.monotonic())
                    idle_signal.wait_until_idle(timeout_s)
                self._released_at_s = time.monotonic()

    def read_ranges(self, location: ObjectRange, ranges: Sequence[tuple[int, int]]) -> list[bytes]:
        """Read each (offset, length) within location, retrying for RETRY_TIMEOUT_S. Any thread may call it."""
        absolute_ranges = [(location.offset + offset, length) for offset, length in ranges]
        deadline_s = time.monotonic() + RETRY_TIMEOUT_S
        try:
            while True:
                try:
                    return self._object_store.get_ranges(location.path, absolute_ranges)
                except StoreUnavailableError as error:
                    self.stall_reason = f"cannot download state: {error}"
                    if time.monotonic() >= deadline_s or self._closed.wait(_RETRY_INTERVAL_S):
                        raise
        finally:
            self.stall_reason = ""

    def close(self) -> None:
        self._closed.set()
        # An upload may be retrying. It holds its own references to the files that it reads.
        self._upload_executor.shutdown(wait=False, cancel_futures=True)
        self._peer_executor.shutdown(wait=False, cancel_futures=True)
        self._loan_executor.shutdown(wait=False, cancel_futures=True)
        for executor in (self._download_executor, self._read_executor, self._file_executor, self._close_executor):
            executor.shutdown(cancel_futures=True)

    def _is_download_urgent(self) -> bool:
        """Return whether reads of single values would cost more during the catch-up than the whole download."""
        elapsed_s = max(1.0, time.monotonic() - self._restore_started_at_s)
        return self.fetch_cost_bytes * _CATCH_UP_HORIZON_S / elapsed_s > self._restore_bytes

    def _get_disk_wait_fraction(self) -> float:
        return self._disk_wait_fraction * math.exp((self._disk_wait_time_s - time.monotonic()) / _DISK_WAIT_HORIZON_S)

    def _notify_completion(self, _future: object) -> None:
        self._completed.set()
        if not self._closed.is_set():
            self._wake()
