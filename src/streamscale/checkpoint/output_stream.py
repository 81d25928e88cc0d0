"""Streams one sink's committed output. A thread follows the log, and others read the output parts ahead."""

import queue
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

from streamscale.backoff import compute_backoff_s
from streamscale.checkpoint.reader import CommitReader, OutputExpiredError, OutputGapError, read_output
from streamscale.checkpoint.references import ObjectRange, OutputRef
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.storage.base import CorruptObjectError, ObjectNotFoundError, StoreUnavailableError

POLL_INTERVAL_S = 0.1
RETRY_INTERVAL_S = 2.0
_TAKEOVER_TIMEOUT_S = 10.0
_HEAD_CHECK_INTERVAL_S = 10.0
_READ_AHEAD_COUNT = 64
_READ_AHEAD_BYTES = 64 << 20


class EncodedPart(NamedTuple):
    epoch: int
    content: bytes


class OutputStart(NamedTuple):
    """Precedes the parts if output had expired before the stream started."""

    expired_epoch: int


class _QueuedPart(NamedTuple):
    output: OutputRef
    download: Future[bytes] | None
    size_bytes: int


class OutputStream:
    """Iterating yields parts in commit order, and in their place the errors after which the stream continues.

    Those are each OutputGapError and, with follow, each StoreUnavailableError. Other errors are raised.
    """

    def __init__(self, reader: CommitReader, sink: str, follow: bool) -> None:
        self._reader = reader
        self._store = reader.store
        self._sink = sink
        self._follow = follow
        self._executor = ThreadPoolExecutor(_READ_AHEAD_COUNT, "output-read")
        self._queue: queue.SimpleQueue[_QueuedPart | OutputStart | Exception | None] = queue.SimpleQueue()
        self._queue_changed = threading.Condition()
        self._queued_bytes = 0
        self._is_closed = False
        self._expired_epoch = 0

    def __iter__(self) -> Iterator[EncodedPart | OutputStart | Exception]:
        threading.Thread(target=self._run_producer, name="log-read", daemon=True).start()
        try:
            while (item := self._queue.get()) is not None:
                if isinstance(item, _QueuedPart):
                    yield from self._load_part(item)
                elif isinstance(item, OutputStart) or self._is_recoverable(item):
                    yield item
                else:
                    raise item
                with self._queue_changed:
                    self._queued_bytes -= item.size_bytes if isinstance(item, _QueuedPart) else 0
                    self._queue_changed.notify()
        finally:
            with self._queue_changed:
                self._is_closed = True
                self._queue_changed.notify()
            self._executor.shutdown(wait=False, cancel_futures=True)

    def _is_recoverable(self, error: Exception) -> bool:
        return isinstance(error, OutputGapError) or (self._follow and isinstance(error, StoreUnavailableError))

    def _run_producer(self) -> None:
        takeover_wait_s, mark, failure_count = 0.0, None, 0
        next_head_check_s = time.monotonic()
        while not self._is_closed:
            next_poll_s = time.monotonic() + POLL_INTERVAL_S
            try:
                if mark is None and (mark := self._reader.skip_expired_output()).epoch:
                    self._queue.put(OutputStart(mark.epoch))
                for commit in self._reader.read_commits():
                    for output in commit.checkpoint.outputs if commit.checkpoint else ():
                        if output.info.sink == self._sink:
                            self._queue_part(output)
                if time.monotonic() >= next_head_check_s:
                    self._reader.verify_log_end()
                    next_head_check_s = time.monotonic() + _HEAD_CHECK_INTERVAL_S
            except Exception as error:
                self._queue.put(error)
                if not self._is_recoverable(error):
                    return
                failure_count = failure_count + 1 if isinstance(error, StoreUnavailableError) else 0
                time.sleep(compute_backoff_s(failure_count, POLL_INTERVAL_S, RETRY_INTERVAL_S))
                continue
            failure_count = 0
            if not self._follow:
                if not self._reader.awaits_takeover:
                    break
                takeover_wait_s += POLL_INTERVAL_S
                if takeover_wait_s > _TAKEOVER_TIMEOUT_S:
                    self._queue.put(OutputGapError("the latest commits wait for a coordinator to finish its takeover"))
                    break
            time.sleep(max(0.0, next_poll_s - time.monotonic()))
        self._queue.put(None)

    def _queue_part(self, output: OutputRef) -> None:
        download, size_bytes = None, 0
        if isinstance(output.content, ObjectRange) and self._store.read_thread_count > 1:
            download, size_bytes = self._executor.submit(read_output, self._store, output), output.content.length
        with self._queue_changed:
            self._queued_bytes += size_bytes
            self._queue.put(_QueuedPart(output, download, size_bytes))
            self._queue_changed.wait_for(lambda: self._is_closed or not self._is_queue_full())
        if self._is_closed:
            raise BrokenPipeError("the output stream was closed")

    def _is_queue_full(self) -> bool:
        return self._queue.qsize() >= _READ_AHEAD_COUNT or self._queued_bytes >= _READ_AHEAD_BYTES

    def _load_part(self, part: _QueuedPart) -> Iterator[EncodedPart | Exception]:
        download, info, failure_count = part.download, part.output.info, 0
        while info.epoch > self._expired_epoch:
            try:
                yield self._read_part(part.output, download)
                return
            except StoreUnavailableError as error:
                if not self._follow:
                    raise
                if download is None:  # A download that ran ahead may have failed in an outage that has ended.
                    yield error
                    failure_count += 1
                    time.sleep(compute_backoff_s(failure_count, POLL_INTERVAL_S, RETRY_INTERVAL_S))
                download = None

    def _read_part(self, output: OutputRef, download: Future[bytes] | None) -> EncodedPart | OutputGapError:
        info = output.info
        try:
            return EncodedPart(info.epoch, download.result() if download else read_output(self._store, output))
        except (ObjectNotFoundError, CorruptObjectError, StoredFormatError) as error:
            self._expired_epoch = self._reader.load_expiry_mark().epoch
            if info.epoch <= self._expired_epoch:
                return OutputExpiredError(self._expired_epoch)
            return OutputGapError(f"{info.record_count} records of epoch {info.epoch} are lost: {error}")
