"""The agent's connections to all coordinators."""

import asyncio
import time
from collections.abc import Callable
from contextlib import closing

import msgspec
import structlog

from streamscale.cluster.metadata.base import Entry, MetadataStore
from streamscale.cluster.metadata.mirror import PrefixMirror
from streamscale.cluster.node_protocol import (
    COORDINATOR_SILENCE_TIMEOUT_S,
    HEARTBEAT_INTERVAL_S,
    AgentHello,
    NodeCommand,
    NodeCommands,
    NodeReport,
    NodeStatus,
    RelayedEvent,
    WorkersSet,
)
from streamscale.cluster.records import COORDINATOR_PREFIX, CoordinatorRecord, decode_record
from streamscale.errors import InvalidInputError
from streamscale.transport.connection import Connection
from streamscale.transport.credentials import Credentials
from streamscale.transport.endpoints import connect

CommandHandler = Callable[["CoordinatorLink", NodeCommand], None]

_MIN_REPORT_INTERVAL_S = 0.025
_CONNECT_TIMEOUT_S = 3.0
_RECONNECT_DELAY_S = 0.2
_commands_decoder = msgspec.msgpack.Decoder(NodeCommands)

logger = structlog.get_logger()


class CoordinatorLink:
    """One connection. Events are batched into reports, and dropped once it has closed."""

    def __init__(self, on_command: CommandHandler) -> None:
        self._on_command = on_command
        self._loop = asyncio.get_running_loop()
        self._connection: Connection | None = None
        self._events: list[RelayedEvent | WorkersSet] = []
        self._sent_status: NodeStatus | None = None
        self._next_report_s = 0.0
        self._report_timer: asyncio.Handle | None = None
        self._silence_s = 0.0
        self._is_polled = False

    async def run(self, address: str, credentials: Credentials, create_hello: Callable[[], AgentHello]) -> str:
        """Connect, and return the reason once the connection has closed."""
        closed = asyncio.Event()
        connection = await connect(
            address, credentials, self._handle_frame, lambda _: closed.set(), timeout_s=_CONNECT_TIMEOUT_S
        )
        with closing(connection):
            hello = create_hello()
            connection.send([msgspec.msgpack.encode(hello)])
            self._connection, self._sent_status = connection, hello.status
            await closed.wait()
        return connection.close_reason

    def send_event(self, event: RelayedEvent | WorkersSet, is_urgent: bool = True) -> None:
        if self._connection is None or self._connection.is_closed:
            return
        self._events.append(event)
        if is_urgent and self._report_timer is None:
            self._report_timer = self._loop.call_at(self._next_report_s, self._send_report, None)

    def send_heartbeat(self, status: NodeStatus) -> None:
        if self._connection is None:
            return
        if status != self._sent_status:
            self._send_report(status)
        elif self._events or not self._is_polled:
            self._send_report(None)
        self._sent_status = status
        self._silence_s += HEARTBEAT_INTERVAL_S
        if self._silence_s > COORDINATOR_SILENCE_TIMEOUT_S:
            self._connection.abort(f"no message for {COORDINATOR_SILENCE_TIMEOUT_S} s")

    def _send_report(self, status: NodeStatus | None) -> None:
        assert self._connection is not None
        if self._report_timer:
            self._report_timer.cancel()
        events, self._events, self._report_timer = self._events, [], None
        self._next_report_s = self._loop.time() + _MIN_REPORT_INTERVAL_S
        self._connection.send([msgspec.msgpack.encode(NodeReport(events, status, time.time()))])

    def _handle_frame(self, _connection: Connection, frame: bytearray) -> None:
        self._silence_s = 0.0
        message = _commands_decoder.decode(frame)
        self._is_polled = message.is_poll
        if message.is_poll:
            self._send_report(None)
        for command in message.commands:
            self._on_command(self, command)


class CoordinatorLinks:
    """Keeps a link to each registered coordinator. An open link outlives its coordinator's registration."""

    def __init__(
        self, credentials: Credentials, create_hello: Callable[[], AgentHello], on_command: CommandHandler
    ) -> None:
        self._credentials = credentials
        self._create_hello = create_hello
        self._on_command = on_command
        self._registered_addresses: dict[str, str] = {}
        self._links: dict[str, CoordinatorLink] = {}

    async def run(self, metadata: MetadataStore) -> None:
        def handle_change(key: str, entry: Entry | None) -> None:
            self._registered_addresses.pop(key, None)
            if entry:
                address = self._registered_addresses[key] = decode_record(entry.value, CoordinatorRecord).address
                if address not in self._links:
                    self._links[address] = CoordinatorLink(self._on_command)
                    tasks.create_task(self._keep_connected(address))

        async with asyncio.TaskGroup() as tasks:
            with closing(PrefixMirror(metadata, COORDINATOR_PREFIX, handle_change)) as mirror:
                await mirror.start()
                await asyncio.Future()

    def send_heartbeats(self, status: NodeStatus) -> None:
        for link in self._links.values():
            link.send_heartbeat(status)

    async def _keep_connected(self, address: str) -> None:
        logged_failure = ""
        # A metadata outage can expire every registration while the coordinators still run their jobs.
        while address in self._registered_addresses.values() or not self._registered_addresses:
            min_duration = asyncio.create_task(asyncio.sleep(_RECONNECT_DELAY_S))
            try:
                reason = await self._links[address].run(address, self._credentials, self._create_hello)
                logger.info("coordinator connection closed", address=address, reason=reason)
            except (OSError, InvalidInputError) as error:
                if logged_failure != str(error):
                    logged_failure = str(error)
                    logger.warning("cannot reach a coordinator", address=address, reason=logged_failure)
            self._links[address] = CoordinatorLink(self._on_command)
            await min_duration
        del self._links[address]
