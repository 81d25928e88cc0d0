"""Runs a scenario's jobs on a cluster, from their submission to the end of the final drain."""

import asyncio
import gc
import math
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, contextmanager, suppress
from pathlib import Path

from streamscale.autoscaler.settings import PolicyName
from streamscale.checkpoint.manifest import RescaleMode
from streamscale.cluster.api import ClusterStatus, NodeLedgerEntry
from streamscale.cluster.metadata.factory import open_metadata_store
from streamscale.cluster.roles import CONTROLLER_GIL_SWITCH_INTERVAL_S, PYTHON_GC_THRESHOLD
from streamscale.cluster.time_slices import iterate_in_time_slices
from streamscale.errors import ClusterUnavailableError
from streamscale.scenario.bench.cluster import BenchCluster
from streamscale.scenario.bench.commits import CommitFollower
from streamscale.scenario.bench.faults import EventDriver
from streamscale.scenario.bench.observer import ClusterObserver
from streamscale.scenario.bench.progress import ProgressDisplay, ProgressSample
from streamscale.scenario.bench.resources import ResourceMonitor, list_node_pids
from streamscale.scenario.bench.steal import SpeedPlayer
from streamscale.scenario.bench.submission import JobSubmitter
from streamscale.scenario.bench.timer import RunTimer
from streamscale.scenario.bench.trace import JobTrace
from streamscale.scenario.measurements import FaultMeasurement
from streamscale.scenario.model import Scenario
from streamscale.scenario.sizing import get_node_capacity
from streamscale.storage.factory import open_store
from streamscale.transport.credentials import load_credentials

# Not a divisor of a second, so that samples see every phase of a checkpoint interval.
PROGRESS_INTERVAL_S = 0.37
RESOURCE_INTERVAL_S = 1.0
# A sampling loop sleeps at least this many times as long as a sample takes.
MIN_IDLE_RATIO = 10
# The time for the start time to reach the workers, in addition to that of the requests which set it.
START_DELAY_S = 0.5
MAX_START_MARGIN_S = 10.0
# The drain ends after this long without a commit. The checker counts the remaining events as lost.
DRAIN_STALL_TIMEOUT_S = 90.0
THREAD_COUNT = 16
# Progress is sampled for this many jobs a second, so that the threads which follow the logs get the GIL.
SAMPLED_JOBS_PER_S = 250


@contextmanager
def _limit_reader_delays() -> Iterator[None]:
    """This process's pauses would count towards the freshness of every job.

    A full collection of a fleet's traces takes a second, and a log read among busy threads waits 0.1 s for the GIL.
    """
    thresholds, switch_interval_s = gc.get_threshold(), sys.getswitchinterval()
    sys.setswitchinterval(CONTROLLER_GIL_SWITCH_INTERVAL_S)
    gc.set_threshold(PYTHON_GC_THRESHOLD, thresholds[1], PYTHON_GC_THRESHOLD)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)
        sys.setswitchinterval(switch_interval_s)


class BenchRun:
    """After execute, the public attributes hold what was observed."""

    def __init__(
        self,
        scenario: Scenario,
        cluster: BenchCluster,
        policy: PolicyName,
        rescale_mode: RescaleMode,
        display: ProgressDisplay,
    ) -> None:
        self.scenario = scenario
        self.cluster = cluster
        self.policy = policy
        self.rescale_mode = rescale_mode
        self.store = open_store(cluster.access.store_url)
        self.timer = RunTimer()
        self.traces = {job.name: JobTrace(job, scenario.table.duration_s) for job in scenario.jobs}
        self.shards: dict[str, str] = {}
        self.samples: list[ProgressSample] = []
        self.faults: list[FaultMeasurement] = []
        self.nodes: list[NodeLedgerEntry] = []
        self.deferred = Counter[str]()
        self.refused = Counter[str]()
        self.target_utilizations: dict[str, float] = {}
        self.drained_s = 0.0
        self.busy_slot_s = 0.0
        self.unreadable_record_count = 0
        capacity = get_node_capacity(scenario)
        self.resources = ResourceMonitor(cluster.local, cluster.etcd, capacity) if cluster.local else None
        self._submitter = JobSubmitter(scenario, cluster, policy, rescale_mode)
        self._display = display

    async def execute(self) -> None:
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(THREAD_COUNT))
        credentials = load_credentials(Path(self.cluster.access.credentials_directory))
        metadata = open_metadata_store(self.cluster.access.metadata_url, credentials)
        observer = ClusterObserver(self.scenario, metadata, self.timer.get_time_s)
        try:
            async with AsyncExitStack() as stack:
                stack.push_async_callback(metadata.close)
                if self.cluster.local is None:
                    stack.push_async_callback(self._submitter.cancel_jobs)
                tasks = await stack.enter_async_context(asyncio.TaskGroup())
                stack.callback(tasks.create_task(observer.follow_cluster(credentials)).cancel)
                self._display.show_phase("Starting nodes and loading the initial state")
                submitted_s = time.monotonic()
                await self._submitter.submit_jobs()
                submission_s = time.monotonic() - submitted_s  # Setting the start time takes about half as long.
                start_delay_s = START_DELAY_S + min(3 * submission_s, submission_s + MAX_START_MARGIN_S)
                self.shards = await self._submitter.wait_until_running(observer)
                follower = CommitFollower(self.store, self.shards.values(), self.traces, self.timer.get_time_s)
                stack.callback(follower.stop)
                tasks.create_task(asyncio.to_thread(follower.follow_commits))
                stack.enter_context(_limit_reader_delays())
                await self._run_traffic(observer, start_delay_s)
                await self._drain_sources()
                self.drained_s = self.timer.get_time_s()
                self.nodes = await asyncio.to_thread(self.cluster.client.get_node_ledger)
        except ExceptionGroup as group:
            error: Exception = group
            while isinstance(error, ExceptionGroup):
                error = error.exceptions[0]
            raise error from None
        self.busy_slot_s = observer.estimate_busy_slot_s()
        self.unreadable_record_count = follower.unreadable_record_count

    async def _run_traffic(self, observer: ClusterObserver, start_delay_s: float) -> None:
        if local := self.cluster.local:
            local.set_node_startup_delay(local.options.node_startup_s)
        self.timer.start_time_s = time.time() + start_delay_s
        async with AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
            if local and (speeds := self.scenario.node_speeds):
                player = SpeedPlayer(local.directory, speeds, self.timer.start_time_s, self.scenario.table.duration_s)
                stack.enter_context(player.run_process())
            tasks.create_task(self._count_decisions())
            await self._submitter.start_traffic(self.timer.start_time_s)
            await self.timer.sleep_until(0)
            tasks.create_task(self._sample_progress(observer))
            if self.resources:
                tasks.create_task(self._sample_resources(self.resources))
            await self._submitter.start_autoscaling(self.timer.start_time_s)
            if local:
                driver = EventDriver(self.scenario, local, self.cluster.etcd, observer, self.traces, self.timer)
                self.faults = await driver.run_events()

    async def _count_decisions(self) -> None:
        """Count the deferred and refused decisions from warmup_s to duration_s, and read the final headroom."""
        first = await self._get_status_at(self.scenario.table.warmup_s)
        last = await self._get_status_at(self.scenario.table.duration_s)
        self.deferred = Counter(last.deferred) - Counter(first.deferred)
        self.refused = Counter(last.refused) - Counter(first.refused)
        for name in self.traces:
            if headroom := (await asyncio.to_thread(self.cluster.client.get_job, name)).headroom:
                self.target_utilizations[name] = headroom.target_utilization

    async def _get_status_at(self, time_s: float) -> ClusterStatus:
        """Return the first status from time_s on. While no controller runs, its counts do not change."""
        await self.timer.sleep_until(time_s)
        client = self.cluster.client
        while self.timer.get_time_s() < self.scenario.table.duration_s:
            with suppress(ClusterUnavailableError):
                return await asyncio.to_thread(client.get_cluster_status)
        return await asyncio.to_thread(client.get_cluster_status)

    async def _sample_resources(self, resources: ResourceMonitor) -> None:
        time_s = -math.inf
        while time_s < self.scenario.table.duration_s:
            await asyncio.to_thread(resources.sample_processes, time_s := self.timer.get_time_s())
            if self.cluster.pinner and self.cluster.local:
                self.cluster.pinner.pin_nodes(await asyncio.to_thread(list_node_pids, self.cluster.local))
            await self._sleep_after_sample(time_s, RESOURCE_INTERVAL_S)

    async def _sample_progress(self, observer: ClusterObserver) -> None:
        time_s, first_job, traces = -math.inf, self.scenario.jobs[0], self.traces.values()
        while time_s < (duration_s := self.scenario.table.duration_s):
            time_s = min(self.timer.get_time_s(), duration_s)
            source_rate, freshness_values_s = 0, []
            async for trace in iterate_in_time_slices(traces, 1 / SAMPLED_JOBS_PER_S):
                source_rate += trace.count_appended(max(time_s, 1)) - trace.count_appended(time_s - 1)
                freshness_values_s.append(trace.get_current_freshness_s(min(self.timer.get_time_s(), duration_s)))
            sample = ProgressSample(
                time_s,
                source_rate,
                observer.get_backlog(),
                max(freshness_values_s),
                observer.count_used_nodes(),
                {
                    "+".join(first_job.graph.groups[name].operators): len(slots)
                    for name, slots in observer.summaries[first_job.name].placement.items()
                },
                sum(each > self.scenario.table.freshness_target_s for each in freshness_values_s),
            )
            self.samples.append(sample)
            self._display.show_sample(sample)
            await self.timer.sleep_until(min(time_s + PROGRESS_INTERVAL_S, duration_s))

    async def _sleep_after_sample(self, started_s: float, interval_s: float) -> None:
        interval_s = max(interval_s, (self.timer.get_time_s() - started_s) * MIN_IDLE_RATIO)
        await self.timer.sleep_until(min(started_s + interval_s, self.scenario.table.duration_s))

    async def _drain_sources(self) -> None:
        table, traces = self.scenario.table, self.traces.values()
        self._display.show_phase("Draining the sources")
        appended_count = sum(trace.count_appended(table.duration_s) for trace in traces)
        previous_count, deadline_s = -1, math.inf
        while (count := sum(trace.count_covered() for trace in traces)) < appended_count:
            if count != previous_count:
                previous_count = count
                deadline_s = time.monotonic() + DRAIN_STALL_TIMEOUT_S + table.checkpoint_interval_s
            if time.monotonic() > deadline_s:
                self._display.show_phase(f"The drain stalled with {appended_count - count:,} events unprocessed")
                return
            await asyncio.sleep(0.1)
