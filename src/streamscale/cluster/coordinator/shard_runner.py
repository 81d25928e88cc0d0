"""The I/O of one shard: takes over its log, writes group commits, folds old entries and applies retention."""

import asyncio
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

import structlog

from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.log import FencedError, ManifestLog
from streamscale.checkpoint.retention import Expiry, OutputRetention
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.cluster.coordinator.core import CoordinatorCore
from streamscale.cluster.coordinator.job_records import JobRecords
from streamscale.storage.base import ObjectStore, StoreError
from streamscale.storage.hedging import UploadHedger

# After an entry, commits gather for this long for each job of the shard, up to the maximum.
_GATHER_TIME_PER_JOB_S = 0.002
MAX_GATHER_TIME_S = 0.1
_RETRY_DELAY_S = 0.2
_MAINTENANCE_INTERVAL_S = 2.0

Result = TypeVar("Result")

logger = structlog.get_logger()


@dataclass
class ShardEnvironment:
    coordinator_id: str
    core: CoordinatorCore
    store: ObjectStore
    records: JobRecords
    get_time_s: Callable[[], float]
    on_event: Callable[[], None]
    hedger: UploadHedger = field(default_factory=UploadHedger)
    read_executor: ThreadPoolExecutor = field(default_factory=lambda: ThreadPoolExecutor(32, "manifest-read"))


class ShardRunner:
    def __init__(self, environment: ShardEnvironment, shard: str) -> None:
        self.has_commits = asyncio.Event()
        self._environment = environment
        self._core = environment.core
        self._shard = shard
        self._objects = ShardObjects(environment.store, shard, environment.read_executor)
        # One thread commits and one does maintenance, so neither waits for the other or for another shard.
        self._executor = ThreadPoolExecutor(2, f"shard-{shard}")

    async def run(self) -> None:
        """Coordinate the shard until another coordinator fences this one."""
        environment = self._environment
        try:
            writer_id = f"{environment.coordinator_id}-{uuid.uuid4().hex}"
            log = await self._retry_request(partial(ManifestLog.take_over, self._objects, writer_id))
            for name in self._core.find_stale_records(log.state):
                await environment.records.refresh_record(name)
            logger.info("took over a shard", shard=self._shard, sequence=log.state.sequence)
            self._core.add_shard(self._shard, log.state, environment.get_time_s())
            environment.on_event()
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._maintain_log(log))
                await self._write_commits(log)
        except* FencedError as errors:
            logger.warning("fenced", shard=self._shard, reason=str(errors.exceptions[0]))
        finally:
            self._executor.shutdown(wait=False)

    async def _write_commits(self, log: ManifestLog) -> None:
        while True:
            self.has_commits.clear()
            commits = self._core.instructions.commits.pop(self._shard, None)
            if not commits:
                await self.has_commits.wait()
                continue
            started_s = time.monotonic()
            entry = log.create_entry(commits)
            await self._retry_request(partial(self._environment.hedger.run_upload, partial(log.write_entry, entry), 0))
            log.apply_entry(entry)
            self._core.handle_entry(entry)
            self._environment.on_event()
            gather_s = min(MAX_GATHER_TIME_S, _GATHER_TIME_PER_JOB_S * len(self._core.job_names[self._shard]))
            await asyncio.sleep(started_s + gather_s - time.monotonic())

    async def _maintain_log(self, log: ManifestLog) -> None:
        retention = OutputRetention(self._objects)
        loop = asyncio.get_running_loop()
        while True:
            await asyncio.sleep(_MAINTENANCE_INTERVAL_S)
            try:
                if log.has_folds():
                    await loop.run_in_executor(self._executor, log.write_folds)
                if expiries := self._get_expiries(log):
                    await loop.run_in_executor(self._executor, retention.expire_output, expiries)
            except (StoreError, StoredFormatError) as error:
                logger.warning("log maintenance failed", shard=self._shard, error=str(error))

    def _get_expiries(self, log: ManifestLog) -> dict[str, Expiry]:
        now_s = self._environment.get_time_s()
        expiries = {}
        for name in self._core.job_names[self._shard]:
            if (retention_s := self._core.records[name][0].retention_s) is not None:
                job = log.state.jobs[name]
                published_epoch = job.unpublished[0].info.epoch - 1 if job.unpublished else job.epoch
                expiries[name] = Expiry(now_s - retention_s, published_epoch)
        return expiries

    async def _retry_request(self, request: Callable[[], Result]) -> Result:
        """Repeat request until the store answers. Meanwhile the shard's jobs are stalled with the store's error."""
        while True:
            try:
                result = await asyncio.get_running_loop().run_in_executor(self._executor, request)
            except (StoreError, StoredFormatError) as error:
                if self._shard not in self._core.store_errors:
                    logger.error("cannot access the manifest log", shard=self._shard, error=str(error))
                self._core.store_errors[self._shard] = f"cannot access the manifest log: {error}"
                await asyncio.sleep(_RETRY_DELAY_S)
            else:
                self._core.store_errors.pop(self._shard, None)
                return result
