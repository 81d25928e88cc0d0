"""Runs a job's workers in one thread, delivering their messages in a seeded random order."""

import random
import time
from collections import defaultdict, deque
from concurrent.futures import Future

import msgspec
import numpy as np

from streamscale import Batch, Source, SourceBatch
from streamscale.checkpoint.bundle import BundlePart, write_bundle
from streamscale.checkpoint.identity import create_cluster_id
from streamscale.checkpoint.references import SegmentRef
from streamscale.engine.exchange.messages import PeerMessage, Relayed
from streamscale.engine.exchange.relay import Relay
from streamscale.engine.exchange.shared_reads import SharedSegmentReader
from streamscale.engine.state.disk_quota import DiskQuota
from streamscale.engine.state.lent_values import LenderError
from streamscale.engine.worker.cycle_collection import resume_cycle_collection
from streamscale.engine.worker.environment import WorkerEnvironment
from streamscale.engine.worker.memory import MemoryBudget
from streamscale.engine.worker.runtime import WorkerRuntime
from streamscale.engine.worker.slot_budget import SlotBudget
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.assignment_change import describe_change
from streamscale.graph.watermark import NO_WATERMARK_MS, Watermark
from streamscale.protocol import worker as protocol
from streamscale.records.encoding import decode_batch
from streamscale.storage.factory import open_store
from streamscale.submission.key_signatures import build_job_graph


class ListSource(Source):
    """Partitions of (key, time_ms, record). A read returns at most read_count records of each partition."""

    max_delay_s = 0.0

    def __init__(self, partitions, read_count=10**9):
        self.partitions = partitions
        self.read_count = read_count

    def list_partitions(self):
        return list(self.partitions)

    def get_end_offsets(self, partitions):
        return [len(self.partitions[name]) for name in partitions]

    def read(self, ranges):
        offsets = [range(start, min(end, start + self.read_count)) for _, start, end in ranges]
        rows = [
            self.partitions[name][offset] for (name, *_), part in zip(ranges, offsets, strict=True) for offset in part
        ]
        batch = Batch.from_records([row[0] for row in rows], [row[1] for row in rows], [row[2] for row in rows])
        flat_offsets = np.array([offset for part in offsets for offset in part], np.int64)
        return SourceBatch(batch, flat_offsets, [len(part) for part in offsets], [part.stop for part in offsets])


class BoundedListSource(ListSource):
    is_bounded = merges_by_event_time = True

    def __init__(self, rows, max_delay_s=0.0, partition_count=2):
        """The rows are distributed over the partitions in turn."""
        super().__init__({str(index): rows[index::partition_count] for index in range(partition_count)})
        self.max_delay_s = max_delay_s


class WorkerFailedError(Exception):
    pass


class WorkerHarness:
    """Acts as the coordinator and the network."""

    memory_budget = MemoryBudget(2 << 30)

    def __init__(self, build_job, directory, seed=0):
        self.build_job, self.directory, self.random = build_job, directory, random.Random(seed)
        job = build_job()
        self.graph = build_job_graph(job)
        self.partitions = {
            vertex.spec.name: vertex.implementation.list_partitions() for vertex in job.vertices if not vertex.inputs
        }
        self.store = open_store(str(directory / "store"))
        create_cluster_id(self.store)
        self.workers, self.relays, self.links = {}, defaultdict(Relay), defaultdict(deque)
        self.attempt = self.generation = self.epoch = self.committed_epoch = self.message_count = 0
        self.checkpoint_attempt = 0
        self.links_opened = Future()
        self.links_opened.set_result(None)
        self.watermarks = {0: NO_WATERMARK_MS}
        self.events, self.segments, self.offsets = [], [], defaultdict(dict)
        self.partition_states = defaultdict(dict)
        self.output = defaultdict(lambda: defaultdict(list))

    def build_assignment(self, parallelism, slot_count=None):
        """parallelism is a number, or a range to draw each group's from."""
        self.generation += 1
        choices = parallelism if isinstance(parallelism, range) else [parallelism]
        slots = [Slot("node", index) for index in range(slot_count or max(choices))]
        placement, owners = {}, {}
        for group in self.graph.groups:
            count = self.random.choice(choices)
            placement[group] = tuple(self.random.sample(slots * -(-count // len(slots)), count))
            owners[group] = np.array(self.random.choices(range(count), k=self.graph.key_group_count), "<u2").tobytes()
        return Assignment(self.generation, placement, owners)

    def deploy(self, assignment, **fields):
        self.attempt, self.assignment, self.epoch = self.attempt + 1, assignment, self.committed_epoch
        self._stop_unused_workers()
        for slot in sorted(assignment.get_slots()):
            self._deploy_worker(slot, **fields)

    def kill_worker(self, slot):
        self.workers.pop(slot)[1].close_stores()
        for link in [link for link in self.links if str(slot.index) in link]:
            del self.links[link]

    def start_epoch(self, watermark_ms=NO_WATERMARK_MS, is_checkpoint=False, record_limit=10**9, **fields):
        self.epoch += 1
        self.watermarks[self.epoch] = watermark_ms
        watermark = protocol.EpochWatermark(self.watermarks[self.epoch - 1], Watermark(watermark_ms), watermark_ms)
        fields.setdefault("watermarks", dict.fromkeys(self.graph.operators_by_name, watermark))
        fields["record_limits"] = dict.fromkeys(self.graph.sources, record_limit)
        command = protocol.StartEpoch(self.attempt, self.epoch, self.assignment.generation, is_checkpoint, **fields)
        self._broadcast(command, None if "handover_since_epoch" in fields else sorted(self.assignment.get_slots()))
        return command

    def start_prefetch(self, assignment, is_peer_copy=False, **fields):
        for slot in sorted(assignment.get_slots() - self.workers.keys()):
            self._deploy_worker(slot)
        addresses = _list_addresses(assignment)
        origin = {"peer_copy": protocol.PeerCopy(0, 0.0, 3)} if is_peer_copy else {"segments": list(self.segments)}
        generation, epoch = assignment.generation, self.committed_epoch
        change = describe_change(self.assignment, assignment)
        self._broadcast(protocol.Prefetch(self.attempt, generation, epoch, change, addresses, **origin, **fields))

    def prefetch(self, assignment, is_peer_copy=False, **fields):
        self.start_prefetch(assignment, is_peer_copy, **fields)
        self.run_until(
            lambda: len(self.get_events(protocol.Prefetched, generation=assignment.generation)) == len(self.workers)
        )

    def cancel_prefetch(self):
        self._broadcast(protocol.CancelPrefetch(self.attempt))
        self._stop_unused_workers()

    def checkpoint(self, watermark_ms=NO_WATERMARK_MS, is_announced=True):
        """Start a checkpoint epoch, and commit everything up to it."""
        self.start_epoch(watermark_ms, is_checkpoint=True)
        worker_count = len(self.assignment.get_slots())
        self.run_until(lambda: len(self.get_events(protocol.EpochDone, epoch=self.epoch)) == worker_count)
        self.commit_epochs(self.epoch, is_announced)

    def commit_epochs(self, last_epoch, is_announced=True):
        for epoch in range(self.committed_epoch + 1, last_epoch + 1):
            for done in self.get_events(protocol.EpochDone, epoch=epoch):
                self._commit_report(done)
        self.committed_epoch, self.checkpoint_attempt = last_epoch, self.attempt
        if is_announced:
            self._broadcast(protocol.Commit(self.attempt, last_epoch, self.assignment.generation, last_epoch))
        self._stop_unused_workers()

    def get_events(self, event_type, **fields):
        return [
            event
            for event in self.events
            if isinstance(event, event_type)
            and all(getattr(event, name) == value for name, value in {"attempt": self.attempt, **fields}.items())
        ]

    def wait_for_metrics(self):
        """Return the operators of the next MetricsReport."""
        report_count = len(self.get_events(protocol.MetricsReport))
        self.run_until(lambda: len(self.get_events(protocol.MetricsReport)) > report_count)
        return self.get_events(protocol.MetricsReport)[-1].operators

    def run_until(self, is_done, timeout_s=120.0):
        deadline_s = time.monotonic() + timeout_s
        while not is_done():
            assert time.monotonic() < deadline_s, f"is_done() is still false after {timeout_s} s"
            self.run_steps(20)

    def run_steps(self, step_count):
        for _ in range(step_count):
            slot = self.random.choice(list(self.workers))
            address, runtime = str(slot.index), self.workers[slot][0]
            for link in [link for link in self.links if link[1] == address and self.random.random() < 0.5]:
                message = self.links[link].popleft()
                if not self.links[link]:
                    del self.links[link]
                if isinstance(message, Relayed):
                    self._send(address, self.relays[address].add_message(message))
                else:
                    runtime.handle_message(message)
            runtime.run_next_task()
        if failures := self.get_events(protocol.Failed):
            raise WorkerFailedError(failures[0].reason)

    def close(self):
        resume_cycle_collection()
        for slot in list(self.workers):
            self.kill_worker(slot)

    def _commit_report(self, done):
        for source, offsets in done.offsets.items():
            self.offsets[source] |= offsets
        for source, states in done.partition_states.items():
            self.partition_states[source] |= states
        self.segments += done.segments
        for info, content in done.pending_segments:
            (location,) = write_bundle(self.store, "state", [BundlePart("job", self.attempt, done.epoch, content)])
            self.segments.append(SegmentRef(info, location))
        for info, content in done.pending_outputs:
            batch = decode_batch(content)
            for key, record in zip(batch.keys.tolist(), batch.to_records(), strict=True):
                self.output[info.sink][key].append(record)

    def _stop_unused_workers(self):
        for slot in self.workers.keys() - self.assignment.get_slots():
            self.kill_worker(slot)

    def _deploy_worker(self, slot, **fields):
        if slot not in self.workers:
            environment = WorkerEnvironment(
                self.build_job(),
                self.graph,
                slot,
                self.store,
                SharedSegmentReader(self.store, connect=None, loop=None),
                self.directory / "state",
                DiskQuota(self.directory / "state", 1 << 40),
                self.memory_budget,
                self.events.append,
                send=lambda messages: self._send(str(slot.index), messages),
                open_links=lambda addresses, duration_s: self.links_opened,
                close_idle_links=lambda committed: None,
                wake=lambda: None,
                read_borrowed_values=self._read_borrowed_values,
                connect_lenders=lambda addresses: None,
            )
            budget = SlotBudget(str(self.directory / "budget"), slot_count=64)
            self.workers[slot] = WorkerRuntime(environment, budget), environment
        deploy = protocol.Deploy(
            self.attempt,
            self.assignment,
            _list_addresses(self.assignment),
            self.committed_epoch,
            self.partitions,
            {source: dict(offsets) for source, offsets in self.offsets.items()},
            list(self.segments) if slot in self.assignment.get_slots() else [],
            unpublished=[],
            variables={},
            partition_states={source: dict(states) for source, states in self.partition_states.items()},
            checkpoint_attempt=self.checkpoint_attempt,
            **fields,
        )
        self.links["coordinator", str(slot.index)].append(deploy)

    def _read_borrowed_values(self, attempt, address, operator_index, field_name, rows):
        try:
            _, environment = self.workers[Slot("node", int(address))]
            return b"".join(environment.read_lent_values(operator_index, field_name, rows))
        except LookupError as error:
            raise LenderError(address, repr(error)) from error

    def _broadcast(self, command, slots=None):
        for slot in slots or self.workers:
            self.links["coordinator", str(slot.index)].append(command)

    def _send(self, sender, messages):
        for address, message in messages:
            self.message_count += 1
            self.links[sender, address].append(
                msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=PeerMessage)
            )


def _list_addresses(assignment):
    return [(slot, str(slot.index)) for slot in assignment.get_slots()]
