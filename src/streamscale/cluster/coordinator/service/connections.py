"""The coordinator's side of the node protocol: connections from agents, subscribers and other coordinators."""

import asyncio
import time
from collections.abc import Callable, Iterable
from functools import partial

import msgspec
import structlog

from streamscale.cluster.clock_offset import ClockOffset
from streamscale.cluster.coordinator.core import CoordinatorCore
from streamscale.cluster.node_protocol import (
    AgentHello,
    Hello,
    NodeCommands,
    NodeReport,
    PeerHello,
    PeerStatus,
    RelayedEvent,
    SummaryBatch,
)
from streamscale.protocol.worker import EpochDone
from streamscale.transport.connection import Connection
from streamscale.versions import get_cluster_version

# A peer with this much unsent data, such as a paused controller, is disconnected.
_MAX_BUFFERED_BYTES = 256 << 20
# Deploying thousands of workers takes seconds to encode, during which heartbeats must go on.
_MAX_SEND_TIME_S = 0.05

_encoder = msgspec.msgpack.Encoder()
_hello_decoder: msgspec.msgpack.Decoder[Hello] = msgspec.msgpack.Decoder(Hello)
_report_decoder = msgspec.msgpack.Decoder(NodeReport)

logger = structlog.get_logger()


class InboundConnections:
    """Passes what agents send to core, and then calls on_event."""

    def __init__(self, core: CoordinatorCore, get_time_s: Callable[[], float], on_event: Callable[[], None]) -> None:
        self.subscribers: set[Connection] = set()
        self.agent_addresses: dict[str, str] = {}  # by node ID
        self._core = core
        self._get_time_s = get_time_s
        self._on_event = on_event
        self._agents: dict[str, Connection] = {}
        self._peers: set[Connection] = set()

    def handle_hello(self, connection: Connection, frame: bytearray) -> None:
        hello = _hello_decoder.decode(frame)
        if hello.protocol_version < (version := get_cluster_version()):  # A later build speaks this version too.
            logger.error("refused a peer", protocol_version=hello.protocol_version, cluster_version=version)
            connection.close()
        elif isinstance(hello, AgentHello):
            self.drop_agent(hello.node_id, "the agent connected again")
            self._agents[hello.node_id], self.agent_addresses[hello.node_id] = connection, hello.address
            connection.on_frame = partial(self._handle_report, hello.node_id, ClockOffset())
            connection.on_close = partial(self._handle_agent_close, hello.node_id)
            self._core.add_node(hello.node_id, hello.status, self._get_time_s())
            self._core.nodes.set_zone(hello.node_id, hello.zone)
            self._on_event()
        elif isinstance(hello, PeerHello):
            self._peers.add(connection)
        else:
            self.subscribers.add(connection)

    def handle_close(self, connection: Connection) -> None:
        self._peers.discard(connection)
        self.subscribers.discard(connection)

    def drop_agent(self, node_id: str, reason: str) -> None:
        if connection := self._agents.pop(node_id, None):
            logger.info("node disconnected", node=node_id, reason=reason)
            connection.abort(reason)
            del self.agent_addresses[node_id]
            self._core.remove_node(node_id, self._get_time_s())
            self._on_event()

    def send_commands(self) -> None:
        pending = self._core.instructions.commands
        deadline_s = time.monotonic() + _MAX_SEND_TIME_S
        now_s = self._get_time_s()
        for node_id in list(pending):
            self._core.nodes.liveness.record_command(node_id, now_s)
            self._agents[node_id].send([_encoder.encode(NodeCommands(pending.pop(node_id)))])
            if time.monotonic() > deadline_s:
                asyncio.get_running_loop().call_soon(self._on_event)
                return

    def send_keepalives(self) -> None:
        for node_id, is_poll in self._core.nodes.liveness.plan_keepalives(self._get_time_s()).items():
            _broadcast_message([self._agents[node_id]], NodeCommands([], is_poll))

    def send_status(self, status: PeerStatus) -> None:
        _broadcast_message(self._peers, status)

    def send_summaries(self, batch: SummaryBatch) -> None:
        _broadcast_message(self.subscribers, batch)

    def _handle_report(self, node_id: str, clock: ClockOffset, _connection: Connection, frame: bytearray) -> None:
        report = _report_decoder.decode(frame)
        now_s = self._get_time_s()
        if report.time_s is not None:
            _shift_arrival_times(report, clock.convert_time(report.time_s, now_s) - report.time_s)
        self._core.handle_report(node_id, report, now_s)
        if report.events or report.status:
            self._on_event()

    def _handle_agent_close(self, node_id: str, connection: Connection) -> None:
        if self._agents.get(node_id) is connection:
            self.drop_agent(node_id, connection.close_reason)


def _shift_arrival_times(report: NodeReport, offset_s: float) -> None:
    """Convert them from the node's clock to the coordinator's. 0 means an unknown time, and stays."""
    for relayed in report.events:
        if isinstance(relayed, RelayedEvent) and isinstance(relayed.event, EpochDone) and relayed.event.unread_since_s:
            relayed.event.unread_since_s += offset_s


def _broadcast_message(connections: Iterable[Connection], message: msgspec.Struct) -> None:
    frame = [_encoder.encode(message)]
    for connection in list(connections):
        if connection.get_buffered_bytes() > _MAX_BUFFERED_BYTES:
            connection.abort("the peer does not read")
        else:
            connection.send(frame)
