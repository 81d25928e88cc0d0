"""The leader's copy of all job records, and its writes to them."""

import time
from collections.abc import Callable

from streamscale.cluster.controller.election import Term
from streamscale.cluster.controller.tracked_job import TrackedJob
from streamscale.cluster.metadata.base import ABSENT_REVISION, Entry
from streamscale.cluster.metadata.mirror import PrefixMirror
from streamscale.cluster.records import JOB_PREFIX, JobRecord, JobSummary, decode_record, encode_record


class JobTable:
    def __init__(self, term: Term) -> None:
        self.jobs: dict[str, TrackedJob] = {}
        self.changed_names: set[str] = set()  # jobs of which the control loop has an outdated view
        self.mirror = PrefixMirror(term.metadata, JOB_PREFIX, lambda _, entry: self._accept_entry(entry))
        self._term = term

    def accept_summary(self, summary: JobSummary) -> None:
        job = self.jobs.get(summary.name)
        if job and (job.set_summary(summary, time.time()) or job.request):
            self.changed_names.add(job.name)

    async def compare_and_swap(self, expected_revision: int, record: JobRecord) -> bool:
        """Write record if the stored one has expected_revision. Return whether the stored one now equals record."""
        value = encode_record(record)
        entry = await self._term.compare_and_swap(JOB_PREFIX + record.name, expected_revision, value)
        self._accept_entry(entry)
        return entry is not None and entry.value == value

    async def update_record(self, name: str, transform: Callable[[JobRecord | None], JobRecord]) -> bool:
        """Apply an idempotent transform to the record, or to None if there is none. Return whether it changed."""
        self._accept_entry(await self._term.read_entry(JOB_PREFIX + name))
        while True:
            job = self.jobs.get(name)
            record = transform(job.record if job else None)
            if job and record == job.record:
                return False
            if await self.compare_and_swap(job.revision if job else ABSENT_REVISION, record):
                return True

    def _accept_entry(self, entry: Entry | None) -> None:
        """Entries come from the watch and from this leader's own requests, so an older one can arrive later."""
        if entry is None:
            return
        name = entry.key.removeprefix(JOB_PREFIX)
        job = self.jobs.get(name)
        if job is None:
            self.jobs[name] = TrackedJob(decode_record(entry.value, JobRecord), entry.revision, time.time())
        elif entry.revision > job.revision:
            job.set_record(decode_record(entry.value, JobRecord), entry.revision)
        else:
            return
        self.changed_names.add(name)
