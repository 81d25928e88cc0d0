"""Measures the coordinator's CPU time and messages for a small move and a recovery at 3,000 subtasks.

From the repository root: python -m benchmarks.wide_transitions

A real CoordinatorCore runs in virtual time against agents that answer at once, so the figures leave out the network,
the checkpoint store and the workers.
"""

import time
from collections import Counter

import msgspec
import numpy as np

from streamscale.checkpoint.manifest import Manifest
from streamscale.checkpoint.references import ObjectRange, SegmentInfo, SegmentRef
from streamscale.checkpoint.shard_state import ShardState
from streamscale.cluster import node_protocol
from streamscale.cluster.coordinator.core import INTERNAL_ERROR, CoordinatorCore
from streamscale.cluster.coordinator.states import Prefetching
from streamscale.cluster.records import JobRecord, ProgramRef, RescaleRequest, get_bounds
from streamscale.graph.assignment import Slot
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.protocol.worker import EpochDone, KeyGroupLoad, Prefetch, Prefetched, StartEpoch
from streamscale.scheduler.demand import NodeCapacity

AGENT_COUNT, SLOT_COUNT, GROUP_COUNT, SEGMENTS_PER_SUBTASK = 750, 4, 20, 12
KEYED = [OperatorSpec(str(index), "keyed", (Edge(str(index - 1), "hash"),)) for index in range(1, GROUP_COUNT)]
GRAPH = JobGraph((OperatorSpec("0", "source"), *KEYED), key_group_count=16384)
RECORD = JobRecord("job", GRAPH, ProgramRef("program"), "shard")
SLOTS = [Slot(f"node-{node}", index) for node in range(AGENT_COUNT) for index in range(SLOT_COUNT)]
PLACEMENT = {str(index): tuple(SLOTS[index::GROUP_COUNT]) for index in range(GROUP_COUNT)}


class Driver:
    def __init__(self):
        self.now_s, self.totals = 0.0, Counter()
        self.core, self.state = CoordinatorCore(0.0), ShardState()
        self.core.add_shard("shard", self.state, 0.0)
        for node_id in {slot.node_id for slot in SLOTS}:
            self.core.add_node(node_id, node_protocol.NodeStatus(NodeCapacity(SLOT_COUNT, 1 << 34, 1 << 40), {}), 0.0)

    def request_rescale(self, revision, generation, **fields):
        request = RescaleRequest(str(revision), generation, get_bounds(GRAPH), PLACEMENT, {}, **fields)
        self.core.update_record(msgspec.structs.replace(RECORD, rescale=request), revision, self.now_s)
        self.run_until_checkpoint(generation + 1)

    def run_until_checkpoint(self, generation):
        instructions, is_done = self.core.instructions, False
        while not is_done:
            next_timer_s = self.measure_call(self.core.advance_jobs, self.now_s)
            assert not any(INTERNAL_ERROR in text for _, text in instructions.log_messages), instructions.log_messages
            if not (instructions.commands or instructions.commits):
                self.totals["timer_wait_s"] += next_timer_s - self.now_s
                self.now_s = next_timer_s
            if commits := instructions.commits.pop("shard", None):
                entry = Manifest(self.state.sequence + 1, commits)
                self.measure_call(self.state.apply_entry, entry)
                self.measure_call(self.core.handle_entry, entry)
                is_done = any(each.checkpoint and each.checkpoint.generation == generation for each in commits)
            while instructions.commands:
                node_id, commands = instructions.commands.popitem()
                self.totals["sent_mb"] += len(self.measure_call(msgspec.msgpack.encode, commands)) / 1e6
                report = node_protocol.NodeReport([event for each in commands for event in self._answer_command(each)])
                self.measure_call(self.core.handle_report, node_id, report, self.now_s)

    def measure_call(self, function, *arguments):
        start_s = time.process_time()
        result = function(*arguments)
        self.totals["cpu_s"] += time.process_time() - start_s
        return result

    def add_state(self):
        assignment, segments = self.state.jobs["job"].deployment.assignment, []
        for name in (operator.name for operator in KEYED):
            for index in range(len(PLACEMENT[name])):
                key_groups = np.flatnonzero(assignment.get_owners(name) == index).astype("<u2").tobytes()
                for epoch in range(SEGMENTS_PER_SUBTASK):
                    location = ObjectRange(f"state/{name}/{index}/{epoch}".ljust(56, "x"), 0, 200_000)
                    segments.append(SegmentRef(SegmentInfo(name, epoch, epoch + 1, key_groups), location))
        self.state.catalogs["job"].add_segments(segments)
        count = GRAPH.key_group_count
        arrays = np.arange(count, dtype="<u2"), np.ones(count, "<f4"), np.full(count, 20_000, "<i8")
        loads = dict.fromkeys(PLACEMENT, KeyGroupLoad(*(array.tobytes() for array in arrays)))
        self.core.jobs["job"].context.measurements.add_loads(loads, count)

    def print_totals(self, name):
        print(name, *(f"{key}={round(value, 3)}" for key, value in sorted(self.totals.items())))
        self.totals.clear()

    def _answer_command(self, command):
        match command:
            case node_protocol.SetWorkers(request_id=request_id) if request_id:
                self.totals["reservation_count"] += 1
                addresses = {index: f"10.0.0.1:40000/{np.random.bytes(8).hex()}" for index in command.workers}
                attempts = dict.fromkeys(command.workers, command.attempt - 1)
                yield node_protocol.WorkersSet("job", command.attempt, request_id, addresses, "", attempts)
            case node_protocol.Relay(command=StartEpoch(epoch=epoch)):
                done = EpochDone(command.attempt, epoch, offsets={"0": {0: epoch}})
                yield node_protocol.RelayedEvent("job", node_protocol.ALL_SLOTS, done)
            case node_protocol.RelayWithSegments() if isinstance(self.core.jobs["job"].state, Prefetching):
                for index, each in command.list_worker_commands():
                    if isinstance(each, Prefetch):
                        reply = Prefetched(command.attempt, each.generation, each.epoch, 0)
                        yield node_protocol.RelayedEvent("job", index, reply)


def main():
    driver = Driver()
    driver.request_rescale(1, 0)
    driver.add_state()
    driver.print_totals("start:")
    shares = {}
    for group, slots in PLACEMENT.items():
        speeds = np.array([0.5 if slot.node_id == "node-0" else 1.0 for slot in slots])
        if speeds.min() < 1:
            shares[group] = tuple((speeds / speeds.sum()).tolist())
    driver.request_rescale(2, 1, shares=shares)
    driver.print_totals("one node at half speed:")
    driver.now_s += 3
    driver.core.nodes.liveness.is_in_grace_period = lambda _: False
    driver.measure_call(driver.core.remove_node, "node-7", driver.now_s)
    driver.run_until_checkpoint(3)
    driver.print_totals("one node lost:")


if __name__ == "__main__":
    main()
