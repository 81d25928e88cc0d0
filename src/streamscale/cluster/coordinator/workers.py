"""The worker processes and reservations that one job holds at the agents."""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from streamscale.checkpoint.manifest import SubtaskLoad
from streamscale.checkpoint.references import SegmentRef
from streamscale.cluster.coordinator.instructions import Instructions
from streamscale.cluster.coordinator.nodes import NodeTable
from streamscale.cluster.node_protocol import (
    NodeCommand,
    Relay,
    RelayWithSegments,
    SegmentCommand,
    SetWorkers,
    WorkerSpec,
    WorkersSet,
    compress_command,
)
from streamscale.cluster.records import JobRecord
from streamscale.graph.assignment import Assignment, Slot, get_slot_shares
from streamscale.graph.outline import build_graph_outline
from streamscale.protocol.worker import WorkerCommand
from streamscale.scheduler.admission import Reservation
from streamscale.scheduler.demand import WORKER_MEMORY_BYTES

# Node ID -> slot index -> reservation.
Reservations = dict[str, dict[int, Reservation]]
# Node ID -> slot indexes.
Recipients = dict[str, list[int]]


def compute_reservations(assignment: Assignment, loads: Mapping[str, SubtaskLoad]) -> Reservations:
    reservations: Reservations = {}
    for group, slots in assignment.placement.items():
        load = loads.get(group, SubtaskLoad())
        for slot, fraction in get_slot_shares(slots, assignment.shares.get(group)).items():
            share = fraction * len(slots)
            node = reservations.setdefault(slot.node_id, {})
            held = node.get(slot.index, Reservation())
            cpu = min(1.0, held.cpu + share * load.cpu)
            memory_bytes = max(held.memory_bytes, load.worker_memory_bytes or WORKER_MEMORY_BYTES)
            node[slot.index] = Reservation(cpu, memory_bytes, held.disk_bytes + int(share * load.state_bytes))
    return reservations


def _limit_memory(node: dict[int, Reservation]) -> dict[int, Reservation]:
    return {
        index: replace(each, memory_bytes=min(each.memory_bytes, WORKER_MEMORY_BYTES)) for index, each in node.items()
    }


def group_by_node(slots: Iterable[Slot]) -> Recipients:
    recipients: Recipients = {}
    for slot in sorted(slots):
        recipients.setdefault(slot.node_id, []).append(slot.index)
    return recipients


class WorkerSet:
    def __init__(self, job: str, nodes: NodeTable, instructions: Instructions) -> None:
        self.reservations: Reservations = {}
        self.addresses: dict[Slot, str] = {}
        # The progress of the latest start_workers call.
        self.unanswered_nodes: set[str] = set()
        self.refusals: dict[str, str] = {}
        self.deployed_attempts: dict[Slot, int] = {}  # as in WorkersSet
        self._job = job
        self._nodes = nodes
        self._instructions = instructions
        self._request_id = 0
        self._slots: dict[str, Slot] = {}  # the inverse of addresses, built on demand

    def __contains__(self, slot: Slot) -> bool:
        return slot.index in self.reservations.get(slot.node_id, ())

    def start_workers(
        self,
        attempt: int,
        record: JobRecord,
        reservations: Reservations,
        min_attempts: Mapping[Slot, int],
        is_required: bool,
        is_relief: bool = False,
    ) -> None:
        """Set the workers of the nodes in reservations, and leave other nodes as they are."""
        self._request_id += 1
        if is_required:
            # A job whose workers grew before they failed must still be able to retry where it ran.
            reservations = {node_id: _limit_memory(node) for node_id, node in reservations.items()}
        self.unanswered_nodes, self.refusals, self.deployed_attempts = set(reservations), {}, {}
        self.reservations = self.reservations | reservations
        outline = build_graph_outline(record.graph)
        for node_id, node in reservations.items():
            specs = {index: WorkerSpec(each, min_attempts.get(Slot(node_id, index), 0)) for index, each in node.items()}
            self._send_command(
                node_id,
                SetWorkers(
                    self._job, attempt, specs, record.program, self._request_id, is_required, outline, is_relief
                ),
            )

    def retain_workers(self, attempt: int, reservations: Reservations) -> None:
        """Stop every worker outside reservations, and update the reservations of the others."""
        for node_id in sorted(self.reservations.keys() | self._nodes.get_hosts(self._job)):
            node = reservations.get(node_id, {})
            if node != self.reservations.get(node_id):
                specs = {index: WorkerSpec(reservation) for index, reservation in node.items()}
                self._send_command(node_id, SetWorkers(self._job, attempt, specs))
        self.reservations = reservations
        self.addresses = {slot: address for slot, address in self.addresses.items() if slot in self}
        self._slots = {}

    def stop_stray_workers(self, attempt: int, node_id: str) -> None:
        self._send_command(node_id, SetWorkers(self._job, attempt, {}))

    def handle_reply(self, node_id: str, reply: WorkersSet) -> None:
        if reply.request_id != self._request_id or node_id not in self.unanswered_nodes:
            return
        self.unanswered_nodes.remove(node_id)
        if reply.refusal:
            self.refusals[node_id] = reply.refusal
        self.addresses.update((Slot(node_id, index), address) for index, address in reply.addresses.items())
        self.deployed_attempts.update((Slot(node_id, index), each) for index, each in reply.deployed_attempts.items())
        self._slots = {}

    def describe_refusals(self) -> str:
        return "; ".join(self.refusals.values())

    def find_slot(self, address: str) -> Slot | None:
        self._slots = self._slots or {each: slot for slot, each in self.addresses.items()}
        return self._slots.get(address)

    def list_addresses(self, slots: Iterable[Slot]) -> list[tuple[Slot, str]]:
        return [(slot, self.addresses[slot]) for slot in sorted(slots)]

    def broadcast_command(self, recipients: Recipients, command: WorkerCommand) -> None:
        for node_id, slot_indexes in recipients.items():
            self._send_command(node_id, Relay(self._job, command.attempt, slot_indexes, command))

    def send_segments(self, command: SegmentCommand, segments: Mapping[Slot, list[SegmentRef]]) -> None:
        """Send command to each slot of segments, with that slot's segments."""
        compressed_command = compress_command(command) if segments else b""
        for node_id, slot_indexes in group_by_node(segments).items():
            node_segments = {index: segments[Slot(node_id, index)] for index in slot_indexes}
            self._send_command(
                node_id, RelayWithSegments(self._job, command.attempt, compressed_command, node_segments)
            )

    def _send_command(self, node_id: str, command: NodeCommand) -> None:
        if node_id in self._nodes:
            self._instructions.commands[node_id].append(command)
