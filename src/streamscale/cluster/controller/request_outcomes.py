"""Finds the outcome of a rescale request that ended without a summary that reports it. The manifest log decides."""

import asyncio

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


def list_open_requests(archive: Archive, job: str) -> list[HistoryEntry]:
    # Decoding every entry of a large fleet would take seconds.
    entry_ids = [entry_id for entry_id, encoded in archive.records[job].history.items() if b"requested" in encoded]
    entries = (archive.get_entry(job, entry_id) for entry_id in entry_ids)
    return [entry for entry in entries if entry and entry.outcome == "requested"]


async def resolve_request(archive: Archive, store: ObjectStore, record: JobRecord, entry: HistoryEntry) -> None:
    """Give entry its outcome. Its request must no longer be in the job record."""
    while True:
        try:
            rescale = await asyncio.to_thread(_find_logged_rescale, store, record, entry)
            break
        except (StoreError, StoredFormatError) as error:
            logger.warning("cannot read the outcome of a rescale", job=record.name, error=str(error))
            await asyncio.sleep(RETRY_INTERVAL_S)
    if record.name not in archive.records or archive.get_entry(record.name, entry.entry_id) != entry:
        return
    if rescale is None:
        reason = "No coordinator started the request: the job's record or the leading controller changed first."
        archive.add_entry(record.name, replace(entry, outcome="aborted", outcome_reason=reason))
    elif rescale.outcome != "in_flight":  # Otherwise a summary will report its end.
        archive.add_entry(record.name, describe_outcome(rescale, entry))


def _find_logged_rescale(store: ObjectStore, record: JobRecord, entry: HistoryEntry) -> RescaleRecord | None:
    """Search ever longer suffixes of the log, until one has the request or an earlier one."""
    objects = ShardObjects(store, record.shard)
    state, _ = ChainReader(objects).read_latest_state()
    job, entry_count, sequence = state.get_job(record.name), objects.snapshot_interval, state.sequence
    rescales = {job.rescale.rescale_id: job.rescale} if job.rescale else {}
    while job.rescale and sequence > job.created_sequence:
        if entry.entry_id in rescales or any(each.requested_at_s < entry.time_s for each in rescales.values()):
            break
        sequence, entry_count = max(0, state.sequence - entry_count), 4 * entry_count
        commits = CommitReader(store, record.shard, record.name, sequence).read_commits()
        rescales |= {commit.rescale.rescale_id: commit.rescale for commit in commits if commit.rescale}
    return rescales.get(entry.entry_id)
