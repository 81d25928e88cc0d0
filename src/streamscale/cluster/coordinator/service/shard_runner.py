"""The I/O of one shard: takes over its log, writes group commits, folds old entries and corrects job records."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

import structlog

from streamscale.checkpoint.chain import LogDamagedError
from streamscale.checkpoint.expiry_clock import ExpiryClock, ExpiryClockState
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.log import FencedError, ManifestLog
from streamscale.checkpoint.log_head import write_head
from streamscale.checkpoint.manifest import LogPosition, Manifest
from streamscale.checkpoint.repair import REPAIR_HINT
from streamscale.checkpoint.shard_state import SAVEPOINT_RETENTION_S
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.cluster.coordinator.core import CoordinatorCore
from streamscale.cluster.coordinator.entry_builder import EntryBuilder
from streamscale.cluster.coordinator.epochs.long_epochs import MAX_PERIOD_S
from streamscale.cluster.coordinator.service.job_records import JobRecords
from streamscale.cluster.coordinator.service.standby import Standby, needs_standby
from streamscale.cluster.records import JobRecord
from streamscale.storage.base import ObjectStore, StoreError
from streamscale.storage.hedging import RequestHedger

# Entries start at least this far apart for each job of the shard, up to the maximum.
_GATHER_TIME_PER_JOB_S = 0.002
MAX_GATHER_TIME_S = 0.1
# Superseded state is freed by a fold. A slow log reaches one after this time, by writing empty entries.
MAX_FOLD_DELAY_S = 600.0
_PADDING_INTERVAL_S = 0.02
MAX_CONCURRENT_ENTRY_COUNT = 8
_DELAY_CHECK_INTERVAL_S = 0.04
# The head of a shard with many jobs is written only as often as its small jobs commit.
_MIN_HEAD_INTERVAL_S, _HEAD_INTERVAL_PER_JOB_S = 0.5, MAX_PERIOD_S / 250
_TERM_CHECK_INTERVAL_S = 1.0
_RETRY_DELAY_S = 0.2
_SLOW_RETRY_DELAY_S = 2.0

Result = TypeVar("Result")
_Write = tuple[Manifest, asyncio.Task[None]]

logger = structlog.get_logger()


@dataclass
class ShardEnvironment:
    coordinator_id: str
    core: CoordinatorCore
    store: ObjectStore
    records: JobRecords
    get_time_s: Callable[[], float]
    on_event: Callable[[], None]
    hedger: RequestHedger = field(default_factory=RequestHedger)
    verify_store: Callable[[], None] | None = None  # must succeed before a term is claimed

    def __post_init__(self) -> None:
        self.standby = Standby(self.store)
        # The clock at the start is unconfirmed. A later step counts once the savepoints from before it have expired.
        self.get_expiry_time_s = ExpiryClock(ExpiryClockState(), SAVEPOINT_RETENTION_S).get_time_s


class ShardRunner:
    def __init__(self, environment: ShardEnvironment, shard: str) -> None:
        self.has_commits = asyncio.Event()
        self.needs_standby = False
        self._environment = environment
        self._core = environment.core
        self._shard = shard
        self._objects = ShardObjects(environment.store, shard)
        # Folds, heads and term checks each have a thread, so that no request waits for another kind or another shard.
        self._executor = ThreadPoolExecutor(MAX_CONCURRENT_ENTRY_COUNT + 3, f"shard-{shard}")
        self._writes: asyncio.Queue[_Write] = asyncio.Queue()
        self._write_slots = asyncio.Semaphore(MAX_CONCURRENT_ENTRY_COUNT)
        self._has_folds = asyncio.Event()
        self._has_new_head = asyncio.Event()
        self._has_outdated_records = asyncio.Event()
        self._padded_sequence = 0  # entries up to this one are written even if they are empty
        self._term_number: int | None = None

    def is_fenced(self) -> bool:
        """Return whether a later term than this runner's was claimed. It blocks on the store."""
        return self._term_number is not None and self._objects.is_superseded(self._term_number)

    def has_successor(self) -> bool:
        """Return whether a later term than this runner's may have entries. It blocks on the store."""
        if (number := self._term_number) is None:
            return True
        return any(key.term_number > number for key in self._objects.list_entries(LogPosition(0, number)))

    async def run(self) -> None:
        """Coordinate the shard until another coordinator fences this one."""
        try:
            log = await self._take_over()
            builder = self._start_jobs(log)
            async with asyncio.TaskGroup() as tasks:
                for name in self._find_stale_records(log) - self._core.records.keys():
                    self._environment.records.start_refresh(name, tasks)
                tasks.create_task(self._acknowledge_entries(log, builder))
                tasks.create_task(self._write_folds(log))
                tasks.create_task(self._write_heads(log))
                tasks.create_task(self._verify_idle_term(log))
                tasks.create_task(self._correct_records(builder))
                await self._start_entries(log, builder, tasks)
        except* FencedError as errors:
            logger.warning("fenced", shard=self._shard, reason=str(errors.exceptions[0]))
        finally:
            self._environment.records.filters.pop(self._shard, None)
            self._executor.shutdown(wait=False)

    async def _take_over(self) -> ManifestLog:
        if verify_store := self._environment.verify_store:
            await self._retry_request(verify_store)
        replica = await self._environment.standby.take_replica(self._shard)
        while True:
            try:
                log = await self._retry_request(partial(ManifestLog.claim_term, self._objects, replica=replica))
                break
            except StoredFormatError as error:
                if self._shard not in self._core.log_errors:
                    logger.error("cannot read the manifest log", shard=self._shard, error=str(error))
                hint = f"; {REPAIR_HINT}" if isinstance(error, LogDamagedError) else ""
                self._core.store_errors.pop(self._shard, None)
                self._core.log_errors[self._shard] = f"{error}{hint}"
                await asyncio.sleep(_SLOW_RETRY_DELAY_S)
        self._core.log_errors.pop(self._shard, None)
        await self._write_entry(log, first_entry := log.create_entry([]))
        log.apply_entry(first_entry)
        self._term_number = first_entry.term.number
        # A job without a record does not start, so the shard's other jobs need not wait for the metadata store.
        for name in self._find_stale_records(log).intersection(self._core.job_names.get(self._shard, ())):
            self._environment.records.discard_record(name)
        logger.info(
            "took over a shard",
            shard=self._shard,
            sequence=log.state.sequence,
            term_id=first_entry.term.term_id,
            coordinator=self._environment.coordinator_id,
        )
        return log

    def _find_stale_records(self, log: ManifestLog) -> set[str]:
        return {name for name in self._core.find_stale_records(log.state) if not log.state.jobs[name].is_deleted}

    def _start_jobs(self, log: ManifestLog) -> EntryBuilder:
        environment = self._environment
        builder = EntryBuilder(
            self._shard, log.state, self._core, environment.get_time_s, environment.get_expiry_time_s
        )
        admit_record = environment.records.filters[self._shard] = partial(self._admit_record, builder)
        for record in environment.records.list_records(self._shard):
            if not admit_record(record):
                self._core.remove_job(record.name)
        if deleted_sequence := max((job.deleted_sequence for job in log.state.jobs.values()), default=0):
            self._request_truncation(deleted_sequence)
        self._core.add_shard(self._shard, log.state, environment.get_time_s())
        environment.on_event()
        return builder

    def _admit_record(self, builder: EntryBuilder, record: JobRecord) -> bool:
        if is_admitted := builder.admit_record(record):
            self.has_commits.set()
        else:
            logger.warning("a job record is older than the one in the log, which replaces it", job=record.name)
            self._has_outdated_records.set()
        return is_admitted

    async def _start_entries(self, log: ManifestLog, builder: EntryBuilder, tasks: asyncio.TaskGroup) -> None:
        scheduled_fold_sequence = 0
        while True:
            await self._write_slots.acquire()
            while not builder.has_content and self._core.can_delay_entry(self._shard, self._environment.get_time_s()):
                await asyncio.sleep(_DELAY_CHECK_INTERVAL_S)
            self.has_commits.clear()
            commits, changes = builder.take_content()
            if not (commits or changes or log.last_sequence < self._padded_sequence):
                self._write_slots.release()
                await self.has_commits.wait()
                continue
            entry = log.create_entry(commits, changes)
            if any(change.definition.is_deleted for change in changes):
                self._request_truncation(entry.sequence)
            if commits and entry.sequence > scheduled_fold_sequence:
                scheduled_fold_sequence = self._objects.get_fold_sequence(entry.sequence)
                asyncio.get_running_loop().call_later(MAX_FOLD_DELAY_S, self._request_padding, scheduled_fold_sequence)
            self._writes.put_nowait((entry, tasks.create_task(self._write_entry(log, entry))))
            gather_s = min(MAX_GATHER_TIME_S, _GATHER_TIME_PER_JOB_S * len(self._core.job_names[self._shard]))
            await asyncio.sleep(gather_s if commits or changes else max(gather_s, _PADDING_INTERVAL_S))

    def _request_padding(self, last_sequence: int) -> None:
        self._padded_sequence = max(self._padded_sequence, last_sequence)
        self.has_commits.set()

    def _request_truncation(self, sequence: int) -> None:
        """A deleted job's output is freed once its entries are truncated, which takes two folds."""
        self._request_padding(self._objects.get_fold_sequence(sequence) + self._objects.snapshot_interval)

    async def _write_entry(self, log: ManifestLog, entry: Manifest) -> None:
        def write_entry() -> None:
            # The store hedges every request but a conditional write, whose repetition only its caller can recognize.
            self._environment.hedger.run_request(partial(log.store_entry, entry), 0)
            log.verify_term()

        await self._retry_request(write_entry)

    async def _acknowledge_entries(self, log: ManifestLog, builder: EntryBuilder) -> None:
        while True:
            entry, write = await self._writes.get()
            await write
            log.apply_entry(entry)
            self._has_new_head.set()
            builder.handle_entry(entry)
            self._core.handle_entry(entry)
            self._environment.on_event()
            self._write_slots.release()
            self.has_commits.set()  # A deletion may have waited for this entry.
            if log.has_folds():
                self._has_folds.set()
            if builder.outdated_names:
                self._has_outdated_records.set()

    async def _write_folds(self, log: ManifestLog) -> None:
        while True:
            self._has_folds.clear()
            self.needs_standby = needs_standby(log.state)
            try:
                await asyncio.get_running_loop().run_in_executor(self._executor, log.write_folds)
            except StoreError as error:
                logger.warning("cannot fold the manifest log", shard=self._shard, error=str(error))
                await asyncio.sleep(_SLOW_RETRY_DELAY_S)
            else:
                await self._has_folds.wait()

    async def _write_heads(self, log: ManifestLog) -> None:
        """No commit waits for these writes."""
        while await self._has_new_head.wait():
            self._has_new_head.clear()
            try:
                await asyncio.get_running_loop().run_in_executor(
                    self._executor, write_head, self._objects, log.state.position
                )
            except StoreError:
                self._has_new_head.set()
                await asyncio.sleep(_SLOW_RETRY_DELAY_S)
            job_count = len(self._core.job_names.get(self._shard, ()))
            await asyncio.sleep(min(max(_MIN_HEAD_INTERVAL_S, _HEAD_INTERVAL_PER_JOB_S * job_count), MAX_PERIOD_S))

    async def _verify_idle_term(self, log: ManifestLog) -> None:
        """Each entry verifies the term, but an idle job writes none, nor does one whose agents obey a successor."""
        while True:
            sequence = log.state.sequence
            await asyncio.sleep(_TERM_CHECK_INTERVAL_S)
            if log.state.sequence == sequence:
                with suppress(StoreError):
                    await asyncio.get_running_loop().run_in_executor(self._executor, log.verify_term)

    async def _correct_records(self, builder: EntryBuilder) -> None:
        while await self._has_outdated_records.wait():
            self._has_outdated_records.clear()
            while builder.outdated_names:
                await self._environment.records.update_record(builder.outdated_names.pop(), builder.correct_record)

    async def _retry_request(self, request: Callable[[], Result]) -> Result:
        """Repeat request until the store answers. Meanwhile the shard's jobs are stalled with the store's error."""
        while True:
            try:
                result = await asyncio.get_running_loop().run_in_executor(self._executor, request)
            except StoreError as error:
                if self._shard not in self._core.store_errors:
                    logger.error("cannot access the manifest log", shard=self._shard, error=str(error))
                self._core.store_errors[self._shard] = f"cannot access the manifest log: {error}"
                await asyncio.sleep(_RETRY_DELAY_S)
            else:
                self._core.store_errors.pop(self._shard, None)
                return result
