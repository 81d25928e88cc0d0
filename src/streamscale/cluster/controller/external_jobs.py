"""Jobs that another process autoscales, such as Flink jobs. It reports them, and picks up their controls."""

import time
from contextlib import suppress
from dataclasses import dataclass

from msgspec.structs import replace

from streamscale.autoscaler.decision import Parallelism
from streamscale.autoscaler.settings import JobSettings
from streamscale.cluster.api import (
    ExternalJobControls,
    ExternalJobReport,
    JobDetail,
    TimelinePoint,
    get_autoscaling_mode,
)
from streamscale.cluster.controller.archive import Archive
from streamscale.cluster.controller.election import Term
from streamscale.cluster.metadata.base import ABSENT_REVISION, MetadataUnavailableError
from streamscale.cluster.records import decode_record

SETTINGS_PREFIX = "controller/external-settings/"
REPORT_TIMEOUT_S = 120.0
REPORT_RETENTION_S = 86400.0


@dataclass
class ExternalJob:
    detail: JobDetail
    reported_at_s: float
    settings: JobSettings | None  # set through the API; replaces the reported settings
    manual_parallelism: Parallelism | None = None

    @property
    def has_ended(self) -> bool:
        return self.detail.status.state in ("cancelled", "failing")

    def get_detail(self, now_s: float) -> JobDetail:
        if (silence_s := now_s - self.reported_at_s) <= REPORT_TIMEOUT_S or self.has_ended:
            return self.detail
        reason = f"No autoscaler has reported the job for {silence_s:.0f} s."
        status = replace(self.detail.status, source_rate=None, backlog=None, freshness_s=None)
        return replace(self.detail, status=replace(status, state="unknown", reason=reason))


class ExternalJobs:
    def __init__(self, term: Term, archive: Archive) -> None:
        self.jobs: dict[str, ExternalJob] = {}
        self._term = term
        self._archive = archive

    async def accept_report(self, report: ExternalJobReport) -> ExternalJobControls:
        detail, name, now_s = report.detail, report.detail.status.name, time.time()
        if name not in self.jobs:
            stored = await self._term.read_entry(SETTINGS_PREFIX + name)
            self.jobs[name] = ExternalJob(detail, now_s, decode_record(stored.value, JobSettings) if stored else None)
        job = self.jobs[name]
        job.detail, job.reported_at_s = detail, now_s
        for entry in report.history:
            self._archive.add_entry(name, entry)
        point = TimelinePoint.from_status(now_s, detail.status, detail.parallelism)
        self._archive.records[name].timeline.add_point(point)
        manual_parallelism, job.manual_parallelism = job.manual_parallelism, None
        return ExternalJobControls(settings=job.settings or detail.settings, manual_parallelism=manual_parallelism)

    async def save_settings(self, name: str, settings: JobSettings) -> None:
        await self._term.put_record(SETTINGS_PREFIX + name, ABSENT_REVISION, settings)
        job = self.jobs[name]
        status = replace(job.detail.status, autoscaling=get_autoscaling_mode(settings))
        job.settings, job.detail = settings, replace(job.detail, settings=settings, status=status)

    async def delete_job(self, name: str) -> None:
        """Remove the job with its settings and history. A later report adds it again."""
        while stored := await self._term.read_entry(SETTINGS_PREFIX + name):
            with suppress(MetadataUnavailableError):
                await self._term.metadata.delete(stored.key, stored.revision)
        await self._archive.delete_record(name)
        self.jobs.pop(name, None)

    def remove_expired_jobs(self, now_s: float) -> None:
        self.jobs = {name: job for name, job in self.jobs.items() if now_s - job.reported_at_s < REPORT_RETENTION_S}
