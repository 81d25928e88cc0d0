"""Connections to the job's other workers. Everything here runs on the worker's I/O thread."""

import asyncio
import errno
import random
import secrets
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

import msgspec

from streamscale.buffers import count_bytes
from streamscale.engine.exchange.messages import (
    Forwarded,
    OperatorInput,
    OutgoingMessage,
    PeerMessage,
    Relayed,
    StateCopy,
    encode_message,
    encode_message_parts,
)
from streamscale.engine.exchange.relay import Relay
from streamscale.transport.addresses import format_address
from streamscale.transport.connection import Connection, ConnectionHandler, FrameHandler
from streamscale.transport.credentials import Credentials
from streamscale.transport.endpoints import connect, listen
from streamscale.transport.reachability import is_reachable, is_retransmitting

# A message is a sequence of frames of exactly this size, ended by a shorter one.
_FRAGMENT_BYTES = 64 << 20
_MAX_FRAGMENT_COUNT = 64
# The coordinator usually learns the cause of a lost connection first, and then it needs no report.
_LOSS_REPORT_DELAY_S = 0.5
# A link is checked for lost packets at this interval after it was used, a few times. TCP first retransmits after
# 0.2 s, or after twice that if it has sent a tail loss probe.
_CHECK_INTERVAL_S = 0.25
_CHECK_COUNT = 3
# After the ID, it marks a connection for requests and replies.
_REQUESTS_SUFFIX = b"/requests"

_decode_message: Callable[[bytearray], PeerMessage] = msgspec.msgpack.Decoder(PeerMessage).decode


class MessagesLost(NamedTuple):
    """Messages up to this (attempt, epoch) may not have reached a peer."""

    attempt: int
    epoch: int
    address: str
    reason: str


@dataclass
class _Link:
    connection: Connection | None = None
    connect_task: asyncio.Task[None] | None = None
    queued: list[OutgoingMessage] = field(default_factory=list)
    latest_sent: tuple[int, int] = (0, 0)
    probe_task: asyncio.Task[None] | None = None


class PeerNetwork:
    """A worker's address is HOST:PORT/ID. A connection starts with the ID, since another worker may reuse a port."""

    def __init__(
        self,
        credentials: Credentials,
        deliver: Callable[[OperatorInput | StateCopy | MessagesLost], None],
        report_unreachable: Callable[[str], None] = lambda _: None,
    ) -> None:
        self.address = ""
        self.on_request: FrameHandler = lambda connection, _: connection.abort("the worker serves no requests")
        self._id = secrets.token_hex(8)
        self._credentials = credentials
        self._deliver = deliver
        self._links: dict[str, _Link] = {}
        self._relay = Relay()
        self._report_unreachable = report_unreachable
        self._remaining_check_counts: dict[str, int] = {}  # by address; a timer runs unless it is empty

    async def start(self, bind_host: str, advertise_host: str, ports: tuple[int, int] | None = None) -> None:
        """Listen on the first free port of the inclusive range ports, or on any free port."""
        first_port, last_port = ports or (0, 0)
        for port in range(first_port, last_port + 1):
            try:
                listener = await listen(self._credentials, self._verify_id, lambda _: None, host=bind_host, port=port)
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
            else:
                self.address = f"{format_address(advertise_host, listener.port)}/{self._id}"
                return
        raise OSError(errno.EADDRINUSE, f"every port of --worker-ports {first_port}-{last_port} is in use")

    async def open_links(self, addresses: Collection[str], duration_s: float = 0.0) -> None:
        """Open the missing connections at random times within duration_s. Return once each is open or has failed."""
        generator = random.Random()

        async def open_link(address: str) -> None:
            await asyncio.sleep(generator.uniform(0, duration_s))
            if connect_task := self._get_link(address).connect_task:
                await connect_task

        await asyncio.gather(*map(open_link, set(addresses) - self._links.keys() - {self.address}))

    async def connect_for_requests(
        self, address: str, on_reply: FrameHandler, on_close: ConnectionHandler
    ) -> Connection:
        """Open a connection to a peer's on_request. Its loss does not affect the attempt."""
        endpoint, _, worker_id = address.rpartition("/")
        connection = await connect(endpoint, self._credentials, on_reply, on_close)
        connection.send([worker_id.encode(), _REQUESTS_SUFFIX])
        return connection

    def close_idle_links(self, committed: tuple[int, int]) -> None:
        """Close the connections that have carried no message of the committed (attempt, epoch) or a later one."""
        for address, link in list(self._links.items()):
            if link.connection and link.latest_sent < committed:
                del self._links[address]
                link.connection.on_close = lambda _: None
                link.connection.close()

    def send_messages(self, messages: Sequence[tuple[str, OutgoingMessage]]) -> None:
        for address, message in messages:
            if address == self.address:
                self._receive_message(
                    _decode_message(bytearray(encode_message(message))) if isinstance(message, Forwarded) else message
                )
                continue
            link = self._get_link(address)
            link.latest_sent = max(link.latest_sent, (message.attempt, message.epoch))
            if link.connection is None:
                link.queued.append(message)
            else:
                _write_message(link.connection, message)

    def _get_link(self, address: str) -> _Link:
        if (link := self._links.get(address)) is None:
            link = self._links[address] = _Link()
            link.connect_task = asyncio.create_task(self._connect_link(address, link))
        if not self._remaining_check_counts:
            asyncio.get_running_loop().call_later(_CHECK_INTERVAL_S, self._check_links)
        self._remaining_check_counts[address] = _CHECK_COUNT
        return link

    def _check_links(self) -> None:
        counts = self._remaining_check_counts
        for address in counts.keys() & self._links.keys():
            link = self._links[address]
            if link.probe_task is None and _is_unanswered(link):
                link.probe_task = asyncio.create_task(self._probe_peer(address, link))
        self._remaining_check_counts = {address: count - 1 for address, count in counts.items() if count > 1}
        if self._remaining_check_counts:
            asyncio.get_running_loop().call_later(_CHECK_INTERVAL_S, self._check_links)

    async def _probe_peer(self, address: str, link: _Link) -> None:
        with suppress(OSError):
            if not await is_reachable(address.rpartition("/")[0]) and _is_unanswered(link):
                self._report_unreachable(address)
                # TCP's back-off would otherwise block a later attempt long after the packets pass again.
                if link.connection:
                    link.connection.abort("its packets are lost")
        link.probe_task = None

    async def _connect_link(self, address: str, link: _Link) -> None:
        endpoint, _, worker_id = address.rpartition("/")
        try:
            link.connection = await connect(
                endpoint,
                self._credentials,
                lambda *_: None,
                lambda closed: self._drop_link(address, closed.close_reason),
            )
        except OSError as error:
            self._drop_link(address, str(error))
            await self._probe_peer(address, link)
            return
        link.connection.send([worker_id.encode()])
        for message in link.queued:
            _write_message(link.connection, message)
        link.queued.clear()

    def _drop_link(self, address: str, reason: str) -> None:
        lost = MessagesLost(*self._links.pop(address).latest_sent, address, reason)
        asyncio.get_running_loop().call_later(_LOSS_REPORT_DELAY_S, self._deliver, lost)

    def _verify_id(self, connection: Connection, frame: bytearray) -> None:
        if frame == self._id.encode():
            connection.on_frame = partial(self._receive_fragment, [])
        elif frame == self._id.encode() + _REQUESTS_SUFFIX:
            connection.on_frame = self.on_request
        else:
            connection.abort("the peer addressed another worker")

    def _receive_fragment(self, fragments: list[bytearray], connection: Connection, frame: bytearray) -> None:
        if len(frame) == _FRAGMENT_BYTES:
            fragments.append(frame)
            if len(fragments) >= _MAX_FRAGMENT_COUNT:
                raise ValueError(f"a message exceeds the limit of {_MAX_FRAGMENT_COUNT * _FRAGMENT_BYTES} bytes")
            return
        if fragments:
            frame = bytearray().join([*fragments, frame])
            fragments.clear()
        self._receive_message(_decode_message(frame))

    def _receive_message(self, message: PeerMessage) -> None:
        if isinstance(message, Relayed):
            self.send_messages(self._relay.add_message(message))
        else:
            self._deliver(message)


def _is_unanswered(link: _Link) -> bool:
    return link.connection is None or is_retransmitting(link.connection)


def _write_message(connection: Connection, message: OutgoingMessage) -> None:
    parts = encode_message_parts(message)
    if count_bytes(parts) < _FRAGMENT_BYTES:
        connection.send(parts)
        return
    encoded = memoryview(b"".join(parts))
    for start in range(0, len(encoded) + 1, _FRAGMENT_BYTES):
        connection.send([encoded[start : start + _FRAGMENT_BYTES]])
