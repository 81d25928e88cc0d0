"""Simulated coordinators, which run the real CoordinatorCore and ManifestLog, and model agents."""

import math
from functools import partial

from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.log import FencedError
from streamscale.checkpoint.reader import CommitReader
from streamscale.cluster.agent.epoch_reports import EpochReportCollector
from streamscale.cluster.coordinator.core import CoordinatorCore
from streamscale.cluster.coordinator.rescaling.requests import clear_request
from streamscale.cluster.node_protocol import (
    ALL_SLOTS,
    HEARTBEAT_INTERVAL_S,
    HostedJob,
    NodeReport,
    NodeStatus,
    Relay,
    RelayedEvent,
    SetWorkers,
    WorkersSet,
)
from streamscale.graph.assignment import Slot
from streamscale.protocol.worker import EpochDone, Failed, StartEpoch
from streamscale.scheduler.demand import NodeCapacity
from streamscale.storage.base import StoreUnavailableError
from tests.cluster.coordinator.simulation.runtime import Channel, Process
from tests.cluster.coordinator.simulation.worker import ModelWorker
from tests.support.manifest_log import take_over_log

JOB = "job"
SHARD = "shard"
CAPACITY = NodeCapacity(slot_count=2, memory_bytes=1 << 30, disk_bytes=1 << 30)


class Link:
    """A connection between an agent and a coordinator."""

    def __init__(self, agent, coordinator):
        self.agent, self.coordinator = agent, coordinator
        self.to_agent, self.to_coordinator = Channel(agent), Channel(coordinator)
        self.is_open = True

    def send_report(self, report):
        self.to_coordinator.send(self.coordinator.handle_report, self, report)

    def close(self):
        self.is_open = False
        self.to_coordinator.send(self.coordinator.drop_link, self)


class SimulatedCoordinator(Process):
    """It takes over the shard whenever it is told to, as if leases were arbitrarily wrong."""

    def __init__(self, cluster, writer_id):
        super().__init__(cluster.scheduler)
        self.core = CoordinatorCore(self.scheduler.now_s)
        self._cluster = cluster
        self.writer_id = writer_id
        self._log = None
        self._is_writing = False
        self._links = {}
        self._timer_s = math.inf
        self.schedule_step(0, self._run_tick)

    def take_over(self):
        try:
            self._log = take_over_log(ShardObjects(self._cluster.store, SHARD))
        except (StoreUnavailableError, FencedError):
            self.schedule_step(0.1, self.take_over)
            return
        if self.core.find_stale_records(self._log.state):
            self.update_record(self._cluster.revision)
        self.core.add_shard(SHARD, self._log.state, self.scheduler.now_s)

    def update_record(self, revision):
        self.core.update_record(self._cluster.records[revision], revision, self.scheduler.now_s)

    def handle_hello(self, link, status):
        if previous := self._links.get(link.agent.node_id):
            self.drop_link(previous)
        self._links[link.agent.node_id] = link
        self.core.add_node(link.agent.node_id, status, self.scheduler.now_s)

    def handle_report(self, link, report):
        if self._links.get(link.agent.node_id) is link:
            self.core.handle_report(link.agent.node_id, report, self.scheduler.now_s)

    def drop_link(self, link):
        link.is_open = False
        if self._links.get(link.agent.node_id) is link:
            del self._links[link.agent.node_id]
            self.core.remove_node(link.agent.node_id, self.scheduler.now_s)

    def finish_step(self):
        if not self.is_alive:
            return
        cluster, instructions, now_s = self._cluster, self.core.instructions, self.scheduler.now_s
        timer_s = self.core.advance_jobs(now_s)
        if timer_s < self._timer_s or self._timer_s <= now_s:
            self._timer_s = timer_s
            self.scheduler.call_at(timer_s, self.run_step, lambda: None)
        for node_id, commands in instructions.commands.items():
            link = self._links[node_id]
            link.to_agent.send(link.agent.handle_commands, link, commands)
        instructions.commands.clear()
        if not self._is_writing and (commits := instructions.commits.pop(SHARD, None)):
            self._is_writing = True
            self.schedule_step(self.scheduler.draw_delay_s(), self._write_entry, self._log.create_entry(commits))
        if rescale := instructions.ended_rescales.pop(JOB, None):
            self.schedule_step(self.scheduler.draw_delay_s(), self._clear_rescale, rescale)
        cluster.log_messages += [message for _, message in instructions.log_messages]
        instructions.log_messages.clear()
        if instructions.changed_jobs:
            instructions.changed_jobs.clear()
            self._send_summary()
            cluster.handle_transition(self)

    def _write_entry(self, entry):
        try:
            self._log.write_entry(entry)
            if self._log.has_folds():
                self._log.write_folds()
        except StoreUnavailableError:
            self.schedule_step(0.2, self._write_entry, entry)
        except FencedError:
            self.is_alive = False
            # A reader that was paused together with this coordinator resumes at the same position.
            reader = CommitReader(self._cluster.store, SHARD, after_sequence=entry.sequence - 1)
            self._cluster.acknowledged_commits += reader.read_commits()
        else:
            self._cluster.acknowledged_commits += entry.commits
            self.schedule_step(self.scheduler.draw_delay_s(), self._confirm_entry, entry)

    def _confirm_entry(self, entry):
        self._is_writing = False
        self._log.apply_entry(entry)
        self.core.handle_entry(entry)

    def _clear_rescale(self, rescale):
        if cleared := clear_request(self._cluster.record, rescale):
            self._cluster.compare_and_swap(self._cluster.revision, cleared)

    def _run_tick(self):
        for node_id in self.core.nodes.liveness.find_silent_nodes(self.scheduler.now_s):
            self.drop_link(self._links[node_id])
        self.core.prepare_for_losses(self.scheduler.now_s)
        self.core.nodes.liveness.plan_probes()
        self._send_summary()
        self.schedule_step(0.25, self._run_tick)

    def _send_summary(self):
        """A real controller keeps the highest attempt. During faults the simulated ones take any summary."""
        latest = self._cluster.summary
        for summary in self.core.build_summaries([JOB], self.scheduler.now_s):
            if self.scheduler.has_faults or latest is None or summary.attempt >= latest.attempt:
                self._cluster.summary = summary


class ModelAgent(Process):
    def __init__(self, cluster, node_id):
        super().__init__(cluster.scheduler)
        self.node_id = node_id
        self.workers = {}
        self.links = {}
        self.refusal = ""
        self.status_fields = {}  # of NodeStatus
        self._cluster = cluster
        self.reservations = {}
        self._attempt = 0
        self._job_link = None
        self._epoch_reports = EpochReportCollector()
        self.schedule_step(0, self._send_heartbeats)
        self.schedule_step(0, self._run_workers)

    def crash(self):
        self.is_alive = False
        for link in self.links.values():
            link.close()

    def kill_worker(self, slot_index):
        del self.workers[slot_index]
        self._send_event(slot_index, Failed(self._attempt, "the worker was killed"))

    def handle_commands(self, link, commands):
        for command in commands:
            if command.attempt < self._attempt:
                continue
            if command.attempt != self._attempt:
                self._epoch_reports = EpochReportCollector()
            if isinstance(command, Relay) and isinstance(command.command, StartEpoch):
                self._epoch_reports.expect_reports(command.command, command.slot_indexes)
            self._attempt, self._job_link = command.attempt, link
            if isinstance(command, SetWorkers):
                self._set_workers(link, command)
                continue
            for index, worker_command in command.list_worker_commands():
                if index in self.workers:
                    self.workers[index].handle_command(worker_command)

    def _set_workers(self, link, command):
        refusal = self.refusal or "injected refusal" * self.scheduler.draw_fault(0.02)
        if command.request_id and refusal:
            link.send_report(NodeReport([WorkersSet(JOB, command.attempt, command.request_id, {}, refusal)]))
            return
        self.workers = {index: worker for index, worker in self.workers.items() if index in command.workers}
        self.reservations = {index: spec.reservation for index, spec in command.workers.items()}
        if not command.request_id:
            return
        for index, spec in command.workers.items():
            worker = self.workers.get(index)
            if worker is None or worker.program != command.program or worker.attempt < spec.min_attempt:
                slot, emit = Slot(self.node_id, index), partial(self._emit_event, index)
                self.workers[index] = ModelWorker(self._cluster.data, slot, command.program, command.attempt, emit)
        addresses = {index: worker.address for index, worker in self.workers.items()}
        attempts = {index: worker.attempt for index, worker in self.workers.items() if worker.deploy}
        link.send_report(NodeReport([WorkersSet(JOB, command.attempt, command.request_id, addresses, "", attempts)]))

    def _emit_event(self, slot_index, event):
        if isinstance(event, EpochDone) and event.segments:
            self.schedule_step(self.scheduler.draw_delay_s(), self._send_event, slot_index, event)
        else:
            self._send_event(slot_index, event)
        if self.scheduler.draw_fault(0.1):
            self.schedule_step(self.scheduler.random.uniform(0, 1.5), self._send_event, slot_index, event)

    def _send_event(self, slot_index, event):
        if isinstance(event, EpochDone):
            for merged, _ in self._epoch_reports.add_report(slot_index, event):
                report = NodeReport([RelayedEvent(JOB, ALL_SLOTS, merged)])
                self._job_link.send_report(report)
                if self.scheduler.draw_fault(0.1):
                    self.schedule_step(self.scheduler.random.uniform(0, 1.5), self._job_link.send_report, report)
        else:
            self._job_link.send_report(NodeReport([RelayedEvent(JOB, slot_index, event)]))

    def _run_workers(self):
        for worker in self.workers.values():
            worker.make_progress()
        self.schedule_step(self.scheduler.random.uniform(0.02, 0.15), self._run_workers)

    def _get_status(self):
        reservations = {index: self.reservations[index] for index in self.workers}
        return NodeStatus(
            CAPACITY, {JOB: HostedJob(self._attempt, reservations)} if reservations else {}, **self.status_fields
        )

    def _send_heartbeats(self):
        for coordinator in self._cluster.list_coordinators():
            link = self.links.get(coordinator)
            if link and link.is_open:
                link.send_report(NodeReport([], self._get_status()))
            else:
                link = self.links[coordinator] = Link(self, coordinator)
                link.to_coordinator.send(coordinator.handle_hello, link, self._get_status())
        self.schedule_step(HEARTBEAT_INTERVAL_S, self._send_heartbeats)
