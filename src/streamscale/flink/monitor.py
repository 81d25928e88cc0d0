"""Discovers one Flink cluster's jobs and runs an independent control loop for each."""

import asyncio
import time
from collections import Counter
from collections.abc import Collection
from typing import Protocol

import structlog

from streamscale.cluster.client import ClusterClient
from streamscale.errors import InvalidInputError
from streamscale.flink.access import FlinkAccess
from streamscale.flink.controller_link import ControllerLink
from streamscale.flink.job import JobController
from streamscale.flink.options import FlinkOptions
from streamscale.flink.report import JobReport
from streamscale.flink.responses import TERMINAL_JOB_STATES, JobList, JobSummary
from streamscale.flink.rest import FlinkClient, FlinkRequestError
from streamscale.flink.slots import SlotLedger

logger = structlog.get_logger()


class Listener(Protocol):
    def handle_jobs(self, url: str, job_ids: list[str]) -> None:
        """Called with the selected jobs after each listing."""

    def handle_report(self, report: JobReport) -> None:
        """Called after each cycle of a job."""

    def handle_error(self, url: str, job_id: str | None, message: str) -> None:
        """Called when a listing (job_id is None) or a cycle fails. It is retried."""


async def monitor_clusters(
    urls: list[str],
    access: FlinkAccess,
    options: FlinkOptions,
    listener: Listener,
    controller: ClusterClient | None,
    duration_s: float | None,
) -> None:
    """Run for duration_s, or until listener raises an exception."""
    clients = [FlinkClient(url, access) for url in urls]
    tasks = [asyncio.create_task(ClusterMonitor(client, options, listener, controller).run()) for client in clients]
    try:
        failed_tasks, _ = await asyncio.wait(tasks, timeout=duration_s, return_when=asyncio.FIRST_EXCEPTION)
        for task in failed_tasks:
            task.result()
    finally:
        await _cancel_tasks(tasks)
        await asyncio.gather(*(client.close() for client in clients))


async def _cancel_tasks(tasks: Collection[asyncio.Task[None]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


class ClusterMonitor:
    def __init__(
        self, client: FlinkClient, options: FlinkOptions, listener: Listener, controller: ClusterClient | None
    ) -> None:
        self._client = client
        self._options = options
        self._listener = listener
        self._controller = controller
        self._slots = SlotLedger(options.max_slot_count)
        self._links: dict[str, ControllerLink] = {}  # by job ID
        self._final_reports: set[asyncio.Task[None]] = set()

    async def run(self) -> None:
        """Run until cancelled."""
        tasks: dict[str, asyncio.Task[None]] = {}
        try:
            while True:
                try:
                    listed = await self._list_jobs()
                except FlinkRequestError as error:
                    self._listener.handle_error(self._client.url, None, str(error))
                else:
                    jobs = {job_id: job for job_id, job in listed.items() if job.state not in TERMINAL_JOB_STATES}
                    for job_id in tasks.keys() - jobs.keys():
                        tasks.pop(job_id).cancel()
                        self._slots.claims.pop(job_id, None)
                        if (link := self._links.pop(job_id, None)) and job_id in listed:
                            task = asyncio.create_task(link.publish_end(listed[job_id].state))
                            self._final_reports.add(task)
                            task.add_done_callback(self._final_reports.discard)
                    name_counts = Counter(job.name for job in jobs.values())
                    for job_id in jobs.keys() - tasks.keys():
                        is_name_shared = name_counts[jobs[job_id].name] > 1
                        tasks[job_id] = asyncio.create_task(self._control_job(jobs[job_id], is_name_shared))
                    self._listener.handle_jobs(self._client.url, list(jobs))
                await asyncio.sleep(self._options.interval_s)
        finally:
            await _cancel_tasks([*tasks.values(), *self._final_reports])

    async def _list_jobs(self) -> dict[str, JobSummary]:
        filters = self._options.job_filters
        return {
            job.job_id: job
            for job in (await self._client.get("/jobs/overview", JobList)).jobs
            if not filters or job.name in filters or job.job_id in filters
        }

    async def _control_job(self, summary: JobSummary, is_name_shared: bool) -> None:
        job = None
        link = self._links.setdefault(summary.job_id, ControllerLink(self._controller)) if self._controller else None
        while True:
            next_cycle_s = time.monotonic() + self._options.interval_s
            try:
                job = job or JobController(
                    self._client, summary, self._options, self._slots, is_name_shared, bool(link)
                )
                if link and (controls := link.take_controls()):
                    job.apply_controls(controls)
                report = await job.run_cycle()
            except (FlinkRequestError, InvalidInputError, OSError) as error:
                self._listener.handle_error(self._client.url, summary.job_id, str(error))
            except Exception as error:
                logger.exception("cycle failed", url=self._client.url, job_id=summary.job_id)
                self._listener.handle_error(self._client.url, summary.job_id, repr(error))
            else:
                self._listener.handle_report(report)
                if link:
                    link.publish_report(report)
            await asyncio.sleep(next_cycle_s - time.monotonic())
