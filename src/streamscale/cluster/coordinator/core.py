"""A whole coordinator without I/O: routes events to the jobs of its shards, and keeps their timers.

The driver calls the event methods, then advance_jobs, and then carries out `instructions`.
"""

import heapq
import math
import traceback
from collections.abc import Callable, Iterable

from streamscale.checkpoint.manifest import Manifest
from streamscale.checkpoint.shard_state import ShardState
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.instructions import Instructions
from streamscale.cluster.coordinator.job import JobMachine
from streamscale.cluster.coordinator.nodes import NodeTable
from streamscale.cluster.coordinator.states import WithAttempt
from streamscale.cluster.coordinator.tick_batching import can_delay_entry
from streamscale.cluster.coordinator.transitions import has_stopped
from streamscale.cluster.coordinator.workers import WorkerSet
from streamscale.cluster.node_protocol import UNKNOWN_ATTEMPT, NodeReport, NodeStatus, WorkersSet
from streamscale.cluster.records import JobRecord, JobSummary
from streamscale.graph.assignment import Slot
from streamscale.protocol.worker import MetricsReport

INTERNAL_ERROR = "internal error in the coordinator"


class CoordinatorCore:
    def __init__(self, now_s: float, get_system_time_s: Callable[[], float] = lambda: math.inf) -> None:
        self._get_system_time_s = get_system_time_s
        self.instructions = Instructions()
        self.nodes = NodeTable(now_s)
        self.records: dict[str, tuple[JobRecord, int]] = {}  # of all shards, with their revisions
        self.job_names: dict[str, list[str]] = {}  # of all shards, by shard
        self.jobs: dict[str, JobMachine] = {}
        self.store_errors: dict[str, str] = {}  # by shard: why its log cannot be written
        self.log_errors: dict[str, str] = {}  # by shard: why its log cannot be taken over by any coordinator
        self._shards: dict[str, ShardState] = {}
        self._suspect_ids: set[str] = set()
        self._due_jobs: dict[str, None] = {}  # an ordered set
        self._timers: list[tuple[float, str]] = []  # a heap; an item counts only if it matches _timer_times_s
        self._timer_times_s: dict[str, float] = {}

    def update_record(self, record: JobRecord, revision: int, now_s: float) -> None:
        if record.name not in self.records:
            self.job_names.setdefault(record.shard, []).append(record.name)
        elif revision <= self.records[record.name][1]:
            return
        self.records[record.name] = (record, revision)
        if record.name in self.jobs:
            self.jobs[record.name].handle_record(record, revision, now_s)
            self._due_jobs[record.name] = None
        elif record.shard in self._shards:
            self._add_job(record.name, now_s)

    def remove_job(self, name: str) -> None:
        """Forget a job whose record was deleted."""
        if name in self.records:
            record, _ = self.records.pop(name)
            self.job_names[record.shard].remove(name)
            self.jobs.pop(name, None)

    def find_stale_records(self, state: ShardState) -> list[str]:
        """Return the jobs whose previous coordinator saw a later record. Read those again before add_shard."""
        jobs = state.jobs.items()
        return [name for name, job in jobs if name not in self.records or self.records[name][1] < job.record_revision]

    def add_shard(self, shard: str, state: ShardState, now_s: float) -> None:
        """Start coordinating a shard whose log has been taken over. The driver applies each entry to state."""
        self._shards[shard] = state
        for name in self.job_names.get(shard, ()):
            self._add_job(name, now_s)

    def remove_shard(self, shard: str) -> None:
        """Forget a shard. Its workers keep their state for the next coordinator."""
        self._shards.pop(shard, None)
        self.store_errors.pop(shard, None)
        self.log_errors.pop(shard, None)
        self.instructions.commits.pop(shard, None)
        for name in self.job_names.get(shard, ()):
            self.jobs.pop(name, None)

    def handle_entry(self, entry: Manifest) -> None:
        """The log has committed entry, and it has been applied to the shard's state."""
        for commit in entry.commits:
            if job := self.jobs.get(commit.job):
                job.handle_commit(commit)
                self._due_jobs[commit.job] = None

    def add_node(self, node_id: str, status: NodeStatus, now_s: float) -> None:
        self.nodes.add_node(node_id, status, now_s)
        self._check_hosted_jobs(node_id, status)

    def remove_node(self, node_id: str, now_s: float) -> None:
        self.nodes.remove_node(node_id)
        self.instructions.commands.pop(node_id, None)
        has_ended_attempt = self._fail_node(node_id, f"node {node_id} was lost", now_s)
        if has_ended_attempt and not self.nodes.liveness.is_in_grace_period(now_s):
            self.nodes.flaps.record_loss(node_id, now_s)

    def prepare_for_losses(self, now_s: float) -> None:
        """Call it at each check of liveness, before its probes. Nodes that fail together take a few to be suspected."""
        if self.nodes.liveness.has_unprobed_suspect():
            return
        previous, self._suspect_ids = self._suspect_ids, self.nodes.liveness.get_unanswered_suspects()
        if self._suspect_ids and self._suspect_ids != previous:
            for job in self.jobs.values():
                if not self._suspect_ids.isdisjoint(job.context.workers.reservations):
                    job.handle_suspected_nodes(self._suspect_ids, now_s)

    def stop_for_handover(self, shard: str, resume_at_s: float) -> None:
        """Have the shard's jobs commit what they have read, and read no more until resume_at_s."""
        for name in self.jobs.keys() & self.job_names.get(shard, ()):
            self.jobs[name].stop_for_handover(resume_at_s)
            self._due_jobs[name] = None

    def is_ready_for_handover(self, shard: str) -> bool:
        states = (self.jobs[name].state for name in self.jobs.keys() & self.job_names.get(shard, ()))
        attempts = (state.attempt for state in states if isinstance(state, WithAttempt))
        return shard in self.store_errors or all(has_stopped(each) or each.is_stalled() for each in attempts)

    def handle_store_probe(self, has_succeeded: bool, now_s: float) -> None:
        """The driver has written to the checkpoint store, because nodes.store_faults.needs_write()."""
        detector = self.nodes.store_faults
        suspects = detector.get_suspects()
        attempts = (job.state.attempt for job in self.jobs.values() if isinstance(job.state, WithAttempt))
        if any(attempt.has_checkpoint and not suspects.isdisjoint(attempt.get_node_ids()) for attempt in attempts):
            detector.reset_backoff()
        for node_id in detector.record_write(has_succeeded, now_s):
            self._fail_node(node_id, detector.faults[node_id], now_s)

    def handle_report(self, node_id: str, report: NodeReport, now_s: float) -> None:
        self.nodes.liveness.record_heartbeat(node_id, now_s)
        if report.status is not None:
            self._handle_status(node_id, report.status, now_s)
        for event in report.events:
            job = self.jobs.get(event.job)
            if job is None:
                continue
            if isinstance(event, WorkersSet):
                job.handle_workers_set(node_id, event)
            else:
                try:
                    job.handle_worker_event(Slot(node_id, event.slot_index), event.event, now_s)
                except Exception:
                    _isolate_error(job, now_s)
                if isinstance(event.event, MetricsReport):
                    continue
            self._due_jobs[event.job] = None

    def advance_jobs(self, now_s: float) -> float:
        """Advance the jobs that had an event or whose timer expired. Return the time of the next timer."""
        while self._timers and self._timers[0][0] <= now_s:
            time_s, name = heapq.heappop(self._timers)
            if self._timer_times_s.get(name) == time_s:
                del self._timer_times_s[name]
                self._due_jobs[name] = None
        due_jobs, self._due_jobs = self._due_jobs, {}
        for name in due_jobs:
            if job := self.jobs.get(name):
                try:
                    time_s = job.advance(now_s)
                except Exception:
                    time_s = _isolate_error(job, now_s)
                if time_s < self._timer_times_s.get(name, math.inf):
                    self._timer_times_s[name] = time_s
                    heapq.heappush(self._timers, (time_s, name))
        return self._timers[0][0] if self._timers else math.inf

    def build_summaries(self, names: Iterable[str], now_s: float) -> list[JobSummary]:
        summaries, shard_errors = [], self.store_errors | self.log_errors
        for name in names:
            if job := self.jobs.get(name):
                summaries.append(job.build_summary(self.store_errors.get(job.context.record.shard, ""), now_s))
            elif name in self.records and (reason := shard_errors.get(self.records[name][0].shard)):
                summaries.append(JobSummary(name, now_s, "stalled", UNKNOWN_ATTEMPT, 0, {}, reason))
        return summaries

    def select_periodic_summaries(self, names: Iterable[str], now_s: float) -> list[str]:
        return [name for name in names if name not in self.jobs or self.jobs[name].needs_periodic_summary(now_s)]

    def has_lagging_job(self, shard: str, now_s: float) -> bool:
        return any(self.jobs[name].is_lagging(now_s) for name in self.job_names[shard] if name in self.jobs)

    def can_delay_entry(self, shard: str, now_s: float) -> bool:
        commits = self.instructions.commits.get(shard)
        return bool(commits and can_delay_entry(commits, self.jobs, self.job_names[shard], now_s))

    def has_rescaling_job(self, shard: str) -> bool:
        return any(self.records[name][0].rescale for name in self.job_names[shard] if name in self.jobs)

    def _handle_status(self, node_id: str, status: NodeStatus, now_s: float) -> None:
        had_disk_fault, was_vacating = node_id in self.nodes.disk_faults, node_id in self.nodes.vacating_ids
        self.nodes.update_status(node_id, status, now_s)
        self._check_hosted_jobs(node_id, status)
        if status.disk_error and not had_disk_fault:
            self._fail_node(node_id, f"the disk of node {node_id} has failed: {status.disk_error}", now_s)
        if status.is_vacating and not was_vacating:
            for name in self.jobs.keys() & status.jobs.keys():
                self.jobs[name].handle_vacating_node(node_id, now_s)
                self._due_jobs[name] = None

    def _fail_node(self, node_id: str, reason: str, now_s: float) -> bool:
        """Return whether any job had workers on the node."""
        names = [name for name, job in self.jobs.items() if job.handle_node_lost(node_id, reason, now_s)]
        self._due_jobs |= dict.fromkeys(names)
        return bool(names)

    def _add_job(self, name: str, now_s: float) -> None:
        record, revision = self.records[name]
        context = JobContext(
            record, revision, self._shards[record.shard], self.nodes, self.instructions, now_s, self._get_system_time_s
        )
        self.jobs[name] = JobMachine(context, now_s)
        self._due_jobs[name] = None
        self.instructions.changed_jobs.add(name)

    def _check_hosted_jobs(self, node_id: str, status: NodeStatus) -> None:
        for name in status.jobs:
            if job := self.jobs.get(name):
                job.handle_hosted_workers(node_id)
            elif name not in self.records:
                self._stop_deleted_job(name, node_id)

    def _stop_deleted_job(self, name: str, node_id: str) -> None:
        for state in self._shards.values():
            if (committed := state.jobs.get(name)) and committed.is_deleted:
                WorkerSet(name, self.nodes, self.instructions).stop_stray_workers(committed.attempt, node_id)


def _isolate_error(job: JobMachine, now_s: float) -> float:
    """Fail only the job. A crash would stop every other job, and then each coordinator that took over."""
    return job.handle_internal_error(f"{INTERNAL_ERROR}\n{traceback.format_exc()}", now_s)
