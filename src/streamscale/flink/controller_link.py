"""Publishes one Flink job to a streamscale controller, for its API, commands and dashboard."""

import asyncio
from collections import deque
from itertools import islice

import structlog
from msgspec.structs import replace

from streamscale.cluster.api import ExternalJobControls, ExternalJobReport, HistoryEntry, JobDetail, JobStatus
from streamscale.cluster.client import ClusterClient
from streamscale.errors import ClusterUnavailableError, InvalidInputError
from streamscale.flink.report import JobReport

MAX_UNSENT_ENTRY_COUNT = 1000
MAX_ENTRIES_PER_REPORT = 20

logger = structlog.get_logger()


class ControllerLink:
    def __init__(self, client: ClusterClient) -> None:
        self._client = client
        self._detail: JobDetail | None = None  # of the latest report
        self._unsent_entries: deque[HistoryEntry] = deque(maxlen=MAX_UNSENT_ENTRY_COUNT)
        self._task: asyncio.Task[ExternalJobControls | None] | None = None

    def take_controls(self) -> ExternalJobControls | None:
        """Return the reply to the latest report, once, if it has arrived."""
        if self._task is None or not self._task.done():
            return None
        task, self._task = self._task, None
        return task.result()

    def publish_report(self, report: JobReport) -> None:
        """Send report in the background, unless the reply to the previous one has yet to be taken."""
        self._unsent_entries.extend(report.history)
        if report.detail is None or self._task:
            return
        self._detail = report.detail
        entries = list(islice(self._unsent_entries, MAX_ENTRIES_PER_REPORT))
        self._task = asyncio.create_task(self._send_report(ExternalJobReport(detail=report.detail, history=entries)))

    async def publish_end(self, flink_state: str) -> None:
        """Report one of TERMINAL_JOB_STATES. Otherwise the job would become `unknown`, which raises an alert."""
        if self._task:
            await asyncio.wait([self._task])
        if detail := self._detail:
            state = "failing" if flink_state == "FAILED" else "cancelled"
            reason = f"The job is {flink_state} in Flink."
            status = JobStatus(name=detail.status.name, backend="flink", state=state, reason=reason)
            status = replace(status, autoscaling=detail.status.autoscaling)
            detail = replace(detail, status=status, parallelism={}, operators=[], messages=[])
            await self._send_report(ExternalJobReport(detail=detail))

    async def _send_report(self, report: ExternalJobReport) -> ExternalJobControls | None:
        try:
            controls = await asyncio.to_thread(self._client.report_external_job, report)
        except (ClusterUnavailableError, InvalidInputError) as error:
            logger.warning("report not delivered", job=report.detail.status.name, error=str(error))
            return None
        while self._unsent_entries and self._unsent_entries[0] in report.history:
            self._unsent_entries.popleft()
        return controls
