"""Collects the content of a shard's next log entry: its jobs' commits and the changes to their records, in order."""

from collections import Counter
from collections.abc import Callable

from msgspec.structs import replace

from streamscale.checkpoint.manifest import DefinitionChange, JobCommit, JobDefinition, Manifest
from streamscale.checkpoint.shard_state import ShardState
from streamscale.cluster.coordinator.core import CoordinatorCore
from streamscale.cluster.logged_records import build_definition, is_outdated
from streamscale.cluster.records import JobRecord, decode_record


class EntryBuilder:
    def __init__(
        self,
        shard: str,
        state: ShardState,
        core: CoordinatorCore,
        get_time_s: Callable[[], float],
        get_expiry_time_s: Callable[[], float],
    ) -> None:
        # The jobs whose stored records need correct_record. The driver removes what it has taken.
        self.outdated_names: set[str] = set()
        self._shard = shard
        self._state = state
        self._core = core
        self._get_time_s = get_time_s
        self._get_expiry_time_s = get_expiry_time_s
        self._expired_until_s = 0.0  # no collected commit expires a savepoint after this time
        self._commits: list[JobCommit] = []
        self._changes: list[DefinitionChange] = []
        self._definitions = {name: job.definition for name, job in state.jobs.items() if job.definition}  # or queued
        self._deletions: dict[str, JobDefinition] = {}  # of jobs that have yet to stop
        self._unconfirmed_counts = Counter[str]()

    @property
    def has_content(self) -> bool:
        """Whether anything waits for an entry besides the commits in the core's instructions."""
        return bool(self._commits or self._changes or self._deletions)

    def admit_record(self, record: JobRecord) -> bool:
        """Queue a changed record ahead of every commit that acts on it. Return False if the logged one stays."""
        logged = self._definitions.get(record.name)
        if logged and (is_outdated(record, logged) or self._lacks_savepoint(record, logged)):
            self.outdated_names.add(record.name)
            return False
        if record.desired_state == "deleted":
            self._deletions[record.name] = build_definition(record)
        elif logged is None or record.change_count != logged.change_count:
            self._queue_definition(build_definition(record))
        return True

    def correct_record(self, record: JobRecord) -> JobRecord | None:
        """Return what the metadata store should hold instead of record, according to the committed entries."""
        logged = self._state.get_job(record.name).definition
        if logged and is_outdated(record, logged):
            if logged.is_deleted:
                return None
            return replace(decode_record(logged.record, JobRecord), recovered_at_s=self._get_time_s())
        if logged and self._lacks_savepoint(record, self._definitions[record.name]):
            return replace(decode_record(logged.record, JobRecord), refused_restore=record.restore)
        return record

    def take_content(self) -> tuple[list[JobCommit], list[DefinitionChange]]:
        self._collect_commits()
        for name in [name for name in self._deletions if self._has_stopped(name)]:
            self._core.remove_job(name)
            self._queue_definition(self._deletions.pop(name))
        content = (self._commits, self._changes)
        self._commits, self._changes = [], []
        return content

    def handle_entry(self, entry: Manifest) -> None:
        """The log has committed entry, and it has been applied to the shard's state."""
        self._unconfirmed_counts.subtract(commit.job for commit in entry.commits)
        self.outdated_names.update(
            change.definition.job for change in entry.definitions if change.definition.is_deleted
        )

    def _lacks_savepoint(self, record: JobRecord, logged: JobDefinition) -> bool:
        """Return whether record asks for a restore that cannot be applied. Its code must then not run either."""
        restore = record.restore
        if restore is None or restore.request_id == logged.restore_request_id or record.desired_state == "deleted":
            return False
        if logged.version <= restore.savepoint_version:
            return False  # A repair has returned the log to a state from before the savepoint.
        self._collect_commits()
        return not any(
            savepoint.version == restore.savepoint_version and savepoint.expires_at_s > self._expired_until_s
            for savepoint in self._state.get_job(record.name).savepoints
        )

    def _collect_commits(self) -> None:
        commits = self._core.instructions.commits.pop(self._shard, [])
        self._unconfirmed_counts.update(commit.job for commit in commits)
        expiry_time_s = self._get_expiry_time_s()
        self._expired_until_s = max(self._expired_until_s, expiry_time_s)
        for commit in commits:
            is_ahead = commit.checkpoint is not None and expiry_time_s < commit.time_s
            self._commits.append(replace(commit, expiry_time_s=expiry_time_s) if is_ahead else commit)

    def _queue_definition(self, definition: JobDefinition) -> None:
        self._collect_commits()
        self._changes.append(DefinitionChange(len(self._commits), self._get_time_s(), definition))
        self._definitions[definition.job] = definition

    def _has_stopped(self, name: str) -> bool:
        job = self._state.get_job(name)
        is_rescaling = job.rescale is not None and job.rescale.outcome == "in_flight"
        return not (self._unconfirmed_counts[name] or job.deployment.assignment.placement or is_rescaling)
