"""Writes a worker's checkpoints to the checkpoint store, off the compute thread."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait

from streamscale.checkpoint.bundle import BundleKind, BundlePart, generate_bundle_path, write_bundle
from streamscale.checkpoint.references import ObjectRange, OutputInfo, OutputRef, SegmentInfo, SegmentRef
from streamscale.protocol.worker import EpochDone, Failed, WorkerEvent
from streamscale.storage.base import ObjectStore, StoreUnavailableError

# Up to this many bytes of a checkpoint go to the agent, which stores those of all its workers in one object.
_MAX_BUNDLED_BYTES = 1 << 20
_MAX_CONCURRENT_UPLOADS = 3
_RETRY_DELAY_S = 0.5


class Uploader:
    """One attempt's uploads. An epoch is reported only when everything written for it is durable."""

    def __init__(
        self,
        job_name: str,
        store: ObjectStore,
        emit: Callable[[WorkerEvent], None],
        report_progress: Callable[[], None],
    ) -> None:
        self.stall_reason = ""
        self._job_name = job_name
        self._store = store
        self._emit = emit
        self._report_progress = report_progress
        self._executor = ThreadPoolExecutor(_MAX_CONCURRENT_UPLOADS + 1, "upload")
        self._is_cancelled = threading.Event()
        self._running: set[Future[None]] = set()
        self._uploads_by_epoch: dict[int, list[Future[None]]] = {}

    def add_segment(self, done: EpochDone, info: SegmentInfo, content: bytes | ObjectRange) -> None:
        if isinstance(content, ObjectRange):
            done.segments.append(SegmentRef(info, content))
        elif _fits_in_bundle(done, content):
            done.pending_segments.append((info, content))
        else:
            self._start_upload(
                done, "state", content, lambda location: done.segments.append(SegmentRef(info, location))
            )

    def add_output(self, done: EpochDone, info: OutputInfo, content: bytes) -> None:
        if _fits_in_bundle(done, content):
            done.pending_outputs.append((info, content))
        else:
            self._start_upload(done, "output", content, lambda location: done.outputs.append(OutputRef(info, location)))

    def upload_compaction(self, attempt: int, last_epoch: int, content: bytes) -> ObjectRange:
        """Store a segment that a checkpoint up to last_epoch may commit. Any thread may call it; no epoch waits."""
        return self._write_part("state", BundlePart(self._job_name, attempt, last_epoch, content))

    def finish_epoch(self, done: EpochDone) -> None:
        if uploads := self._uploads_by_epoch.pop(done.epoch, None):
            self._executor.submit(self._emit_after_uploads, done, uploads)
        else:
            self._emit(done)

    def cancel(self) -> None:
        self._is_cancelled.set()
        self._executor.shutdown(wait=False, cancel_futures=True)

    def _start_upload(
        self, done: EpochDone, kind: BundleKind, content: bytes, add_reference: Callable[[ObjectRange], None]
    ) -> None:
        # Waiting here bounds the memory of a large checkpoint.
        while len(self._running) >= _MAX_CONCURRENT_UPLOADS:
            self._running = wait(self._running, _RETRY_DELAY_S, FIRST_COMPLETED).not_done
            self._report_progress()
        part = BundlePart(self._job_name, done.attempt, done.epoch, content)

        def upload_part() -> None:
            start_s = time.monotonic()
            add_reference(self._write_part(kind, part))
            done.upload_s = max(done.upload_s, time.monotonic() - start_s)

        upload = self._executor.submit(upload_part)
        self._running.add(upload)
        self._uploads_by_epoch.setdefault(done.epoch, []).append(upload)

    def _write_part(self, kind: BundleKind, part: BundlePart) -> ObjectRange:
        path = generate_bundle_path(kind)
        while True:
            try:
                (location,) = write_bundle(self._store, kind, [part], path)
            except StoreUnavailableError as error:
                if self._is_cancelled.is_set():
                    raise
                self.stall_reason = str(error)
                time.sleep(_RETRY_DELAY_S)
            else:
                self.stall_reason = ""
                return location

    def _emit_after_uploads(self, done: EpochDone, uploads: list[Future[None]]) -> None:
        errors = [error for upload in uploads if (error := upload.exception())]
        self._emit(Failed(done.attempt, f"upload failed: {errors[0]!r}", is_persistent=True) if errors else done)


def _fits_in_bundle(done: EpochDone, content: bytes) -> bool:
    pending_bytes = sum(len(entry[1]) for entry in (*done.pending_segments, *done.pending_outputs))
    return pending_bytes + len(content) <= _MAX_BUNDLED_BYTES
