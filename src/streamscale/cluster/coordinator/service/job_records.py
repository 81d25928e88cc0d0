"""The coordinator's reads and writes of job records. An outage of the metadata store only delays them."""

import asyncio
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

import msgspec

from streamscale.checkpoint.manifest import RescaleRecord
from streamscale.cluster.coordinator.rescaling.requests import clear_request
from streamscale.cluster.metadata.base import Entry, MetadataStore, MetadataUnavailableError
from streamscale.cluster.metadata.mirror import PrefixMirror
from streamscale.cluster.records import JOB_PREFIX, JobRecord, decode_record, encode_record

_RETRY_DELAY_S = 0.2


class JobRecords:
    """on_record is called with each new record and its revision. A deleted or preempted job appears as cancelled."""

    def __init__(
        self,
        metadata: MetadataStore,
        on_record: Callable[[JobRecord, int], None],
        on_removal: Callable[[str], None] = lambda _name: None,
    ) -> None:
        self.mirror = PrefixMirror(metadata, JOB_PREFIX, self._handle_change)
        # For each shard that this coordinator runs: sees a record first, and returns whether it may take effect.
        self.filters: dict[str, Callable[[JobRecord], bool]] = {}
        self._metadata = metadata
        self._on_record = on_record
        self._on_removal = on_removal
        self._records: dict[str, tuple[JobRecord, int]] = {}
        self._withheld_counts = Counter[str]()  # by key: the calls of start_refresh that are in progress

    def list_records(self, shard: str) -> list[JobRecord]:
        return [record for record, _ in self._records.values() if record.shard == shard]

    def discard_record(self, name: str) -> None:
        """Forget the cached record of a job that has not started. Call start_refresh before the next await."""
        self._records.pop(name, None)
        self._on_removal(name)

    async def refresh_record(self, name: str) -> None:
        if entry := await self._read_entry(name):
            self._handle_entry(entry.key, entry)

    def start_refresh(self, name: str, tasks: asyncio.TaskGroup) -> None:
        """Run refresh_record in tasks. Until it ends, withhold the mirror's entries, which may be outdated."""
        key = JOB_PREFIX + name

        def resume_updates(_task: asyncio.Task[None]) -> None:
            self._withheld_counts[key] -= 1
            if entry := self.mirror.entries.get(key):
                self._handle_change(key, entry)

        self._withheld_counts[key] += 1
        tasks.create_task(self.refresh_record(name)).add_done_callback(resume_updates)

    async def clear_rescale(self, name: str, rescale: RescaleRecord) -> None:
        await self.update_record(name, lambda record: clear_request(record, rescale) or record)

    async def mark_finished(self, finished: JobRecord) -> None:
        """Stop the job, unless a user has changed its record since finished."""

        def stop_job(record: JobRecord) -> JobRecord:
            if (record.job_id, record.change_count) != (finished.job_id, finished.change_count) or record.is_finished:
                return record
            return msgspec.structs.replace(record, desired_state="cancelled", is_finished=True, manual_parallelism=None)

        await self.update_record(finished.name, stop_job)

    async def update_record(self, name: str, transform: Callable[[JobRecord], JobRecord | None]) -> None:
        """Apply an idempotent transform to the record, if it exists. A result of None deletes it."""
        while entry := await self._read_entry(name):
            record = decode_record(entry.value, JobRecord)
            if (updated := transform(record)) is record:
                return
            with suppress(MetadataUnavailableError):
                if updated is None:
                    is_written = await self._metadata.delete(entry.key, entry.revision)
                else:
                    value = encode_record(updated)
                    is_written = await self._metadata.compare_and_swap(entry.key, entry.revision, value) is not None
                if is_written:
                    return
                continue
            await asyncio.sleep(_RETRY_DELAY_S)

    async def _read_entry(self, name: str) -> Entry | None:
        while True:
            try:
                return await self._metadata.get(JOB_PREFIX + name)
            except MetadataUnavailableError:
                await asyncio.sleep(_RETRY_DELAY_S)

    def _handle_change(self, key: str, entry: Entry | None) -> None:
        if entry is None or not self._withheld_counts[key]:
            self._handle_entry(key, entry)

    def _handle_entry(self, key: str, entry: Entry | None) -> None:
        name = key.removeprefix(JOB_PREFIX)
        previous, previous_revision = self._records.get(name, (None, 0))
        if entry is None:
            self._records.pop(name, None)
            # The coordinator that runs the shard removes the job when it commits the deletion.
            if previous and previous.shard not in self.filters:
                self._on_removal(name)
        elif entry.revision > previous_revision:
            record = decode_record(entry.value, JobRecord)
            self._records[name] = (record, entry.revision)
            if record.shard not in self.filters or self.filters[record.shard](record):
                if record.desired_state == "deleted" or record.is_preempted:
                    record = msgspec.structs.replace(record, desired_state="cancelled")
                self._on_record(record, entry.revision)
