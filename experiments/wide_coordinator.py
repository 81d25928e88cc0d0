"""Measures a real coordinator's CPU time for one job of 3,000 stub workers on real agents.

From the repository root: python -m experiments.wide_coordinator DIRECTORY AGENT_COUNT.
See journal/wide-catch-up.md and journal/epoch-cost.md.
"""

import asyncio
import multiprocessing
import random
import sys
import time
from pathlib import Path

import numpy as np
import psutil

from benchmarks import lightweight_agents
from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.autoscaler.settings import JobSettings
from streamscale.checkpoint.references import ObjectRange, OutputInfo, OutputRef, SegmentInfo, SegmentRef
from streamscale.cluster.config import NodeSize, PoolProviderConfig
from streamscale.cluster.local import LocalCluster, LocalClusterOptions
from streamscale.cluster.submission import SubmitRequest
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.protocol import worker as protocol
from streamscale.scheduler.demand import GroupDemand, NodeCapacity
from streamscale.transport.certificates import create_certificates

AGENT_COUNT, AGENT_PROCESS_COUNT, PARALLELISM, PARTITION_COUNT = int(sys.argv[2]), 6, 150, 2048
SLOT_COUNT = -(-3100 // AGENT_COUNT)
# A chain of four groups, and four branches of four.
UPSTREAMS = {str(index): str(3 if index % 4 == 0 else index - 1) for index in range(1, 20)}
BOUNDS = {"min_parallelism": PARALLELISM, "max_parallelism": PARALLELISM}
KEYED = [OperatorSpec(name, "keyed", (Edge(upstream, "hash"),), **BOUNDS) for name, upstream in UPSTREAMS.items()]
GRAPH = JobGraph((OperatorSpec("0", "source", **BOUNDS), *KEYED), key_group_count=16384)
LOCATION = ObjectRange("state/" + 50 * "x", 0, 30_000)


class WideStubWorker(lightweight_agents.StubWorker):
    def _adopt_assignment(self, assignment):
        self._assignment, self._started_s = assignment, time.time()
        (self._group,) = [group for group, slots in assignment.placement.items() if self.slot in slots]
        owned = np.flatnonzero(assignment.get_owned_mask(self._group, self.slot)).astype("<u2")
        self._key_groups, self._partitions = owned.tobytes(), owned[owned < PARTITION_COUNT].tolist()
        self._load = protocol.KeyGroupLoad(self._key_groups, bytes(4 * len(owned)), bytes(8 * len(owned)))
        assignment.placement.clear()  # 3,000 copies would take gigabytes
        assignment.owners.clear()

    def report_metrics(self):
        if self._assignment:
            elapsed_s = time.time() - self._started_s
            operators = {self._group: OperatorMetrics(1, elapsed_s, 0.75 * elapsed_s)}
            self._emit(protocol.MetricsReport(self._attempt, self._assignment.generation, operators))

    def send_frame(self, frame):
        command = lightweight_agents.command_decoder.decode(frame) if self._assignment else None
        if isinstance(command, protocol.StartEpoch):
            # Real nodes finish an epoch at different times, so each report wakes the coordinator.
            delay_s = 0.8 * int(self.slot.node_id) / AGENT_COUNT
            asyncio.get_running_loop().call_later(delay_s, self._emit, self._process_epoch(command))
        else:
            super().send_frame(frame)

    def _process_epoch(self, start):
        done = protocol.EpochDone(self._attempt, start.epoch, 0.08, origins={"0": protocol.OriginReport(0.08)})
        if start.reports_loads:
            done.loads = {self._group: self._load}
        if self._group == "0":
            done.origins["0"].record_count = 100
            done.total_records_read, done.offsets = 100, {"0": dict.fromkeys(self._partitions, 10 * start.epoch)}
        elif start.is_checkpoint:
            since_epoch, self._checkpoint_epoch = self._checkpoint_epoch * (random.random() > 0.08), start.epoch
            done.segments = [SegmentRef(SegmentInfo(self._group, since_epoch, start.epoch, self._key_groups), LOCATION)]
            if self._group in ("15", "19"):
                done.outputs = [OutputRef(OutputInfo(self._group, start.epoch, 0, 1, 0), LOCATION)]
        return done


def run_agents(*arguments):
    lightweight_agents.StubWorker = WideStubWorker
    fleet = lightweight_agents.Fleet(NodeCapacity(SLOT_COUNT, 28 << 30, 20 << 30), 1, 0, {})
    lightweight_agents.run_agents(fleet, *arguments)


def main(directory):
    create_certificates(directory / "credentials")
    options = LocalClusterOptions(
        credentials_directory=directory / "credentials",
        provider=PoolProviderConfig(),
        node_size=NodeSize(slot_count=SLOT_COUNT, memory_mb=28000, disk_mb=20000),
        min_nodes=AGENT_COUNT,
        max_nodes=AGENT_COUNT,
    )
    with LocalCluster(directory / "cluster", options) as cluster:
        for first in range(AGENT_PROCESS_COUNT):
            node_ids = [str(index) for index in range(first, AGENT_COUNT, AGENT_PROCESS_COUNT)]
            arguments = (node_ids, cluster.access, cluster.credentials)
            multiprocessing.get_context("spawn").Process(target=run_agents, args=arguments, daemon=True).start()
        client, demand = cluster.create_client(), GroupDemand(PARALLELISM, PARALLELISM)
        request = SubmitRequest(
            graph=GRAPH,
            program=protocol.JobProgram("job.py", ""),
            settings=JobSettings(policy="static"),
            initial_demand=dict.fromkeys(GRAPH.groups, demand),
        )
        time.sleep(10)
        client.submit_job("wide", request)
        while client.list_jobs()[0].state != "running":
            time.sleep(1)
        coordinator = psutil.Process(cluster.coordinators[0].get_pid())
        print(f"coordinator PID {coordinator.pid}", flush=True)
        for _ in range(4):
            print(f"{coordinator.cpu_percent(15) / 100:.3f} cores", flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
