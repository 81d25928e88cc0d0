"""What a leader passes on to its successor: learned policy state, decision history, logs and timelines.

It is kept in the checkpoint store, one object per job, so that it adds no load to the metadata store.
"""

import asyncio
import re
import time
from collections import defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

import msgspec
import structlog

from streamscale.autoscaler.spares import SpareSizer
from streamscale.checkpoint.versioning import StoredFormatError, decode_versioned, encode_versioned
from streamscale.cluster.api import HistoryEntry, LogLine
from streamscale.cluster.controller.saving import StaticAllocation
from streamscale.cluster.controller.timeline import Timeline
from streamscale.cluster.records import JobEvent
from streamscale.control.node_speeds import SavedSpeeds
from streamscale.scheduler.demand import JobDemand
from streamscale.storage.base import ObjectNotFoundError, ObjectStore, StoreError
from streamscale.versions import ARCHIVE_FORMAT

ARCHIVE_PREFIX = "controller"
FLEET_NAME = "_fleet"  # not a valid job name
MAX_HISTORY_LENGTH = 200
MAX_LOG_BYTES = 64 << 10  # of each of ArchiveRecord.events and ArchiveRecord.output
CRASH_LOOP_INTERVAL_S = 120.0  # a recovery that the same crash follows within this time did not succeed
IO_THREAD_COUNT = 16
LOAD_BATCH_SIZE = 500
RETRY_INTERVAL_S = 1.0

logger = structlog.get_logger()
# Separate from the default executor, so that a slow store does not delay node requests and submissions.
_executor = ThreadPoolExecutor(IO_THREAD_COUNT, "archive")


class ArchiveRecord(msgspec.Struct):
    """The archived state of one job, or of the fleet."""

    job_id: str = ""  # empty before release 0.5
    policy_state: bytes | None = None
    demand: JobDemand | None = None
    # Encoded entries by ID, oldest first. Decoded, the entries of a large fleet would take several times the memory.
    history: dict[str, bytes] = {}
    timeline: Timeline = msgspec.field(default_factory=Timeline)
    deferred: dict[str, int] = {}
    refused: dict[str, int] = {}
    spare_sizer: SpareSizer | None = None
    node_speeds: SavedSpeeds | None = None
    deleted_allocations: list[StaticAllocation] = []  # of the deleted jobs that ran in the last day
    # Ordered sets of encoded JobEvents. They are separate, so that much output cannot displace a crash.
    events: dict[bytes, None] = {}
    output: dict[bytes, None] = {}


class Archive:
    def __init__(self, store: ObjectStore, term_revision: int) -> None:
        self.records: defaultdict[str, ArchiveRecord] = defaultdict(ArchiveRecord)
        self.unsaved_names: set[str] = set()  # the records whose history or counters have changed
        self._store = store
        self._term_revision = term_revision
        self._write_count = 0
        self._paths: defaultdict[str, list[str]] = defaultdict(list)

    def bind_record(self, job: str, job_id: str) -> None:
        """Discard the record if it is that of an earlier job of the same name."""
        if self.records[job].job_id not in ("", job_id):
            del self.records[job]
            self.unsaved_names.add(job)
        self.records[job].job_id = job_id

    def add_entry(self, job: str, entry: HistoryEntry) -> None:
        """Append entry to the job's history, or replace the one with its ID."""
        history, encoded = self.records[job].history, msgspec.msgpack.encode(entry)
        if history.get(entry.entry_id) != encoded:
            history[entry.entry_id] = encoded
            while len(history) > MAX_HISTORY_LENGTH:
                del history[next(iter(history))]
            self.unsaved_names.add(job)
            logger.info("decision", job=job, **msgspec.to_builtins(entry))

    def add_events(self, job: str, encoded_events: Iterable[bytes]) -> None:
        """Keep the events that are new. Crashes and recoveries also enter the job's history."""
        record = self.records[job]
        for encoded in encoded_events:
            if encoded not in record.events and encoded not in record.output:
                event = msgspec.msgpack.decode(encoded, type=JobEvent)
                (record.output if event.kind == "output" else record.events)[encoded] = None
                if event.kind in ("crash", "recovery"):
                    self._add_event_entry(job, event)
        for log in (record.events, record.output):
            excess_bytes = sum(map(len, log)) - MAX_LOG_BYTES
            while excess_bytes > 0:
                excess_bytes -= len(oldest := next(iter(log)))
                del log[oldest]

    def get_log(self, job: str) -> list[LogLine]:
        record = self.records[job]
        lines = (LogLine(*msgspec.msgpack.decode(encoded)) for encoded in (*record.events, *record.output))
        return sorted(lines, key=lambda line: line.time_s)

    def get_entry(self, job: str, entry_id: str) -> HistoryEntry | None:
        encoded = self.records[job].history.get(entry_id)
        return msgspec.msgpack.decode(encoded, type=HistoryEntry) if encoded else None

    def get_history(self, job: str) -> list[HistoryEntry]:
        entries = (msgspec.msgpack.decode(encoded, type=HistoryEntry) for encoded in self.records[job].history.values())
        return sorted(entries, key=lambda entry: entry.time_s)

    async def load_records(self) -> None:
        """Load the newest object of each record, waiting through an outage of the store."""
        started_s, loaded_names = time.monotonic(), set[str]()
        while True:
            try:
                if await self._load_missing_records(loaded_names):
                    break
            except StoreError as error:
                logger.warning("cannot load the archive", error=str(error))
            await asyncio.sleep(RETRY_INTERVAL_S)
        logger.info("archive loaded", record_count=len(loaded_names), duration_s=time.monotonic() - started_s)

    async def save_record(self, name: str) -> None:
        """Write a new object and delete the older ones. A deposed leader's objects sort before its successor's."""
        loop = asyncio.get_running_loop()
        self._write_count += 1
        path = f"{ARCHIVE_PREFIX}/{name}@{self._term_revision:020d}-{self._write_count:012d}"
        data = encode_versioned(self.records[name], ARCHIVE_FORMAT.get_written_version())
        self.unsaved_names.discard(name)
        paths = self._paths[name]
        paths.append(path)
        try:
            await loop.run_in_executor(_executor, self._store.put, path, data)
            if paths[:-1]:
                await loop.run_in_executor(_executor, self._store.delete, paths[:-1])
                del paths[:-1]
        except StoreError as error:
            self.unsaved_names.add(name)
            logger.warning("cannot save an archive record", error=str(error))

    async def delete_record(self, name: str) -> None:
        self.records.pop(name, None)
        self.unsaved_names.discard(name)
        await asyncio.get_running_loop().run_in_executor(_executor, self._store.delete, self._paths[name])
        del self._paths[name]

    def _add_event_entry(self, job: str, event: JobEvent) -> None:
        """A crash loop updates one entry, so that a failing job keeps the rest of its history."""
        reason = re.sub(r"^Attempt \d+ ended: ", "", event.text.partition("\n")[0])
        entry = HistoryEntry(
            entry_id=f"{event.kind}-{event.time_s}", time_s=event.time_s, action=event.kind, reason=reason
        )
        history, superseded_ids = self.records[job].history, list[str]()
        for entry_id, encoded in reversed(history.items()):
            earlier = msgspec.msgpack.decode(encoded, type=HistoryEntry)
            if (earlier.action, earlier.reason) == ("crash", reason) and earlier.time_s < event.time_s:
                entry = msgspec.structs.replace(
                    earlier, outcome_reason=f"repeated for {event.time_s - earlier.time_s:.0f} s"
                )
                for superseded_id in superseded_ids:
                    del history[superseded_id]
            if earlier.action not in ("recovery", "defer") or event.time_s - earlier.time_s > CRASH_LOOP_INTERVAL_S:
                break
            superseded_ids.append(entry_id)
        self.add_entry(job, entry)

    async def _load_missing_records(self, loaded_names: set[str]) -> bool:
        """Add to loaded_names, and return whether it is complete."""
        loop = asyncio.get_running_loop()
        objects = await loop.run_in_executor(_executor, self._store.list_objects, ARCHIVE_PREFIX)
        self._paths.clear()
        for info in objects:
            self._paths[info.path.split("/")[1].partition("@")[0]].append(info.path)
        missing_names = list(self._paths.keys() - loaded_names)
        for first in range(0, len(missing_names), LOAD_BATCH_SIZE):
            names = missing_names[first : first + LOAD_BATCH_SIZE]
            paths = [self._paths[name][-1] for name in names]
            records = await loop.run_in_executor(_executor, self._store.map_reads, self._read_record, paths)
            for name, record in zip(names, records, strict=True):
                if record:
                    job_id = self.records[name].job_id or record.job_id
                    if record.job_id not in ("", job_id):
                        record = ArchiveRecord()
                        self.unsaved_names.add(name)
                    record.job_id = job_id
                    record.history |= self.records[name].history
                    record.events |= self.records[name].events
                    record.output |= self.records[name].output
                    self.records[name] = record
                    loaded_names.add(name)
        return loaded_names.issuperset(missing_names)

    def _read_record(self, path: str) -> ArchiveRecord | None:
        """Return None if the previous leader has replaced the object since the listing."""
        try:
            return decode_versioned(self._store.get(path), ArchiveRecord, ARCHIVE_FORMAT.latest_version)
        except StoredFormatError as error:
            logger.error("discarding an unreadable archive record", path=path, error=str(error))
            return ArchiveRecord()
        except ObjectNotFoundError:
            return None
