"""The leader's copy of all job records, and its writes to them."""

import time
from collections import Counter
from collections.abc import Callable

import msgspec

from streamscale.autoscaler.settings import DAY_S
from streamscale.cluster.api import HistoryEntry
from streamscale.cluster.controller.archive import Archive
from streamscale.cluster.controller.change_tokens import ChangeToken
from streamscale.cluster.controller.election import Term
from streamscale.cluster.controller.job_changes import validate_record_size
from streamscale.cluster.controller.lock_programs import LockPrograms
from streamscale.cluster.controller.tracked_job import SummaryHeader, TrackedJob
from streamscale.cluster.decision_history import create_entry
from streamscale.cluster.logged_records import record_change
from streamscale.cluster.metadata.base import ABSENT_REVISION, Entry
from streamscale.cluster.metadata.mirror import PrefixMirror
from streamscale.cluster.records import JOB_PREFIX, JobRecord, decode_record, encode_record
from streamscale.storage.base import StoreError

_header_decoder = msgspec.msgpack.Decoder(SummaryHeader)


class JobTable:
    def __init__(self, term: Term, archive: Archive) -> None:
        self.jobs: dict[str, TrackedJob] = {}
        self.changed_names: set[str] = set()  # jobs of which the control loop has an outdated view
        self.priority_names: set[str] = set()  # see TrackedJob.has_priority
        self.job_counts = Counter[str]()  # by shard
        self.lock_programs = LockPrograms()
        self.mirror = PrefixMirror(term.metadata, JOB_PREFIX, lambda _, entry: self._accept_entry(entry))
        self._term = term
        self._archive = archive
        self._removed_revisions: dict[str, int] = {}  # the last revision of each deleted job

    def accept_summary(self, encoded: bytes) -> None:
        header = _header_decoder.decode(encoded)
        if (job := self.jobs.get(header.name)) is None:
            return
        if header.events:
            self._archive.add_events(job.name, map(bytes, header.events))
            header.events = ()
        if job.set_summary(header, encoded, time.time()) or job.request:
            self.changed_names.add(job.name)
        if job.has_priority:
            self.priority_names.add(job.name)
        else:
            self.priority_names.discard(job.name)

    async def compare_and_swap(self, expected_revision: int, record: JobRecord) -> bool:
        """Write record if the stored one has expected_revision. Return whether the stored one now equals record."""
        value = encode_record(record)
        entry = await self._term.compare_and_swap(JOB_PREFIX + record.name, expected_revision, value)
        self._accept_entry(entry)
        return entry is not None and entry.value == value

    async def read_record(self, name: str) -> JobRecord | None:
        """Raise StoreError, which a client retries, if the record was removed and remove_job is still due."""
        job = self.jobs.get(name)
        self._accept_entry(entry := await self._term.read_entry(JOB_PREFIX + name))
        if entry is None and job and job.record.desired_state != "deleted":
            raise StoreError(f"the record of job {name!r} has just been removed from the metadata store")
        return self.jobs[name].record if name in self.jobs else None

    async def find_deleted_names(self) -> list[str]:
        """Return the jobs whose deletion a coordinator has completed, by removing their records."""
        # The watch reports no deletion for a record that was created and removed between two of its polls.
        names = [
            name
            for name, job in self.jobs.items()
            if job.record.desired_state == "deleted" or JOB_PREFIX + name not in self.mirror.entries
        ]
        return [name for name in names if await self._term.read_entry(JOB_PREFIX + name) is None]

    def remove_job(self, name: str) -> None:
        job = self.jobs.pop(name)
        self.lock_programs.update_job(name, None)
        self._removed_revisions[name] = job.revision
        self.job_counts[job.record.shard] -= 1
        self.changed_names.discard(name)
        self.priority_names.discard(name)

    async def update_record(
        self,
        name: str,
        transform: Callable[[JobRecord | None], JobRecord],
        token: ChangeToken | None = None,
        expects_no_record: bool = False,
    ) -> bool:
        """Apply an idempotent transform to the record, or to None if there is none. Return whether it changed.

        With expects_no_record, the first write is not preceded by a read. It conflicts if there is a record.
        """
        has_written = False
        while True:
            if has_written or name in self.jobs or not expects_no_record:
                await self.read_record(name)
            job = self.jobs.get(name)
            if job and token and token.is_applied(job.record):
                return has_written
            record = transform(job.record if job else None)
            if job and record == job.record:
                return False
            validate_record_size(job.record if job else None, record)
            drops_rescale = bool(job and job.record.manual_parallelism and not record.manual_parallelism)
            record, has_written = record_change(record, token.change_id if token else None), True
            if await self.compare_and_swap(job.revision if job else ABSENT_REVISION, record):
                if drops_rescale:
                    change = "deployed again" if record.desired_state == "running" else record.desired_state
                    reason = f"The manual rescale was dropped, because the job was {change} before it started."
                    self._archive.add_entry(name, create_entry(time.time(), "refuse", reason))
                return True

    def _accept_entry(self, entry: Entry | None) -> None:
        """Entries come from the watch and from this leader's own requests, so an older one can arrive later."""
        if entry is None:
            return
        name = entry.key.removeprefix(JOB_PREFIX)
        if entry.revision <= self._removed_revisions.get(name, ABSENT_REVISION):
            return
        job = self.jobs.get(name)
        if job is None:
            self.jobs[name] = TrackedJob(decode_record(entry.value, JobRecord), entry.revision, time.time())
            self.job_counts[self.jobs[name].record.shard] += 1
        elif entry.revision > job.revision:
            job.set_record(decode_record(entry.value, JobRecord), entry.revision)
        else:
            return
        self.changed_names.add(name)
        self.lock_programs.update_job(name, self.jobs[name].record)
        self._archive.bind_record(name, self.jobs[name].record.job_id)
        if (time_s := self.jobs[name].record.recovered_at_s) > time.time() - DAY_S:
            reason = (
                "The metadata store held an outdated record of the job, as after a restore from a snapshot. "
                "It was replaced with the newer one in the checkpoint store."
            )
            notice = HistoryEntry(entry_id=f"record-{time_s}", time_s=time_s, action="recovery", reason=reason)
            self._archive.add_entry(name, notice)
        restore = self.jobs[name].record.refused_restore
        if restore and (rollback := self._archive.get_entry(name, restore.request_id)):
            reason = f"the savepoint of version {restore.savepoint_version} expired before a coordinator could apply it"
            self._archive.add_entry(name, msgspec.structs.replace(rollback, outcome="aborted", outcome_reason=reason))
