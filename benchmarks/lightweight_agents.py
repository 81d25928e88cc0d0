"""Many node agents in one process, whose workers are stubs that acknowledge epochs without processing records.

Everything else is the real agent: registration, connections, reservations, metric merging and bundle uploads.
"""

import asyncio
import gc
import random
import time
from typing import NamedTuple

import msgspec
import numpy as np
import uvloop
import xxhash

from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.checkpoint.references import OutputInfo, SegmentInfo
from streamscale.cluster.agent.coordinator_links import CoordinatorLinks
from streamscale.cluster.agent.node import Node
from streamscale.cluster.agent.registration import keep_registered
from streamscale.cluster.agent.release import serve_release_requests
from streamscale.cluster.metadata.factory import open_metadata_store
from streamscale.cluster.node_protocol import HEARTBEAT_INTERVAL_S, AgentHello
from streamscale.cluster.records import NodeRecord
from streamscale.cluster.roles import PYTHON_GC_THRESHOLD
from streamscale.graph.assignment import Slot
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.logs import configure_logging
from streamscale.protocol import worker as protocol
from streamscale.protocol.deploy_bases import DeployBases
from streamscale.scheduler.demand import NodeCapacity
from streamscale.storage.factory import open_store
from streamscale.versions import PROTOCOL_VERSION

GRAPH = JobGraph(
    (
        OperatorSpec("events", "source"),
        OperatorSpec("count", "keyed", (Edge("events", "hash"),)),
        OperatorSpec("output", "sink", (Edge("count", "forward"),)),
    ),
    key_group_count=64,
)
STATE_BYTES = 1 << 20
COMPACTION_INTERVAL = 10  # checkpoints
PAYLOAD = bytes(2048)  # of each state segment and output part; a node's output is then too large for the manifest

command_decoder = msgspec.msgpack.Decoder(protocol.WorkerCommand)


class Fleet(NamedTuple):
    capacity: NodeCapacity
    jobs_per_node: int
    record_rate: int  # of each job
    busy_fractions: dict[str, float]


FLEETS = {
    # Two jobs fill a slot at the target utilization.
    "medium": Fleet(NodeCapacity(2, 4 << 30, 8 << 30), 4, 1000, {"events": 0.05, "count": 0.22, "output": 0.05}),
    "small": Fleet(NodeCapacity(4, 16 << 30, 8 << 30), 200, 50, {"events": 0.003, "count": 0.005, "output": 0.002}),
}


class StubWorker:
    """Has the interface of agent.worker_process.WorkerProcess."""

    def __init__(self, fleet, emit):
        self.has_long_epochs = False
        self._fleet = fleet
        self.start_finished = asyncio.Event()
        self.killed = asyncio.Event()
        self.exit = None
        self.address = "127.0.0.1:1"
        self.slot = None
        self._emit = emit
        self._assignment = self._next_assignment = None
        self._attempt, self._deploy_bases, self._early_frames = 0, DeployBases(), []

    @property
    def is_killed(self):
        return self.killed.is_set()

    def kill(self, _reason):
        self.killed.set()

    async def remove_directory(self):
        """It has no local state."""

    def send_frame(self, frame):
        match command := command_decoder.decode(frame):
            case protocol.Deploy():
                self._apply_deploy(command)
            case _ if command.attempt > self._attempt:
                self._early_frames.append(frame)
            case protocol.Prefetch():
                if command.change:
                    self._next_assignment = command.change.apply_to(self._assignment)
                self._emit(protocol.Prefetched(self._attempt, command.generation, command.epoch, 0))
            case protocol.StartEpoch():
                if command.generation != self._assignment.generation:
                    self._adopt_assignment(self._next_assignment)
                if self._key_groups:
                    self._emit(self._process_epoch(command))
                self.has_long_epochs = command.spacing_s > 0
                if self.has_long_epochs:
                    self.report_metrics()

    def report_metrics(self):
        if self._assignment is None:
            return
        elapsed_s = time.time() - self._generation_started_s
        record_count = int(self._fleet.record_rate * elapsed_s)
        operators = {
            name: OperatorMetrics(
                subtask_count=1,
                elapsed_s=elapsed_s,
                busy_s=fraction * elapsed_s,
                records_in=record_count,
                records_out=record_count,
                records_arrived=record_count * (name == "events"),
                partition_count=int(name == "events"),
                state_bytes=STATE_BYTES * (name == "count"),
                max_busy_fraction=fraction,
            )
            for name, fraction in self._fleet.busy_fractions.items()
            if GRAPH.group_names[name] in self._key_groups
        }
        self._emit(protocol.MetricsReport(self._attempt, self._assignment.generation, operators))

    def _apply_deploy(self, command):
        if (deploy := self._deploy_bases.expand_deploy(command)) is None:
            self._emit(protocol.DeployRequest(command.attempt))
            return
        self._attempt, self._checkpoint_epoch = deploy.attempt, deploy.epoch
        self._checkpoint_count = random.randrange(COMPACTION_INTERVAL)
        self._adopt_assignment(deploy.assignment)
        frames, self._early_frames = self._early_frames, []
        for frame in frames:
            if command_decoder.decode(frame).attempt == deploy.attempt:
                self.send_frame(frame)

    def _adopt_assignment(self, assignment):
        addresses = dict.fromkeys(assignment.get_slots(), self.address)
        self._deploy_bases.add_generation(self._attempt, assignment, addresses)
        self._assignment = assignment
        self._generation_started_s = self._epoch_started_s = time.time()
        self._key_groups, self._loads = {}, {}
        for group in GRAPH.groups:
            owned = np.flatnonzero(assignment.get_owned_mask(group, self.slot)).astype("<u2")
            if len(owned):
                self._key_groups[group] = owned.tobytes()
                sizes = np.full(len(owned), (group == "count") * STATE_BYTES // GRAPH.key_group_count, "<i8")
                record_counts = np.ones(len(owned), "<f4")
                self._loads[group] = protocol.KeyGroupLoad(owned.tobytes(), record_counts.tobytes(), sizes.tobytes())

    def _process_epoch(self, start):
        now_s = time.time()
        span_s, self._epoch_started_s = now_s - self._epoch_started_s, now_s
        work_s, record_count = (
            span_s * sum(self._fleet.busy_fractions.values()),
            round(span_s * self._fleet.record_rate),
        )
        done = protocol.EpochDone(self._attempt, start.epoch, work_s, record_count)
        done.loads = self._loads if start.reports_loads else {}
        if "events" in self._key_groups:
            done.origins = {"events": protocol.OriginReport(work_s, record_count, record_count)}
            done.offsets = {"events": {0: int(now_s * self._fleet.record_rate)}}
        if start.is_checkpoint and "count" in self._key_groups:
            self._checkpoint_count += 1
            is_full = start.allow_new_bases and self._checkpoint_count % COMPACTION_INTERVAL == 0
            since_epoch, self._checkpoint_epoch = 0 if is_full else self._checkpoint_epoch, start.epoch
            segment_info = SegmentInfo("count", since_epoch, start.epoch, self._key_groups["count"])
            output_info = OutputInfo("output", start.epoch, 0, 1, xxhash.xxh3_64_intdigest(PAYLOAD))
            done.pending_segments, done.pending_outputs = [(segment_info, PAYLOAD)], [(output_info, PAYLOAD)]
        return done


class StubLauncher:
    """Has the interface of agent.launcher.WorkerLauncher."""

    def __init__(self, fleet, node_id):
        self._fleet = fleet
        self._node_id = node_id

    def is_budget_exhausted(self):
        return False

    def create_process(self, _job, on_event):
        return StubWorker(self._fleet, on_event)

    async def run_process(self, process, _job, slot_index, _program, _outline):
        process.slot = Slot(self._node_id, slot_index)
        process.start_finished.set()
        await process.killed.wait()


async def run_agent(fleet, node_id, credentials, metadata, store):
    async with asyncio.TaskGroup() as tasks:
        await asyncio.sleep(random.uniform(0, 5))
        node = Node(node_id, fleet.capacity, StubLauncher(fleet, node_id), store, tasks)
        listener = await serve_release_requests(credentials, "127.0.0.1", node_id, node.set_released)
        links = CoordinatorLinks(credentials, lambda: AgentHello(node_id, node.get_status()), node.handle_command)
        tasks.create_task(links.run(metadata))
        record = NodeRecord(node_id, listener.address, fleet.capacity, protocol_version=PROTOCOL_VERSION)
        tasks.create_task(keep_registered(metadata, record))
        while True:
            for worker in node.list_workers():
                if not worker.process.has_long_epochs:
                    worker.process.report_metrics()
            for _ in range(round(1 / HEARTBEAT_INTERVAL_S)):
                node.queue_metrics()
                links.send_heartbeats(node.get_status())
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)


def run_agents(fleet, node_ids, access, credentials):
    async def run_all():
        metadata, store = open_metadata_store(access.metadata_url, credentials), open_store(access.store_url)
        await asyncio.gather(*(run_agent(fleet, node_id, credentials, metadata, store) for node_id in node_ids))

    configure_logging("agent")
    gc.set_threshold(PYTHON_GC_THRESHOLD)  # a collection pauses all agents of the process
    uvloop.run(run_all())
