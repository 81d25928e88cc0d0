"""What outlives an attempt in a worker: the job's code, its local state and its I/O callbacks."""

from collections.abc import Callable, Collection, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from streamscale.api.job import Job
from streamscale.buffers import Buffer
from streamscale.checkpoint.output_readers import ReaderMarker
from streamscale.engine.exchange.messages import PeerMessage
from streamscale.engine.exchange.shared_reads import SharedSegmentReader
from streamscale.engine.operators.base import StatefulOperator
from streamscale.engine.operators.sink import SinkOperator
from streamscale.engine.publishing.publisher import Repetition
from streamscale.engine.state.disk_quota import DiskQuota
from streamscale.engine.state.layout import Rows
from streamscale.engine.state.lent_values import Lender
from streamscale.engine.state.preloading import PreloadingReader
from streamscale.engine.state.store import StateStore
from streamscale.engine.worker.memory import MemoryBudget
from streamscale.engine.worker.progress import OperatorMarker
from streamscale.engine.worker.setups import SetupRunner
from streamscale.graph.assignment import Slot
from streamscale.graph.spec import JobGraph
from streamscale.protocol.download_limit import DownloadLimit
from streamscale.protocol.worker import WorkerEvent
from streamscale.storage.base import ObjectStore


@dataclass
class WorkerEnvironment:
    """The callables are thread-safe and never block."""

    job: Job
    graph: JobGraph
    slot: Slot
    object_store: ObjectStore
    segment_reader: SharedSegmentReader
    state_directory: Path
    disk_quota: DiskQuota
    memory_budget: MemoryBudget
    emit: Callable[[WorkerEvent], None]
    send: Callable[[Sequence[tuple[str, PeerMessage]]], None]
    open_links: Callable[[Collection[str], float], Future[None]]
    close_idle_links: Callable[[tuple[int, int]], None]
    wake: Callable[[], None]
    read_borrowed_values: Callable[[int, str, int, str, Rows], Buffer]  # ValueClient.read_values, which does block
    connect_lenders: Callable[[Collection[str]], None]
    # By operator index.
    stores: dict[int, StateStore] = field(default_factory=dict)
    repetitions: dict[str, Repetition] = field(default_factory=dict)  # by sink

    def __post_init__(self) -> None:
        self.marker = OperatorMarker(self.state_directory)
        self.preloading_reader = PreloadingReader(self.segment_reader, self.memory_budget.epoch_bytes)
        self.setups = SetupRunner(self.job, self.wake)
        self._download_limit = DownloadLimit()
        for vertex in self.job.vertices:
            if isinstance(sink := vertex.implementation, SinkOperator):
                sink.has_reader = ReaderMarker(self.object_store, self.job.name, vertex.spec.name).is_current

    def open_store(self, operator_index: int) -> StateStore:
        """Return a stateful operator's store, which is created on first use."""
        vertex = self.job.vertices[operator_index]
        operator = vertex.implementation
        assert isinstance(operator, StatefulOperator)
        if operator_index not in self.stores:
            operator.store = self.stores[operator_index] = StateStore(
                vertex.spec.name,
                operator.schema,
                self.graph.key_group_count,
                self.state_directory,
                self.disk_quota,
                self.preloading_reader,
                self.wake,
            )
            operator.store.limit_downloads(self._download_limit)
        return operator.store

    def limit_downloads(self, limit: DownloadLimit) -> None:
        self._download_limit = limit
        for store in self.stores.values():
            store.limit_downloads(limit)

    def create_lender(self, attempt: int, address: str, operator_index: int) -> Lender:
        return Lender(address, partial(self.read_borrowed_values, attempt, address, operator_index))

    def read_lent_values(self, operator_index: int, field_name: str, rows: Rows) -> list[bytes]:
        """Any thread may call it."""
        return self.stores[operator_index].read_lent_values(field_name, rows)

    def close_stores(self) -> None:
        while self.stores:
            self.stores.popitem()[1].close()
