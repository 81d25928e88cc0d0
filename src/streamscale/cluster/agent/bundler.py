"""Stores the small checkpoint writes of all workers on the node in shared bundles. See journal/node-bundles.md."""

import asyncio
import math
from collections.abc import Callable
from itertools import chain
from typing import NamedTuple

from streamscale.checkpoint.bundle import BundleKind, BundlePart, generate_bundle_path, write_bundle
from streamscale.checkpoint.references import ObjectRange, OutputRef, SegmentRef
from streamscale.cluster.node_protocol import RelayedEvent
from streamscale.protocol.worker import EpochDone, Stalled
from streamscale.storage.base import ObjectStore, StoreError

MAX_DELAY_S = 0.25
# A tick of a node with this many jobs takes longer, and its last job commits no later if the others wait for it.
_MIN_FLEET_JOB_COUNT = 16
# There, a scheduled checkpoint waits until this long after its start. See journal/fleet-store-requests.md.
_MAX_TICK_DURATION_S = 0.8
# One that misses its tick's bundle waits for the next tick's, if that is this soon after it left the EpochQueue.
_TICK_INTERVAL_S, _MAX_QUEUED_EPOCH_AGE_S = 1.0, 1.2
# Checkpoints that start within this time of each other belong to the same tick, and share a bundle.
_TICK_WIDTH_S = 0.2
_RELAY_TIME_S = 0.02  # of one command to all workers of a job
_MAX_BUNDLE_BYTES = 16 << 20
_RETRY_DELAY_S = 0.25
# So much output of one tick is stored in the manifest instead. In a fleet, so much for each job of the node.
MAX_INLINE_OUTPUT_BYTES = 4 << 10


class _Upload(NamedTuple):
    job: str
    slot_index: int
    event: EpochDone


class Bundler:
    """Delays a write only while another worker's checkpoint of the same tick is unfinished, and for about a second."""

    def __init__(
        self,
        store: ObjectStore,
        tasks: asyncio.TaskGroup,
        send_event: Callable[[RelayedEvent], None],
        is_running: Callable[[str, int], bool],
    ) -> None:
        """is_running(job, attempt) returns False once that attempt's writes can be dropped."""
        self._store = store
        self._tasks = tasks
        self._send_event = send_event
        self._is_running = is_running
        self._loop = asyncio.get_running_loop()
        # (job, slot index, epoch) -> the start time of each unfinished checkpoint.
        self._start_times_s: dict[tuple[str, int, int], float] = {}
        # By job: the start times of its last two checkpoints.
        self._recent_starts_s: dict[str, tuple[float, float]] = {}
        self._queued: list[_Upload] = []
        self._queued_epochs: dict[str, int] = {}  # by job: the oldest in _queued
        self._queued_bytes = 0
        self._queued_tick_s, self._flush_due_s = 0.0, math.inf
        self._flushed_at_s = -math.inf
        self._has_urgent_write = False  # in _queued
        self._latest_write: asyncio.Task[None] | None = None
        self._timer: asyncio.TimerHandle | None = None

    def expect_checkpoint(self, job: str, slot_index: int, epoch: int) -> None:
        now_s = self._start_times_s[job, slot_index, epoch] = self._loop.time()
        _, latest_s = self._recent_starts_s.get(job, (0.0, 0.0))
        if now_s - latest_s > _TICK_WIDTH_S:
            self._recent_starts_s[job] = (latest_s, now_s)

    def cancel_checkpoints(self, job: str, slot_index: int) -> None:
        """Stop waiting for a worker that has exited or rolled back."""
        self._recent_starts_s.pop(job, None)
        self._start_times_s = {key: value for key, value in self._start_times_s.items() if key[:2] != (job, slot_index)}
        self._flush_if_complete()

    def add_event(self, job: str, slot_index: int, event: EpochDone, deadline_s: float = math.inf) -> None:
        """Send event once its pending writes, if any, are stored. They wait for their tick only until deadline_s."""
        start_s = self._start_times_s.pop((job, slot_index, event.epoch), self._loop.time())
        if event.pending_segments or event.pending_outputs:
            if can_wait := self._can_wait_for_tick(job, start_s):
                start_s = self._find_open_tick_s(start_s, event.start_delay_s)
            if not self._queued:
                self._queued_tick_s = start_s
            self._has_urgent_write |= not can_wait
            due_s = min(start_s + _MAX_TICK_DURATION_S, max(deadline_s, self._loop.time() + MAX_DELAY_S))
            self._limit_delay(due_s if can_wait and due_s > self._loop.time() else self._loop.time() + MAX_DELAY_S)
            # A deep job has several checkpoints in flight, and the oldest one commits next.
            self._queued_tick_s = min(self._queued_tick_s, start_s)
            self._queued.append(_Upload(job, slot_index, event))
            self._queued_epochs[job] = min(event.epoch, self._queued_epochs.get(job, event.epoch))
            self._queued_bytes += sum(len(data) for _, data in [*event.pending_segments, *event.pending_outputs])
        else:
            self._send_event(RelayedEvent(job, slot_index, event))
        self._flush_if_complete()

    def _can_wait_for_tick(self, job: str, start_s: float) -> bool:
        """The checkpoints of a recovery, a switch or a backlog follow each other more closely than scheduled ones."""
        previous_s, latest_s = self._recent_starts_s.get(job, (0.0, 0.0))
        is_scheduled = 0 <= start_s - latest_s < _RELAY_TIME_S and 0 < previous_s <= latest_s - _MAX_TICK_DURATION_S
        return is_scheduled and len(self._recent_starts_s) >= _MIN_FLEET_JOB_COUNT

    def _find_open_tick_s(self, start_s: float, start_delay_s: float) -> float:
        """Return the start of the first tick whose bundle is still to come, or start_s if that is too late."""
        missed_count = math.ceil((self._loop.time() - start_s - _MAX_TICK_DURATION_S) / _TICK_INTERVAL_S)
        tick_s = start_s + missed_count * _TICK_INTERVAL_S
        is_soon = tick_s + _MAX_TICK_DURATION_S <= start_s + start_delay_s + _MAX_QUEUED_EPOCH_AGE_S
        return tick_s if is_soon else start_s

    def _limit_delay(self, due_s: float) -> None:
        if due_s < self._flush_due_s:
            if self._timer:
                self._timer.cancel()
            self._timer, self._flush_due_s = self._loop.call_at(due_s, self._flush_queue), due_s

    def _flush_if_complete(self) -> None:
        if self._queued_bytes >= _MAX_BUNDLE_BYTES:
            self._flush_queue()
        elif self._queued and self._is_tick_complete():
            # Overloaded coordinators start their checkpoints at any time, so that each would be a tick of its own.
            if self._has_urgent_write or self._loop.time() >= self._flushed_at_s + MAX_DELAY_S:
                self._flush_queue()
            else:
                self._limit_delay(self._flushed_at_s + MAX_DELAY_S)

    def _is_tick_complete(self) -> bool:
        # A recovery or a switch starts several checkpoints within one tick. The first must not wait for the others.
        queued_epochs = self._queued_epochs
        started_s = (
            start_s
            for (job, _, epoch), start_s in self._start_times_s.items()
            if epoch <= queued_epochs.get(job, epoch)
        )
        # A small job can finish before another job's coordinator has started its checkpoint of the same tick.
        expected_s = (
            2 * latest_s - previous_s
            for job, (previous_s, latest_s) in self._recent_starts_s.items()
            if job not in queued_epochs
        )
        return all(abs(time_s - self._queued_tick_s) > _TICK_WIDTH_S for time_s in chain(started_s, expected_s))

    def _flush_queue(self) -> None:
        if self._timer:
            self._timer.cancel()
        if self._store.is_throttling() and self._latest_write and not self._latest_write.done():
            # Later checkpoints join the queue, so the store gets fewer and larger writes.
            self._timer = self._loop.call_later(MAX_DELAY_S, self._flush_queue)
            return
        self._latest_write = self._tasks.create_task(self._store_uploads(self._queued))
        self._queued, self._queued_epochs, self._queued_bytes, self._flush_due_s = [], {}, 0, math.inf
        self._flushed_at_s, self._has_urgent_write = self._loop.time(), False

    async def _store_uploads(self, uploads: list[_Upload]) -> None:
        states, outputs = _list_parts(uploads, is_output=False), _list_parts(uploads, is_output=True)
        job_count = len(self._recent_starts_s)
        max_inline_bytes = MAX_INLINE_OUTPUT_BYTES * (job_count if job_count >= _MIN_FLEET_JOB_COUNT else 1)
        inlines_output = sum(len(part.data) for part in outputs) <= max_inline_bytes
        # State never shares a bundle with output, so that the loss of an output bundle cannot stop a job.
        bundles: dict[BundleKind, list[BundlePart]] = {"state": states, "output": [] if inlines_output else outputs}
        start_s = self._loop.time()
        results = await asyncio.gather(*(self._write_with_retries(*bundle, uploads) for bundle in bundles.items()))
        if None in results:
            return
        locations = (location for result in results for location in result or ())
        for _, _, event in uploads:
            event.segments += [SegmentRef(info, next(locations)) for info, _ in event.pending_segments]
        for job, slot_index, event in uploads:
            for info, data in event.pending_outputs:
                event.outputs.append(OutputRef(info, data if inlines_output else next(locations)))
            event.pending_segments, event.pending_outputs = [], []
            event.upload_s = max(event.upload_s, self._loop.time() - start_s)
            self._send_event(RelayedEvent(job, slot_index, event))

    async def _write_with_retries(
        self, kind: BundleKind, parts: list[BundlePart], uploads: list[_Upload]
    ) -> list[ObjectRange] | None:
        """Return the locations of parts, or None if every attempt that waited for them has ended."""
        if not parts:
            return []
        is_stalled, path = False, generate_bundle_path(kind)
        while any(self._is_running(job, event.attempt) for job, _, event in uploads):
            try:
                locations = await asyncio.to_thread(write_bundle, self._store, kind, parts, path)
            except StoreError as error:
                is_stalled = True
                self._report_stall(uploads, str(error))
                await asyncio.sleep(_RETRY_DELAY_S)
            else:
                if is_stalled:
                    self._report_stall(uploads, "")
                return locations
        return None

    def _report_stall(self, uploads: list[_Upload], reason: str) -> None:
        for job, slot_index, event in uploads:
            self._send_event(RelayedEvent(job, slot_index, Stalled(event.attempt, reason)))


def _list_parts(uploads: list[_Upload], is_output: bool) -> list[BundlePart]:
    return [
        BundlePart(job, event.attempt, event.epoch, data, is_output)
        for job, _, event in uploads
        for _, data in (event.pending_outputs if is_output else event.pending_segments)
    ]
