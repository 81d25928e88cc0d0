"""Continues a shard's log from the last entry before a damaged one."""

from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from streamscale.checkpoint.chain import ChainReader, LogDamagedError
from streamscale.checkpoint.deletions import find_deletions
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.log import ManifestLog
from streamscale.checkpoint.log_head import find_lost_entries, read_head
from streamscale.checkpoint.manifest import JobCommit
from streamscale.checkpoint.shard_state import ShardState
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.errors import InvalidInputError
from streamscale.storage.base import ObjectStore

REPAIR_HINT = "restore the object, or run `streamscale repair JOB` to resume from the entry before it"
# Attempt numbers must never repeat, and those in a damaged entry are unknown.
_SKIPPED_ATTEMPT_COUNT = 1000


class Repair(NamedTuple):
    damage: LogDamagedError
    epochs: dict[str, int]  # by job: the checkpoint from which it resumes


def find_damaged_shards(store: ObjectStore, shards: Iterable[str]) -> dict[str, LogDamagedError]:
    """Return the damage that repair_log would discard, by shard."""
    damages = {}
    for shard in shards:
        objects = ShardObjects(store, shard)
        with suppress(StoredFormatError):  # No repair helps with unreadable snapshots, or a later format version.
            if damage := _read_intact_state(objects, ChainReader(objects))[1]:
                damages[shard] = damage
    return damages


def repair_log(objects: ShardObjects) -> Repair | None:
    """Discard the first damaged entry and all later ones, except their deletions. Return None if the log is intact."""
    state, damage = _read_intact_state(objects, reader := ChainReader(objects))
    if damage is None:
        return None
    later_history = objects.list_history(state.sequence, 2)
    if len({item.last_sequence for item in later_history}) > 1:
        raise InvalidInputError(f"{damage}, and the snapshots after it are missing; restore them from a backup")
    attempts = {name: job.attempt for name, job in state.jobs.items()}
    for entry in reader.list_intact_entries():
        for commit in entry.commits:
            attempts[commit.job] = max(commit.attempt, attempts.get(commit.job, 0))
    log = ManifestLog.claim_term(objects, discards_damage=True)
    objects.store.delete([item.path for item in objects.list_history(log.state.sequence, 1)])
    jobs = {name: log.state.get_job(name) for name in attempts}
    commits = [
        JobCommit(
            name,
            max(attempts[name], job.attempt) + _SKIPPED_ATTEMPT_COUNT,
            job.checkpoint_time_s or 0.0,
            record_revision=job.record_revision,
        )
        for name, job in jobs.items()
    ]
    deletions = find_deletions(objects, reader.list_intact_entries(), log.state.position)
    changes = [replace(change, commit_count=len(commits)) for change in deletions]
    log.commit_entry(log.create_entry(commits, changes, is_repair=True))
    return Repair(damage, {name: job.epoch for name, job in jobs.items() if not log.state.jobs[name].is_deleted})


def _read_intact_state(objects: ShardObjects, reader: ChainReader) -> tuple[ShardState, LogDamagedError | None]:
    head = read_head(objects)
    state, damage = reader.read_latest_state()
    return state, damage or find_lost_entries(objects, head, state.position)
