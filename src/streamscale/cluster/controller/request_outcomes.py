"""Finds the outcome of a rescale request that ended without a summary that reports it. The manifest log decides."""

import asyncio
import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import structlog
from msgspec.structs import replace

from streamscale.checkpoint.chain import ChainReader
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.manifest import RescaleRecord
from streamscale.checkpoint.reader import CommitReader
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.cluster.api import HistoryEntry
from streamscale.cluster.controller.archive import RETRY_INTERVAL_S, Archive
from streamscale.cluster.decision_history import describe_outcome
from streamscale.cluster.records import JobRecord
from streamscale.storage.base import ObjectStore, StoreError

logger = structlog.get_logger()
# A new leader can have thousands of open requests. Reading their logs at once would starve its event loop of the GIL.
_executor = ThreadPoolExecutor(1, "request-outcomes")


def list_refusing_nodes(rescale: RescaleRecord) -> list[str]:
    """Return the IDs of the nodes that a refused rescale could not use. Each reason names its node as "node ID"."""
    return re.findall(r"\bnode (\S+)", rescale.failure) if rescale.outcome == "refused" else []


def list_open_requests(archive: Archive, job: str) -> list[HistoryEntry]:
    # Decoding every entry of a large fleet would take seconds.
    entry_ids = [entry_id for entry_id, encoded in archive.records[job].history.items() if b"requested" in encoded]
    entries = (archive.get_entry(job, entry_id) for entry_id in entry_ids)
    return [entry for entry in entries if entry and entry.outcome == "requested"]


async def resolve_request(archive: Archive, store: ObjectStore, record: JobRecord, entry: HistoryEntry) -> None:
    """Give entry its outcome. Its request must no longer be in the job record."""
    history = archive.records[record.name].history
    encoded = history.get(entry.entry_id)
    # While the read waits for its turn, a summary reports most outcomes.
    rescales = await _load_rescales(store, record, entry, lambda: history.get(entry.entry_id) == encoded)
    rescale = rescales.get(entry.entry_id)
    if record.name not in archive.records or archive.get_entry(record.name, entry.entry_id) != entry:
        return
    if rescale is None:
        reason = "No coordinator started the request: the job's record or the leading controller changed first."
        archive.add_entry(record.name, replace(entry, outcome="aborted", outcome_reason=reason))
    elif rescale.outcome != "in_flight":  # Otherwise a summary will report its end.
        archive.add_entry(record.name, describe_outcome(rescale, entry))


async def restore_unsaved_entries(archive: Archive, store: ObjectStore, record: JobRecord, end_s: float) -> None:
    """Add the rescales that were requested between end_s and the last one before it that the history has."""
    earlier = [entry for entry in archive.get_history(record.name) if entry.outcome and entry.time_s < end_s]
    if not earlier:
        return
    for rescale in (await _load_rescales(store, record, earlier[-1])).values():
        is_unsaved = earlier[-1].time_s < rescale.requested_at_s < end_s and rescale.outcome != "in_flight"
        if is_unsaved and record.name in archive.records and not archive.get_entry(record.name, rescale.rescale_id):
            archive.add_entry(record.name, describe_outcome(rescale, None))


async def _load_rescales(
    store: ObjectStore, record: JobRecord, entry: HistoryEntry, is_needed: Callable[[], bool] = lambda: True
) -> dict[str, RescaleRecord]:
    while True:
        try:
            return await asyncio.get_running_loop().run_in_executor(
                _executor, lambda: _read_rescales(store, record, entry) if is_needed() else {}
            )
        except (StoreError, StoredFormatError) as error:
            logger.warning("cannot read the outcome of a rescale", job=record.name, error=str(error))
            await asyncio.sleep(RETRY_INTERVAL_S)


def _read_rescales(store: ObjectStore, record: JobRecord, entry: HistoryEntry) -> dict[str, RescaleRecord]:
    """Read ever longer suffixes of the log, until one has the request of entry or an earlier one."""
    objects = ShardObjects(store, record.shard)
    state, _ = ChainReader(objects).read_latest_state()
    job, entry_count, sequence = state.get_job(record.name), objects.snapshot_interval, state.sequence
    rescales = {job.rescale.rescale_id: job.rescale} if job.rescale else {}
    while job.rescale and sequence > job.created_sequence:
        if entry.entry_id in rescales or any(each.requested_at_s < entry.time_s for each in rescales.values()):
            break
        sequence, entry_count = max(0, state.sequence - entry_count), 4 * entry_count
        commits = CommitReader(store, record.shard, record.name, sequence, reports_expiry=False).read_commits()
        rescales |= {commit.rescale.rescale_id: commit.rescale for commit in commits if commit.rescale}
    return rescales
