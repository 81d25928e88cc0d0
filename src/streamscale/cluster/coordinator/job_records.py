"""The coordinator's reads and writes of job records. An outage of the metadata store only delays them."""

import asyncio
from collections.abc import Callable

from streamscale.checkpoint.manifest import RescaleRecord
from streamscale.cluster.coordinator.requests import clear_request
from streamscale.cluster.metadata.base import Entry, MetadataStore, MetadataUnavailableError
from streamscale.cluster.metadata.mirror import PrefixMirror
from streamscale.cluster.records import JOB_PREFIX, JobRecord, decode_record, encode_record

_RETRY_DELAY_S = 0.2


class JobRecords:
    """on_record is called with each record and its revision, possibly after a later revision."""

    def __init__(self, metadata: MetadataStore, on_record: Callable[[JobRecord, int], None]) -> None:
        self.mirror = PrefixMirror(metadata, JOB_PREFIX, self._handle_entry)
        self._metadata = metadata
        self._on_record = on_record

    async def refresh_record(self, name: str) -> None:
        self._handle_entry(name, await self._read_entry(name))

    async def clear_rescale(self, name: str, rescale: RescaleRecord) -> None:
        while entry := await self._read_entry(name):
            cleared = clear_request(decode_record(entry.value, JobRecord), rescale)
            try:
                if not cleared or await self._metadata.compare_and_swap(
                    entry.key, entry.revision, encode_record(cleared)
                ):
                    return
            except MetadataUnavailableError:
                await asyncio.sleep(_RETRY_DELAY_S)

    async def _read_entry(self, name: str) -> Entry | None:
        while True:
            try:
                return await self._metadata.get(JOB_PREFIX + name)
            except MetadataUnavailableError:
                await asyncio.sleep(_RETRY_DELAY_S)

    def _handle_entry(self, _key: str, entry: Entry | None) -> None:
        if entry is not None:
            self._on_record(decode_record(entry.value, JobRecord), entry.revision)
