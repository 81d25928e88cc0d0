"""Creates worker processes: their directories, programs and configuration."""

import asyncio
import secrets
import shutil
import time
from collections.abc import Callable
from contextlib import AsyncExitStack
from functools import lru_cache
from pathlib import Path

from streamscale.cluster.agent.forking import ForkClient
from streamscale.cluster.agent.packages import NodePackages
from streamscale.cluster.agent.worker_process import WorkerExit, WorkerProcess
from streamscale.cluster.config import AgentConfig
from streamscale.cluster.memory_files import create_memory_file
from streamscale.cluster.records import ProgramRef, build_node_capacity, decode_record
from streamscale.engine.worker.config import WorkerConfig
from streamscale.engine.worker.slot_budget import SlotBudget
from streamscale.graph.assignment import Slot
from streamscale.graph.outline import GraphOutline
from streamscale.protocol.worker import JobProgram, WorkerEvent
from streamscale.storage.base import ObjectStore
from streamscale.transport.credentials import Credentials
from streamscale.transport.tokens import derive_worker_token

MIN_FREE_DISK_BYTES = 16 << 20


class WorkerLauncher:
    def __init__(
        self,
        config: AgentConfig,
        credentials: Credentials,
        store: ObjectStore,
        fork_client: ForkClient,
        directory: Path,
        packages: NodePackages,
    ) -> None:
        self._config = config
        self._credentials = credentials
        self._store_url = store.url
        self._fork_client = fork_client
        # In memory, because a write to a disk file can wait for the file system's journal.
        self._budget_path = create_memory_file(b"slot-budget")
        self._budget = SlotBudget(self._budget_path, config.size.slot_count)
        self._directory = directory
        self._packages = packages
        self._load_program = lru_cache(maxsize=32)(lambda path: decode_record(store.get(path), JobProgram))

    def is_disk_full(self) -> bool:
        """A disk that cannot be examined counts as full."""
        try:
            return shutil.disk_usage(self._directory).free < MIN_FREE_DISK_BYTES
        except OSError:
            return True

    def is_budget_exhausted(self) -> bool:
        return self._budget.is_exhausted(time.monotonic())

    def create_process(self, job: str, on_event: Callable[[WorkerEvent], None]) -> WorkerProcess:
        # A replacement must not share a directory with its predecessor, which may still be exiting.
        return WorkerProcess(self._directory / f"{job}.{secrets.token_hex(6)}", on_event)

    async def run_process(
        self, process: WorkerProcess, job: str, slot_index: int, program: ProgramRef, outline: GraphOutline | None
    ) -> WorkerExit:
        async def build_config() -> WorkerConfig:
            loaded_program = await asyncio.to_thread(self._load_program, program.path)
            return WorkerConfig(
                job_name=job,
                slot=Slot(self._config.node_id, slot_index),
                program=loaded_program,
                store_url=self._store_url,
                credentials=Credentials(derive_worker_token(self._credentials.token, job), self._credentials.tls),
                bind_host=self._config.access.bind_host,
                advertise_host=self._config.access.advertise_host,
                state_directory=str(process.state_directory),
                node_directory=str(self._directory),
                node_disk_bytes=build_node_capacity(self._config.size).disk_bytes,
                budget_path=self._budget_path,
                node_slot_count=self._config.size.slot_count,
                slot_memory_bytes=(self._config.size.memory_mb << 20) // self._config.size.slot_count,
                ports=self._config.worker_ports,
                outline=outline,
                package_directory=await resources.enter_async_context(self._packages.use_packages(loaded_program)),
            )

        async with AsyncExitStack() as resources:
            return await process.run(self._fork_client, build_config())
