"""The leader's state and its periodic work, for the length of one term."""

import asyncio
import itertools
import math
import statistics
import time
from collections import deque
from collections.abc import AsyncIterator, Collection, Sequence
from contextlib import asynccontextmanager, closing, suppress

import structlog
from msgspec.structs import replace

from streamscale.autoscaler.settings import DAY_S
from streamscale.cluster.api import JobStatus, SavingBasis, TimelinePoint
from streamscale.cluster.config import ControllerConfig, LocalProviderConfig
from streamscale.cluster.controller.agents import Agents
from streamscale.cluster.controller.archive import FLEET_NAME, Archive
from streamscale.cluster.controller.autoscaling import AutoscalingDriver
from streamscale.cluster.controller.deleted_jobs import find_orphaned_names
from streamscale.cluster.controller.election import LeadershipLostError, Term
from streamscale.cluster.controller.external_jobs import ExternalJobs
from streamscale.cluster.controller.job_table import JobTable
from streamscale.cluster.controller.nodes import NodeManager
from streamscale.cluster.controller.saving import StaticAllocation, estimate_allocation, measure_saving
from streamscale.cluster.controller.subscriptions import follow_encoded_summaries
from streamscale.cluster.controller.team_table import TeamTable
from streamscale.cluster.controller.team_usage import UsageMeter
from streamscale.cluster.controller.timeline import Timeline
from streamscale.cluster.controller.tracked_job import SUMMARY_TIMEOUT_S, TrackedJob
from streamscale.cluster.controller.upgrades import Upgrades
from streamscale.cluster.controller.version_gate import VersionGate
from streamscale.cluster.decision_history import create_entry
from streamscale.cluster.providers.factory import create_provider
from streamscale.cluster.records import JobRecord
from streamscale.cluster.team_api import TeamUsage
from streamscale.cluster.time_slices import iterate_in_time_slices
from streamscale.storage.base import ObjectStore, StoreError
from streamscale.transport.credentials import Credentials

TICK_INTERVAL_S = 0.1
# Planning pauses for this multiple of its CPU time, which leaves the core to summaries, evaluations and the API.
PLANNING_PAUSE_FACTOR = 4.0
PLANNING_PAUSE_PER_JOB_S = 0.0015  # beyond that CPU time, at most
MAX_PLANNING_PAUSE_S = 3.0
# The median of this many cycles limits that time, so that no job waits for a pause after a wide job's search.
PLANNING_PAUSE_CYCLE_COUNT = 5
# The pause is extended up to this multiple while no job has changed or waits for a placement.
IDLE_PLANNING_PAUSE_FACTOR = 20.0
MAX_IDLE_PLANNING_PAUSE_S = 1.0
SLOW_CYCLE_S = 2.0
# All jobs are evaluated in rotation, at this rate or at the one that completes a pass in MAX_PASS_DURATION_S.
EVALUATIONS_PER_S = 250.0
MAX_PASS_DURATION_S = 18.0
PRIORITY_EVALUATIONS_PER_S = 300.0  # in a second rotation, of the jobs with TrackedJob.has_priority
# A job without new metrics is still evaluated, so that its policy can defer or follow a schedule.
IDLE_EVALUATION_INTERVAL_S = 3.5
MAX_HISTORY_WRITES_PER_S = 100
MAX_PERIODIC_WRITES_PER_S = 10
MAX_SMALL_JOB_WRITES_PER_S = 1  # besides those, for jobs without parallel subtasks, whose state matters least
PERIODIC_WRITE_INTERVAL_S = 10.0
STATIC_ESTIMATES_PER_S = 25.0  # after the first pass; each covers a whole day, so it changes slowly
SAMPLED_JOBS_PER_S = 4000.0  # for the fleet's timeline
EXPIRY_INTERVAL_S = 5.0
MANUAL_RESCALE_TIMEOUT_S = 60.0  # plus three node start-ups

logger = structlog.get_logger()


class Leader:
    def __init__(
        self,
        config: ControllerConfig,
        term: Term,
        store: ObjectStore,
        credentials: Credentials,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self.config = config
        self.store = store
        self.nodes = NodeManager(config, term, create_provider(config), credentials, tasks)
        self.archive = Archive(store, term.revision)
        self.table = JobTable(term, self.archive)
        self.teams = TeamTable(term, tasks)
        self.driver = AutoscalingDriver(self.table, self.nodes, self.archive, store, tasks)
        self.agents = Agents(
            self.table, self.nodes.mirror, credentials, isinstance(config.provider, LocalProviderConfig)
        )
        self.upgrades = Upgrades(
            self.table, store, self.agents, lambda: self.nodes.get_cluster_settings().node_capacity
        )
        self.version_gate = VersionGate(term, config.holds_cluster_version)
        self.external = ExternalJobs(term, self.archive)
        self.saving_basis = SavingBasis()
        self.team_usage: dict[str, TeamUsage] = {}
        self._cycle_lock = asyncio.Lock()  # no job is removed or exported during a cycle
        self._may_have_orphans = True
        self._deleted_records: dict[str, JobRecord | None] = {}  # of the jobs whose code or history is still stored

    def list_job_statuses(self) -> list[JobStatus]:
        now_s = time.time()
        statuses = [self._get_status(job, now_s) for job in self.table.jobs.values()]
        return statuses + [job.get_detail(now_s).status for job in self.external.jobs.values()]

    async def run_loops(self) -> None:
        self.driver.loop.grants.team_quotas = self.teams.slot_quotas
        await self.archive.load_records()
        if sizer := self.archive.records[FLEET_NAME].spare_sizer:
            self.driver.loop.provisioner.spare_pool.sizer = sizer
        if speeds := self.archive.records[FLEET_NAME].node_speeds:
            self.driver.loop.node_speeds.restore_speeds(speeds, time.time())
        async for job in iterate_in_time_slices(list(self.table.jobs.values())):
            self.driver.resolve_ended_requests(job)
        # Until a job's summary arrives, the nodes that it runs on look empty.
        deadline_s = time.monotonic() + SUMMARY_TIMEOUT_S
        jobs = [job for job in self.table.jobs.values() if job.is_active]
        while time.monotonic() < deadline_s and any(job.summary is None for job in jobs):
            await asyncio.sleep(TICK_INTERVAL_S)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._evaluate_jobs(self.table.jobs.keys(), EVALUATIONS_PER_S, MAX_PASS_DURATION_S))
            tasks.create_task(self._evaluate_jobs(self.table.priority_names, PRIORITY_EVALUATIONS_PER_S, math.inf))
            tasks.create_task(self._plan_cycles())
            tasks.create_task(self._sample_fleet())
            tasks.create_task(self._save_archive())
            tasks.create_task(self._find_orphaned_jobs())
            tasks.create_task(self._expire_records())
            tasks.create_task(self._update_saving())
            tasks.create_task(self.agents.announce_packages())

    async def _evaluate_jobs(self, names: Collection[str], rate_per_s: float, max_pass_duration_s: float) -> None:
        """names is a live view. The first pass is not paced, because every job has waited through the election."""
        for pass_index in itertools.count():
            jobs = [job for name in names if (job := self.table.jobs[name]).is_active]
            interval_s = 1 / max(rate_per_s, len(jobs) / max_pass_duration_s) if pass_index else 0.0
            async for job in iterate_in_time_slices(jobs, interval_s):
                age_s = abs(time.time() - job.evaluated_at_s)  # the clock can be set back
                if age_s >= IDLE_EVALUATION_INTERVAL_S or job.has_new_metrics:
                    self.driver.request_evaluation(job)
            await asyncio.sleep(TICK_INTERVAL_S)

    async def _plan_cycles(self) -> None:
        cpu_times_s = deque[float](maxlen=PLANNING_PAUSE_CYCLE_COUNT)
        while True:
            async with self._cycle_lock:
                started_s = time.monotonic()
                self.driver.loop.grants.team_quotas = self.teams.slot_quotas
                cpu_times_s.append(await self.driver.run_cycle())
                duration_s = time.monotonic() - started_s
            if duration_s > SLOW_CYCLE_S:
                logger.warning("slow planning cycle", duration_s=duration_s)
            await asyncio.sleep(compute_planning_pause_s(cpu_times_s, len(self.table.jobs)))
            due_s = started_s + min(duration_s * IDLE_PLANNING_PAUSE_FACTOR, MAX_IDLE_PLANNING_PAUSE_S)
            while (remaining_s := due_s - time.monotonic()) > 0 and not self.driver.has_pending_changes():
                await asyncio.sleep(min(remaining_s, TICK_INTERVAL_S))

    def _get_status(self, job: TrackedJob, now_s: float) -> JobStatus:
        return job.get_cached_status(now_s) or self.driver.build_status(job, now_s)

    async def _sample_fleet(self) -> None:
        while True:
            jobs = iterate_in_time_slices(list(self.table.jobs.values()), 1 / SAMPLED_JOBS_PER_S)
            statuses = [self._get_status(job, time.time()) async for job in jobs]
            statuses += [job.get_detail(time.time()).status for job in self.external.jobs.values()]
            point = TimelinePoint(
                t_s=time.time(),
                source_rate=sum(status.source_rate or 0.0 for status in statuses),
                backlog=sum(status.backlog or 0 for status in statuses),
                freshness_s=get_worst_freshness_s(statuses),
                node_count=sum(node.state not in ("lost", "releasing") for node in self.nodes.nodes.values()),
                mean_node_count=len(self.nodes.nodes),
            )
            self.archive.records[FLEET_NAME].timeline.add_point(point)
            await asyncio.sleep(1.0)

    async def _update_saving(self) -> None:
        records = self.archive.records
        for pass_index in itertools.count():
            allocations, meter = list(records[FLEET_NAME].deleted_allocations), UsageMeter()
            jobs = [(job, records[name].timeline) for name, job in self.table.jobs.items() if name in records]
            async for job, timeline in iterate_in_time_slices(jobs, 1 / STATIC_ESTIMATES_PER_S if pass_index else 0):
                allocations.append(self._estimate_allocation(job, timeline))
                if self.teams.records:
                    meter.add_job(self.teams.find_owner(job.name), timeline, allocations[-1], time.time())
            capacity = self.driver.loop.settings.node_capacity
            self.saving_basis = measure_saving(records[FLEET_NAME].timeline, allocations, capacity, time.time())
            self.team_usage = meter.divide_usage(self.saving_basis)
            await asyncio.sleep(1.0)

    def _estimate_allocation(self, job: TrackedJob, timeline: Timeline) -> StaticAllocation:
        settings, managed = job.record.settings, self.driver.loop.jobs.get(job.name)
        record = self.archive.records.get(job.name)
        demand = managed.demand if managed else (record and record.demand) or {}
        utilization, target_s = settings.target_utilization, settings.freshness_target_s
        return estimate_allocation(
            timeline, job.record.static_slots, utilization, job.is_active, time.time(), target_s, demand
        )

    def _retain_allocation(self, job: TrackedJob) -> None:
        """Keep a deleted job in the saving for the time in which it ran."""
        fleet, start_s = self.archive.records[FLEET_NAME], time.time() - DAY_S
        allocation = self._estimate_allocation(job, self.archive.records[job.name].timeline)
        fleet.deleted_allocations = [
            each for each in (*fleet.deleted_allocations, allocation) if each.spans_s and each.spans_s[-1][1] > start_s
        ]
        self.archive.unsaved_names.add(FLEET_NAME)

    async def _remove_deleted_jobs(self) -> None:
        for name in await self.table.find_deleted_names():
            async with self._cycle_lock:
                if (removed := self.table.jobs[name].record).desired_state == "deleted":
                    self._deleted_records[name] = removed
                else:
                    self._may_have_orphans = True
                self._retain_allocation(self.table.jobs[name])
                self.driver.remove_job(name)
                self.table.remove_job(name)
        with suppress(StoreError):  # The next call continues.
            for name, record in list(self._deleted_records.items()):
                if name not in self.table.jobs and name not in self.external.jobs:
                    await self.archive.delete_record(name)
                await self.upgrades.delete_programs(name, record)
                del self._deleted_records[name]

    async def _find_orphaned_jobs(self) -> None:
        while True:
            if self._may_have_orphans:
                self._may_have_orphans = False
                try:
                    for name in await asyncio.to_thread(find_orphaned_names, self.store, set(self.table.jobs)):
                        self._deleted_records.setdefault(name, None)
                except StoreError:
                    self._may_have_orphans = True
            await asyncio.sleep(EXPIRY_INTERVAL_S)

    async def _save_archive(self) -> None:
        """Save changed histories within a second, and all other records in rotation at a bounded rate."""
        saved_at_s: dict[str, float] = {}
        while True:
            await asyncio.sleep(1.0)
            await self._remove_deleted_jobs()  # here, so that no write of their records is in flight
            now_s = time.monotonic()
            names = [FLEET_NAME, *self.external.jobs, *(job.name for job in self.table.jobs.values() if job.is_active)]
            due = {name for name in names if now_s - saved_at_s.setdefault(name, now_s) >= PERIODIC_WRITE_INTERVAL_S}
            small = {name for name in due & self.table.jobs.keys() if not self.table.jobs[name].is_parallel}
            selected = set[str]()
            for candidates, limit in (
                (due - small, MAX_PERIODIC_WRITES_PER_S),
                (small, MAX_SMALL_JOB_WRITES_PER_S),
                (self.archive.unsaved_names, MAX_HISTORY_WRITES_PER_S),
            ):
                selected.update(sorted(candidates, key=lambda name: saved_at_s.get(name, 0.0))[:limit])
            async with self._cycle_lock:
                self.archive.records[FLEET_NAME].spare_sizer = self.driver.loop.provisioner.spare_pool.sizer
                self.archive.records[FLEET_NAME].node_speeds = self.driver.loop.node_speeds.export_speeds()
                for name in selected:
                    saved_at_s[name] = now_s
                    self.driver.export_learned_state(name)
            await asyncio.gather(*map(self.archive.save_record, selected))

    async def _expire_records(self) -> None:
        timeout_s = MANUAL_RESCALE_TIMEOUT_S + 3 * self.config.node_startup_s
        waiting_since_s: dict[tuple[str, int], float] = {}
        while True:
            await asyncio.sleep(EXPIRY_INTERVAL_S)
            now_s = time.time()
            self.external.remove_expired_jobs(now_s)
            await self.nodes.allocations.prune_ledger(now_s)
            # A manual rescale takes precedence over the policy, so one that cannot be placed must not stay.
            waiting = {
                (job.name, job.revision): job.record
                for job in self.table.jobs.values()
                if job.record.manual_parallelism
            }
            waiting_since_s = {key: waiting_since_s.get(key, now_s) for key in waiting}
            for (name, revision), record in waiting.items():
                is_expired = now_s - waiting_since_s[name, revision] > timeout_s
                if is_expired and await self.table.compare_and_swap(revision, replace(record, manual_parallelism=None)):
                    reason = f"The manual rescale could not be placed within {timeout_s:.0f} s."
                    self.archive.add_entry(name, create_entry(now_s, "refuse", reason))


def compute_planning_pause_s(cpu_times_s: Sequence[float], job_count: int) -> float:
    """cpu_times_s has those of the latest cycles, oldest first."""
    cpu_s = min(cpu_times_s[-1], statistics.median_low(cpu_times_s))
    pause_s = min(cpu_s * PLANNING_PAUSE_FACTOR, cpu_s + job_count * PLANNING_PAUSE_PER_JOB_S)
    return min(max(TICK_INTERVAL_S, pause_s), MAX_PLANNING_PAUSE_S)


def get_worst_freshness_s(statuses: list[JobStatus]) -> float | None:
    return max((status.freshness_s for status in statuses if status.freshness_s is not None), default=None)


@asynccontextmanager
async def start_leader(
    config: ControllerConfig, term: Term, store: ObjectStore, credentials: Credentials
) -> AsyncIterator[Leader]:
    """Yield the leader once it has loaded the cluster's records. It works until the block ends."""
    try:
        async with asyncio.TaskGroup() as tasks:
            leader = Leader(config, term, store, credentials, tasks)
            with closing(leader.table.mirror), closing(leader.nodes.mirror):
                await leader.table.mirror.start()
                await leader.nodes.load_allocations()
                await leader.teams.load_records()
                tasks.create_task(follow_encoded_summaries(term.metadata, credentials, leader.table.accept_summary))
                tasks.create_task(leader.run_loops())
                tasks.create_task(leader.version_gate.run())
                yield leader
                raise LeadershipLostError  # cancels the tasks
    except* LeadershipLostError:
        pass
