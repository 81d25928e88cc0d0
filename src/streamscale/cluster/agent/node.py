"""The jobs and workers on a node: applies coordinators' commands and routes workers' events."""

import asyncio
import math
import time
from dataclasses import dataclass, field

import msgspec
import structlog

from streamscale.cluster.agent.bundler import Bundler
from streamscale.cluster.agent.coordinator_links import CoordinatorLink
from streamscale.cluster.agent.epoch_queue import EpochQueue
from streamscale.cluster.agent.epoch_reports import EpochReportCollector
from streamscale.cluster.agent.host_speed import HostSpeedMeter
from streamscale.cluster.agent.launcher import WorkerLauncher
from streamscale.cluster.agent.metrics import MetricsMerger
from streamscale.cluster.agent.reservations import WorkerAccount, compute_worker_memory_bytes, sum_reservations
from streamscale.cluster.agent.start_pacer import StartPacer, WorkerStart
from streamscale.cluster.agent.store_monitor import StoreMonitor
from streamscale.cluster.agent.worker_process import WorkerProcess
from streamscale.cluster.node_protocol import (
    ALL_SLOTS,
    HostedJob,
    NodeCommand,
    NodeStatus,
    Relay,
    RelayedEvent,
    RelayWithSegments,
    SetWorkers,
    WorkersSet,
)
from streamscale.cluster.records import ProgramRef
from streamscale.cluster.resource_limits import get_core_count
from streamscale.graph.outline import GraphOutline
from streamscale.protocol.worker import (
    Commit,
    Deploy,
    EpochDone,
    Failed,
    MetricsReport,
    PollSources,
    Progress,
    Stalled,
    StartEpoch,
    WorkerEvent,
)
from streamscale.scheduler.admission import find_refusal
from streamscale.scheduler.demand import NodeCapacity
from streamscale.storage.base import ObjectStore

# With more, the workers get a lower priority than the agent, and take turns to start.
CROWDED_WORKERS_PER_SLOT = 8
# Every coordinator decodes the whole status, so changed reservations wait this long for each job on the node.
_RESERVATION_DELAY_PER_JOB_S = 0.004

logger = structlog.get_logger()


@dataclass(eq=False)
class Worker:
    slot_index: int
    program: ProgramRef
    process: WorkerProcess
    attempt: int  # of the latest Deploy or, without one, of the command that started the worker
    outline: GraphOutline | None = None
    is_deployed: bool = False
    # The failure may have left the job's modules or connections broken, so the next attempt gets a new process.
    has_failed: bool = False
    has_long_epochs: bool = False  # see StartEpoch.spacing_s
    is_between_epochs: bool = False  # it has finished a long epoch or a poll, and needs less watching until the next
    account: WorkerAccount = field(default_factory=WorkerAccount)

    def is_in_attempt(self, attempt: int) -> bool:
        return self.is_deployed and self.attempt == attempt


@dataclass(eq=False)
class _Job:
    name: str
    link: CoordinatorLink
    workers: dict[int, Worker] = field(default_factory=dict)
    metrics: MetricsMerger = field(default_factory=MetricsMerger)
    epoch_reports: EpochReportCollector = field(default_factory=EpochReportCollector)


class Node:
    def __init__(
        self,
        node_id: str,
        capacity: NodeCapacity,
        launcher: WorkerLauncher,
        store: ObjectStore,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self.host_speed = HostSpeedMeter()
        self._node_id = node_id
        self._core_count = get_core_count()
        self._capacity = capacity
        self._launcher = launcher
        self._tasks = tasks
        self._bundler = Bundler(store, tasks, self._send_event, self._is_running)
        self._jobs: dict[str, _Job] = {}
        # Kept after a job has left the node, to fence its earlier coordinators.
        self._latest_attempts: dict[str, int] = {}
        self._hosted_jobs: dict[str, HostedJob] = {}  # for get_status
        self._hosted_jobs_due_s = 0.0  # when they are out of date
        self._is_released = False
        self._is_terminating = False
        # One more than the cores, so that none idles between two epochs.
        self._epoch_queue = EpochQueue(capacity.slot_count + 1, launcher.is_budget_exhausted)
        self._start_pacer = StartPacer(self._must_yield_to_epochs, capacity.slot_count)
        self._store_monitor = StoreMonitor(store)

    def list_workers(self) -> list[Worker]:
        return [worker for job in self._jobs.values() for worker in job.workers.values()]

    def list_worker_addresses(self, job_name: str) -> list[str]:
        workers = self._jobs[job_name].workers.values() if job_name in self._jobs else ()
        return [worker.process.address for worker in workers if worker.process.address]

    def get_status(self) -> NodeStatus:
        if time.monotonic() >= self._hosted_jobs_due_s:
            self._hosted_jobs_due_s = math.inf
            self._hosted_jobs = {
                name: HostedJob(
                    self._latest_attempts[name],
                    {slot_index: worker.account.reservation for slot_index, worker in job.workers.items()},
                )
                for name, job in self._jobs.items()
            }
        is_accepting = not (self._is_released or self._is_terminating)
        return NodeStatus(
            self._capacity, self._hosted_jobs, is_accepting, self._store_monitor.error, core_count=self._core_count
        )

    def set_released(self, is_released: bool) -> bool:
        """Return False, and change nothing, if the node cannot be released because it has workers."""
        if is_released and self._jobs:
            return False
        self._is_released = is_released
        return True

    def refuse_new_workers(self) -> None:
        self._is_terminating = True

    def queue_metrics(self) -> None:
        for job in self._jobs.values():
            self._send_due_metrics(job)

    def check_store(self) -> None:
        """Call it once per heartbeat."""
        self._store_monitor.run_tick(is_blocked=bool(self._jobs))

    def handle_command(self, link: CoordinatorLink, command: NodeCommand) -> None:
        if command.attempt < self._latest_attempts.get(command.job, 0):
            return
        job = self._jobs.get(command.job) or _Job(command.job, link)
        if command.attempt != self._latest_attempts.get(command.job):
            job.epoch_reports, self._hosted_jobs_due_s = EpochReportCollector(), 0.0
        self._latest_attempts[command.job] = command.attempt
        job.link = link
        if not isinstance(command, SetWorkers):
            self._relay_command(job, command)
        elif command.request_id and (refusal := self._find_refusal(job, command)):
            refusal = f"node {self._node_id} refused the reservation: {refusal}"
            link.send_event(WorkersSet(job.name, command.attempt, command.request_id, {}, refusal))
        else:
            self._set_workers(job, command)

    def _relay_command(self, job: _Job, relay: Relay | RelayWithSegments) -> None:
        if isinstance(relay, Relay) and isinstance(relay.command, StartEpoch):
            job.epoch_reports.expect_reports(relay.command, relay.slot_indexes)
        frames: dict[int, bytes] = {}  # by the identity of the command, which most workers share
        for slot_index, command in relay.list_worker_commands():
            # The coordinator is told about a missing worker by the Failed event of its exit.
            if (worker := job.workers.get(slot_index)) is None:
                continue
            if isinstance(command, Deploy) and not worker.is_in_attempt(command.attempt):
                worker.attempt, worker.is_deployed = command.attempt, True
                self._epoch_queue.reset_occupancy()
                self._bundler.cancel_checkpoints(job.name, slot_index)
            elif isinstance(command, StartEpoch) and command.is_checkpoint and not command.is_leaving:
                self._bundler.expect_checkpoint(job.name, slot_index, command.epoch)
            if not isinstance(command, Commit):
                worker.has_long_epochs = isinstance(command, StartEpoch | PollSources) and command.spacing_s > 0
                worker.is_between_epochs = False
            if id(command) not in frames:
                frames[id(command)] = msgspec.msgpack.encode(command)
            self._epoch_queue.send_command(worker.process, command, frames[id(command)])

    def _find_refusal(self, job: _Job, command: SetWorkers) -> str:
        if self._is_released and command.workers:
            return "it is being released"
        if self._is_terminating and command.workers.keys() - job.workers.keys():
            return "its agent is terminating"
        if not all(0 <= slot_index < self._capacity.slot_count for slot_index in command.workers):
            return f"it has {self._capacity.slot_count} slots, and slots {sorted(command.workers)} were requested"
        other_workers = (worker for worker in self.list_workers() if job.workers.get(worker.slot_index) is not worker)
        return find_refusal(
            self._capacity,
            others=sum_reservations(worker.account.get_usage(command.is_required) for worker in other_workers),
            held=sum_reservations(worker.account.reservation for worker in job.workers.values()),
            requested=sum_reservations(spec.reservation for spec in command.workers.values()),
        )

    def _set_workers(self, job: _Job, command: SetWorkers) -> None:
        is_request = command.request_id != 0
        delay_s = 0.0 if is_request else _RESERVATION_DELAY_PER_JOB_S * (len(self._jobs) - 1)
        self._hosted_jobs_due_s = min(self._hosted_jobs_due_s, time.monotonic() + delay_s)
        for worker in list(job.workers.values()):
            spec = command.workers.get(worker.slot_index)
            if spec is None or (is_request and not _is_reusable(worker, command, spec.min_attempt)):
                self._remove_worker(job, worker)
        for slot_index, spec in command.workers.items():
            if is_request and slot_index not in job.workers:
                self._add_worker(job, slot_index, command)
            if slot_index in job.workers:
                job.workers[slot_index].account.reservation = spec.reservation
        if is_request:
            self._tasks.create_task(self._reply_when_started(job.link, command, list(job.workers.values())))

    async def _reply_when_started(self, link: CoordinatorLink, command: SetWorkers, workers: list[Worker]) -> None:
        for worker in workers:
            await worker.process.start_finished.wait()
        refusal = next((self._describe_exit(worker) for worker in workers if worker.process.exit), "")
        addresses = {} if refusal else {worker.slot_index: worker.process.address for worker in workers}
        attempts = {worker.slot_index: worker.attempt for worker in workers if worker.is_deployed}
        link.send_event(WorkersSet(command.job, command.attempt, command.request_id, addresses, refusal, attempts))

    def _add_worker(self, job: _Job, slot_index: int, command: SetWorkers) -> None:
        assert command.program is not None
        process = self._launcher.create_process(job.name, lambda event: self._handle_event(job, worker, event))
        worker = job.workers[slot_index] = Worker(
            slot_index, command.program, process, command.attempt, command.outline
        )
        self._jobs[job.name] = job
        is_crowded = len(self._jobs) > CROWDED_WORKERS_PER_SLOT * self._capacity.slot_count
        is_urgent, cpu = command.is_required or command.is_relief, command.workers[slot_index].reservation.cpu
        start = WorkerStart(is_urgent, cpu, process.start_finished, lambda: process.is_killed)
        self._tasks.create_task(self._run_worker(job, worker, start if is_crowded else None))

    def _must_yield_to_epochs(self, is_urgent: bool) -> bool:
        """An urgent start delays the queued epochs as far as the freshness of their jobs allows."""
        return self._epoch_queue.has_overdue_epochs() if is_urgent else self._epoch_queue.has_waiting_epochs()

    def _remove_worker(self, job: _Job, worker: Worker) -> None:
        worker.process.kill("was stopped")
        del job.workers[worker.slot_index]
        self._epoch_queue.remove_worker(worker.process)
        self._hosted_jobs_due_s = 0.0
        job.metrics.remove_worker(worker.slot_index)
        self._bundler.cancel_checkpoints(job.name, worker.slot_index)
        if not job.workers:
            del self._jobs[job.name]

    async def _run_worker(self, job: _Job, worker: Worker, paced_start: WorkerStart | None) -> None:
        if paced_start:
            await self._start_pacer.wait_for_turn(paced_start)
        worker_exit = await self._launcher.run_process(
            worker.process, job.name, worker.slot_index, worker.program, worker.outline
        )
        if job.workers.get(worker.slot_index) is worker:
            failure = Failed(
                self._latest_attempts[job.name],
                self._describe_exit(worker),
                worker_exit.is_persistent,
                is_node_fault=worker_exit.is_node_fault,
                is_exhausted=worker_exit.is_exhausted,
                is_user_space_kill=worker_exit.is_user_space_kill,
                worker_memory_bytes=self._compute_worker_memory_bytes(job),
            )
            logger.warning("worker failed", job=job.name, reason=failure.reason)
            self._send_event(RelayedEvent(job.name, worker.slot_index, failure))
            self._remove_worker(job, worker)
        await worker.process.remove_directory()

    def _describe_exit(self, worker: Worker) -> str:
        assert worker.process.exit is not None
        return f"the worker on slot {worker.slot_index} of node {self._node_id} {worker.process.exit.reason}"

    def _handle_event(self, job: _Job, worker: Worker, event: WorkerEvent) -> None:
        if job.workers.get(worker.slot_index) is not worker:
            return
        if isinstance(event, MetricsReport):
            worker.account.record_metrics(event)
            if metrics := next(iter(event.operators.values()), None):
                metrics.core_wait_s += self._epoch_queue.get_total_delay_s(worker.process)
            worker.is_between_epochs = worker.has_long_epochs
            job.metrics.add_report(worker.slot_index, event, asyncio.get_running_loop().time())
            self._send_due_metrics(job)
        elif not isinstance(event, EpochDone):
            worker.has_long_epochs &= not isinstance(event, Progress)
            self._send_event(RelayedEvent(job.name, worker.slot_index, event))
            if isinstance(event, Failed) and event.is_persistent:
                worker.has_failed = True
        else:
            self._epoch_queue.finish_epoch(worker.process, event)
            if self._is_running(job.name, event.attempt):
                deadline_s = self._epoch_queue.get_write_deadline_s(worker.process)
                self._bundler.add_event(job.name, worker.slot_index, event, deadline_s)

    def _send_due_metrics(self, job: _Job) -> None:
        now_s = asyncio.get_running_loop().time()
        if not job.metrics.is_due(now_s):
            return
        for report in job.metrics.take_reports(now_s, self.host_speed.speed, self._epoch_queue.get_occupancy()):
            report.worker_memory_bytes = self._compute_worker_memory_bytes(job)
            self._send_event(RelayedEvent(job.name, ALL_SLOTS, report))

    def _compute_worker_memory_bytes(self, job: _Job) -> int:
        accounts = [worker.account for worker in job.workers.values()]
        return compute_worker_memory_bytes(accounts, self._capacity.memory_bytes)

    def _send_event(self, relayed: RelayedEvent) -> None:
        if (job := self._jobs.get(relayed.job)) is None:
            return
        event = relayed.event
        if isinstance(event, EpochDone):
            for merged, is_urgent in job.epoch_reports.add_report(relayed.slot_index, event):
                job.link.send_event(RelayedEvent(job.name, ALL_SLOTS, merged), is_urgent)
        elif isinstance(event, Failed) and self._launcher.is_disk_full():
            failure = msgspec.structs.replace(event, is_node_fault=True)
            job.link.send_event(RelayedEvent(job.name, relayed.slot_index, failure))
        else:
            job.link.send_event(relayed)
            if isinstance(event, Stalled) and event.reason:
                self._store_monitor.test_writes()

    def _is_running(self, job_name: str, attempt: int) -> bool:
        return job_name in self._jobs and self._latest_attempts[job_name] == attempt


def _is_reusable(worker: Worker, command: SetWorkers, min_attempt: int) -> bool:
    # A failure can be reported after the next attempt has adopted the worker. Replacing it would end that attempt.
    is_healthy = not worker.process.is_killed and (not worker.has_failed or worker.is_in_attempt(command.attempt))
    has_same_job = (worker.program, worker.outline) == (command.program, command.outline)
    return is_healthy and has_same_job and worker.attempt >= min_attempt
