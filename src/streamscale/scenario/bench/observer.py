"""The cluster's state as its metadata store and coordinators report it. It needs no controller."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Collection
from contextlib import ExitStack, closing

from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.autoscaler.samples import subtract_counters
from streamscale.cluster.controller.election import LeaderRecord
from streamscale.cluster.controller.subscriptions import follow_summaries
from streamscale.cluster.metadata.base import MetadataStore
from streamscale.cluster.metadata.mirror import PrefixMirror
from streamscale.cluster.records import (
    JOB_PREFIX,
    LEADER_KEY,
    SHARD_PREFIX,
    JobRecord,
    JobSummary,
    ShardLease,
    decode_record,
)
from streamscale.graph.assignment import get_node_ids
from streamscale.scenario.model import Scenario
from streamscale.transport.credentials import Credentials

# An older summary is from a coordinator that has failed, so its rescale may have ended.
MAX_SUMMARY_AGE_S = 1.5


class ClusterObserver:
    def __init__(self, scenario: Scenario, metadata: MetadataStore, get_time_s: Callable[[], float]) -> None:
        self.summaries: dict[str, JobSummary] = {}
        self._scenario = scenario
        self._jobs = {job.name: job for job in scenario.jobs}
        self._metadata = metadata
        self._get_time_s = get_time_s
        self._mirrors = {prefix: PrefixMirror(metadata, prefix) for prefix in (JOB_PREFIX, SHARD_PREFIX, LEADER_KEY)}
        self._rescale_reported = asyncio.Event()
        # By (job, operator): the latest counters, and the measured time that they cover with its busy time.
        self._counters: dict[tuple[str, str], tuple[tuple[int, int], OperatorMetrics]] = {}
        self._covered_s: dict[tuple[str, str], float] = defaultdict(float)
        self._busy_s: dict[tuple[str, str], float] = defaultdict(float)

    async def follow_cluster(self, credentials: Credentials) -> None:
        with ExitStack() as stack:
            for mirror in self._mirrors.values():
                await stack.enter_context(closing(mirror)).start()
            await follow_summaries(self._metadata, credentials, self._add_summary)

    def get_job_record(self, job: str) -> JobRecord | None:
        entry = self._mirrors[JOB_PREFIX].entries.get(JOB_PREFIX + job)
        return decode_record(entry.value, JobRecord) if entry else None

    def get_coordinator_id(self, job: str) -> str | None:
        record = self.get_job_record(job)
        entry = self._mirrors[SHARD_PREFIX].entries.get(SHARD_PREFIX + record.shard) if record else None
        return decode_record(entry.value, ShardLease).coordinator_id if entry else None

    def get_controller_id(self) -> str | None:
        entry = self._mirrors[LEADER_KEY].entries.get(LEADER_KEY)
        return decode_record(entry.value, LeaderRecord).controller_id if entry else None

    def get_node_ids(self, job: str) -> set[str]:
        """Return the nodes that the job runs on or is moving to."""
        record = self.get_job_record(job)
        requested = record.rescale.placement if record and record.rescale else {}
        return get_node_ids(self.summaries[job].placement) | get_node_ids(requested)

    def is_running(self, job: str) -> bool:
        return job in self.summaries and self.summaries[job].state == "running"

    def count_used_nodes(self) -> int:
        return len({node_id for summary in self.summaries.values() for node_id in get_node_ids(summary.placement)})

    def get_backlog(self) -> int:
        """Return the events that sources last reported as unread."""
        return sum(metrics.backlog for _, metrics in self._counters.values())

    def estimate_busy_slot_s(self) -> float:
        """Return the busy time after the warmup. Time without metrics counts at the operator's mean load."""
        mean_load = sum(busy_s / self._covered_s[key] for key, busy_s in self._busy_s.items())
        return mean_load * (self._scenario.table.duration_s - self._scenario.table.warmup_s)

    def find_rescale(self, jobs: Collection[str], phase: str | None = None) -> tuple[str, str] | None:
        """Return (job, current phase) of a rescale of one of jobs that is in flight, and in phase if given."""
        for job in jobs:
            summary = self.summaries[job]
            if summary.rescale and summary.rescale.phases and time.time() - summary.time_s <= MAX_SUMMARY_AGE_S:
                current_phase = summary.rescale.phases[-1][0]
                if phase in (None, current_phase):
                    return job, current_phase
        return None

    async def wait_for_rescale(self, jobs: Collection[str], phase: str | None) -> tuple[str, str]:
        while (found := self.find_rescale(jobs, phase)) is None:
            self._rescale_reported.clear()
            await self._rescale_reported.wait()
        return found

    def _add_summary(self, summary: JobSummary) -> None:
        if summary.name not in self._jobs or summary.attempt < self.summaries.get(summary.name, summary).attempt:
            return
        self.summaries[summary.name] = summary
        if summary.rescale:
            self._rescale_reported.set()
        if summary.metrics and summary.placement:
            for operator, metrics in summary.metrics.operators.items():
                self._add_metrics(summary, operator, (summary.metrics.attempt, summary.metrics.generation), metrics)

    def _add_metrics(
        self, summary: JobSummary, operator: str, origin: tuple[int, int], metrics: OperatorMetrics
    ) -> None:
        key, table = (summary.name, operator), self._scenario.table
        previous_origin, previous = self._counters.get(key, (origin, metrics))
        self._counters[key] = (origin, metrics)
        if previous_origin != origin:
            previous = OperatorMetrics(metrics.subtask_count)
        is_comparable = previous.subtask_count == metrics.subtask_count and metrics.elapsed_s > previous.elapsed_s
        if is_comparable and table.warmup_s < self._get_time_s() <= table.duration_s:
            parallelism = len(summary.placement[self._jobs[summary.name].graph.group_names[operator]])
            interval = subtract_counters(metrics, previous)
            self._covered_s[key] += interval.duration_s
            self._busy_s[key] += interval.busy_s * parallelism / metrics.subtask_count
