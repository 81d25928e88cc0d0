"""Each change that a user makes to a job record is copied to the manifest log, which outlives the metadata store."""

import secrets
from typing import NamedTuple

from msgspec.structs import replace

from streamscale.checkpoint.chain import ChainReader
from streamscale.checkpoint.identity import derive_job_id
from streamscale.checkpoint.layout import ShardObjects, ShardSearch
from streamscale.checkpoint.manifest import JobDefinition
from streamscale.checkpoint.repair import REPAIR_HINT, find_damaged_shards
from streamscale.checkpoint.shard_state import CommittedJob
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.cluster.records import JobRecord, decode_record, encode_record
from streamscale.errors import InvalidInputError
from streamscale.storage.base import ObjectStore

_MAX_CHANGE_ID_COUNT = 32


class LoggedJob(NamedTuple):
    committed: CommittedJob
    operators_with_data: set[str]  # those with state segments, source offsets or committed output

    def has_version(self, version: int) -> bool:
        """Return whether the log has reached a version of the job's code. The metadata store can be ahead of it."""
        return version == (self.committed.definition.version if self.committed.definition else 0)


def record_change(record: JobRecord, change_id: int | None = None) -> JobRecord:
    """Return record as the successor of the one that a user's change was applied to."""
    change_ids = (*record.change_ids, secrets.randbits(32) if change_id is None else change_id)[-_MAX_CHANGE_ID_COUNT:]
    return replace(record, change_count=record.change_count + 1, change_ids=change_ids)


def build_definition(record: JobRecord) -> JobDefinition:
    is_deleted, restore = record.desired_state == "deleted", record.restore
    logged = replace(record, rescale=None, manual_parallelism=None, is_preempted=False)
    return JobDefinition(
        job=record.name,
        job_id=record.job_id,
        change_count=record.change_count,
        change_id=record.change_ids[-1] if record.change_ids else 0,
        record=b"" if is_deleted else encode_record(logged),
        retention_s=None if is_deleted else record.retention_s,
        version=record.version,
        restore_request_id=restore.request_id if restore else "",
        restore_version=restore.savepoint_version if restore else 0,
        is_deleted=is_deleted,
        reset_versions=record.reset_versions,
    )


def is_outdated(record: JobRecord, logged: JobDefinition) -> bool:
    """Return whether record is neither the logged one nor a descendant, as after a restore of the metadata store."""
    distance = record.change_count - logged.change_count
    if logged.is_deleted:
        return distance <= 0 or record.job_id == logged.job_id
    if distance < 0 or record.job_id != logged.job_id:
        return True
    if not record.change_count:
        # Records of format version 1 count no changes. Every later change does, so a different one is older.
        current = decode_record(logged.record, JobRecord)
        return (record.program, record.retention_s) != (current.program, current.retention_s)
    return distance < len(record.change_ids) and record.change_ids[-1 - distance] != logged.change_id


def load_logged_job(store: ObjectStore, record: JobRecord) -> LoggedJob:
    """Read the job's latest state from its log. It is empty if the log does not name the job."""
    try:
        state, damage = ChainReader(ShardObjects(store, record.shard)).read_latest_state()
        if damage:
            raise damage
    except StoredFormatError as error:
        raise InvalidInputError(f"cannot read the state of job {record.name!r}: {error}") from error
    job = state.get_job(record.name)
    operators = {segment.info.operator for segment in state.catalogs[record.name].list_segments()}
    return LoggedJob(job, {*operators, *job.offsets, *job.output_counts})


def search_logs(store: ObjectStore, new_record: JobRecord, search: ShardSearch) -> dict[str, CommittedJob]:
    """Return, by shard, the state of each logged job with the name of new_record."""
    shards = search.list_candidate_shards(new_record.name)
    if damage := next(iter(find_damaged_shards(store, shards).values()), None):
        raise InvalidInputError(f"cannot read the state of job {new_record.name!r}: {damage}; {REPAIR_HINT}")
    jobs = {shard: load_logged_job(store, replace(new_record, shard=shard)).committed for shard in shards}
    return {shard: job for shard, job in jobs.items() if job.attempt or job.definition}


def recover_record(store: ObjectStore, new_record: JobRecord, jobs: dict[str, CommittedJob] | None = None) -> JobRecord:
    """Return the record that a submission continues if the metadata store has none of its name.

    jobs is a result of search_logs. If new_record has no shard, it is only a name, and its graph is not checked.
    """
    jobs = search_logs(store, new_record, ShardSearch(store)) if jobs is None else jobs
    if not jobs:
        return replace(new_record, job_id=derive_job_id(store, new_record.name)) if new_record.shard else new_record
    shard, job = max(jobs.items(), key=lambda item: item[1].checkpoint_time_s or 0.0)
    if job.definition is None:
        # Format version 1 logged no records, so only the names of the operators can be checked.
        missing = set(job.deployment.stateful_operators) - new_record.graph.operators_by_name.keys()
        if missing and new_record.shard:
            raise InvalidInputError(
                f"job {new_record.name!r} has stored state of operators {sorted(missing)}, which the code lacks"
            )
        return replace(new_record, shard=shard)
    if job.is_deleted:
        # Agents and bundles tell the two jobs apart by their attempts, which continue only in the same log.
        job_id = derive_job_id(store, new_record.name, job.definition.job_id)
        return replace(new_record, shard=shard, job_id=job_id, change_count=job.definition.change_count)
    return decode_record(job.definition.record, JobRecord)
