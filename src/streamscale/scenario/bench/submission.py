"""Submits a scenario's jobs, waits until their state is preloaded, and starts their traffic."""

import asyncio
import time
from collections.abc import Callable

import msgspec

from streamscale.autoscaler.settings import PolicyName
from streamscale.checkpoint.manifest import RescaleMode
from streamscale.cluster.records import DEFAULT_CHECKPOINT_INTERVAL_S
from streamscale.cluster.submission import SubmitRequest
from streamscale.errors import ClusterUnavailableError
from streamscale.scenario.bench.cluster import BenchCluster
from streamscale.scenario.bench.observer import ClusterObserver
from streamscale.scenario.model import Scenario, ScenarioJob
from streamscale.scenario.settings import build_job_settings
from streamscale.scenario.sizing import size_for_start
from streamscale.scenario.synthetic.clock import START_TIME_VARIABLE
from streamscale.scenario.synthetic.definition import RunParameters, build_program

MIN_STARTUP_TIMEOUT_S = 180.0
# The start-up timeout grows with the state to preload, at this rate.
MIN_PRELOAD_BYTES_PER_S = 5e6


class JobSubmitter:
    def __init__(
        self, scenario: Scenario, cluster: BenchCluster, policy: PolicyName, rescale_mode: RescaleMode
    ) -> None:
        self._scenario = scenario
        self._client = cluster.client
        self._policy = policy
        self._rescale_mode = rescale_mode
        self._demands = {job.name: size_for_start(scenario, job, policy) for job in scenario.jobs}
        self._parameters = RunParameters(
            scenario.table.duration_s,
            scenario.table.checkpoint_interval_s,
            str(cluster.local.directory.root) if cluster.local else None,
            has_steal_time=scenario.node_speeds is not None,
        )

    async def submit_jobs(self) -> None:
        """Submit every job with autoscaling paused and its sources empty."""
        await self._call_for_each_job(lambda job: self._client.submit_job(job.name, self._build_request(job)))

    async def wait_until_running(self, observer: ClusterObserver) -> dict[str, str]:
        """Return each job's shard, once all have committed their initial state."""
        table = self._scenario.table
        state_bytes = sum(group.state_bytes for demand in self._demands.values() for group in demand.values())
        timeout_s = MIN_STARTUP_TIMEOUT_S + table.cluster.node_startup_s / table.time_scale
        timeout_s += state_bytes / MIN_PRELOAD_BYTES_PER_S
        deadline_s = time.monotonic() + timeout_s
        shards = {}
        for name in self._demands:
            while not ((record := observer.get_job_record(name)) and observer.is_running(name)):
                if time.monotonic() > deadline_s:
                    status = (await asyncio.to_thread(self._client.get_job, name)).status
                    raise ClusterUnavailableError(
                        f"job {name} is {status.state} {timeout_s:.0f} s after its submission. {status.reason}"
                    )
                await asyncio.sleep(0.05)
            shards[name] = record.shard
        return shards

    async def start_traffic(self, start_time_s: float) -> None:
        variables = {START_TIME_VARIABLE: repr(start_time_s)}
        await self._call_for_each_job(lambda job: self._client.set_variables(job.name, variables))

    async def start_autoscaling(self, start_time_s: float) -> None:
        def update_settings(job: ScenarioJob) -> None:
            schedules = build_job_settings(self._scenario, job, self._policy, start_time_s).schedules
            self._client.update_settings(job.name, {"paused": False, "schedules": schedules})

        await self._call_for_each_job(update_settings)

    async def cancel_jobs(self) -> None:
        submitted = {status.name for status in await asyncio.to_thread(self._client.list_jobs)}
        await self._call_for_each_job(lambda job: job.name in submitted and self._client.cancel_job(job.name))

    def _build_request(self, job: ScenarioJob) -> SubmitRequest:
        settings = build_job_settings(self._scenario, job, self._policy)
        interval_s = self._scenario.table.checkpoint_interval_s
        return SubmitRequest(
            graph=job.graph,
            program=build_program(job, self._parameters),
            settings=msgspec.structs.replace(settings, paused=True, schedules=()),
            checkpoint_interval_s=None if interval_s == DEFAULT_CHECKPOINT_INTERVAL_S else interval_s,
            rescale_mode=self._rescale_mode,
            initial_demand=self._demands[job.name],
        )

    async def _call_for_each_job(self, function: Callable[[ScenarioJob], object]) -> None:
        await asyncio.gather(*(asyncio.to_thread(function, job) for job in self._scenario.jobs))
