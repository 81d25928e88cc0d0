"""One real worker, whose coordinator, network and agent are function calls."""

import copy
import math
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future
from dataclasses import replace
from pathlib import Path
from queue import SimpleQueue
from typing import Any, NoReturn

from streamscale.api.connectors import Source
from streamscale.api.job import Job
from streamscale.checkpoint.reader import read_output
from streamscale.engine.exchange.shared_reads import SharedSegmentReader
from streamscale.engine.operators.sink import SinkOperator
from streamscale.engine.state.disk_quota import DiskQuota
from streamscale.engine.worker.attempt import Attempt
from streamscale.engine.worker.cycle_collection import resume_cycle_collection
from streamscale.engine.worker.environment import WorkerEnvironment
from streamscale.engine.worker.memory import MemoryBudget
from streamscale.engine.worker.slot_budget import SlotBudget
from streamscale.engine.worker.work_timer import WorkTimer
from streamscale.graph.assignment import Assignment, Slot
from streamscale.protocol.worker import Commit, Deploy, EpochDone, EpochWatermark, Failed, StartEpoch, WorkerEvent
from streamscale.records.batch import Batch
from streamscale.records.encoding import decode_batch
from streamscale.storage.directory import DirectoryStore
from streamscale.testing.memory_source import PARTITION, MemorySource

_SLOT, _ATTEMPT, _GENERATION = Slot("test", 0), 1, 1
_UNLIMITED = 1 << 40
_MEMORY_BYTES = 2 << 30
_POLL_INTERVAL_S = 0.05


class _UnlimitedBudget(SlotBudget):
    def __init__(self) -> None:
        pass

    def charge_busy_time(self, busy_s: float, now_s: float) -> float:
        return 0.0


class LocalWorker:
    """It runs a copy of job whose sources are in memory, and whose sinks have no connectors."""

    def __init__(self, job: Job, directory: Path) -> None:
        self.graph, self.sources = job.build_topology(), dict[str, MemorySource]()
        self._events, self._wakeup, self._epoch = SimpleQueue[WorkerEvent](), threading.Event(), 0
        self._store = DirectoryStore(directory / "store").create_directories()
        opened_links = Future[None]()
        opened_links.set_result(None)
        no_peers: Any = None
        self._environment = WorkerEnvironment(
            job=self._copy_job(job),
            graph=self.graph,
            slot=_SLOT,
            object_store=self._store,
            segment_reader=SharedSegmentReader(self._store, no_peers, no_peers),
            state_directory=directory / "state",
            disk_quota=DiskQuota(directory / "state", _UNLIMITED),
            memory_budget=MemoryBudget(_MEMORY_BYTES),
            emit=self._emit_event,
            send=_refuse_peer_request,
            open_links=lambda addresses, duration_s: opened_links,
            close_idle_links=lambda committed: None,
            wake=self._wakeup.set,
            read_borrowed_values=_refuse_peer_request,
            connect_lenders=lambda _: None,
        )
        groups, owners = self.graph.groups, bytes(2 * self.graph.key_group_count)
        assignment = Assignment(_GENERATION, dict.fromkeys(groups, (_SLOT,)), dict.fromkeys(groups, owners))
        partitions = {name: [PARTITION] for name in self.sources}
        deploy = Deploy(_ATTEMPT, assignment, [(_SLOT, "test")], 0, partitions, {}, [], [], {}, lazy_restore=False)
        timer = WorkTimer(self._environment, _UnlimitedBudget())
        self._attempt = Attempt(self._environment, deploy, timer, report_progress=lambda: None)

    def run_epoch(
        self, watermark: EpochWatermark, processing_time_ms: int
    ) -> tuple[EpochDone, Sequence[tuple[str, Batch]]]:
        """Run and commit a checkpoint. Return its report, and the output of each sink."""
        self._epoch += 1
        command = StartEpoch(_ATTEMPT, self._epoch, _GENERATION, True, coordinator_time_ms=processing_time_ms)
        command.watermarks = dict.fromkeys(self.graph.operators_by_name, watermark)
        command.record_limits = dict.fromkeys(self.sources, _UNLIMITED)
        self._attempt.start_epoch(command)
        try:
            done = self._run_tasks()
        finally:
            resume_cycle_collection()
        self._attempt.apply_commit(Commit(_ATTEMPT, self._epoch, _GENERATION, self._epoch))
        parts = [*done.pending_outputs, *((each.info, read_output(self._store, each)) for each in done.outputs)]
        return done, [(info.sink, decode_batch(content)) for info, content in parts]

    def get_running_operator(self) -> str:
        return self._environment.marker.operator

    def close(self) -> None:
        self._attempt.close()
        self._environment.close_stores()

    def _copy_job(self, job: Job) -> Job:
        """An operator holds its store, so each run needs its own."""
        copied = Job(job.name, job.key_group_count)
        for vertex in job.vertices:
            name, implementation = vertex.spec.name, copy.copy(vertex.implementation)
            if isinstance(implementation, Source):
                implementation = self.sources[name] = MemorySource(name, implementation)
            elif isinstance(implementation, SinkOperator):
                implementation.connector = None
            copied.vertices.append(replace(vertex, implementation=implementation))
        return copied

    def _emit_event(self, event: WorkerEvent) -> None:
        self._events.put(event)
        self._wakeup.set()

    def _run_tasks(self) -> EpochDone:
        while True:
            self._wakeup.clear()
            while not self._events.empty():
                if isinstance(event := self._events.get(), EpochDone):
                    return event
                if isinstance(event, Failed):
                    raise OSError(event.reason)
            if stall_reason := self._attempt.get_stall_reason():
                raise OSError(stall_reason)
            if (due_s := self._attempt.run_next_task()) > 0:
                self._wakeup.wait(_POLL_INTERVAL_S if due_s == math.inf else due_s - time.monotonic())


def _refuse_peer_request(*_arguments: object) -> NoReturn:
    raise AssertionError("a job's only worker has no peers")
