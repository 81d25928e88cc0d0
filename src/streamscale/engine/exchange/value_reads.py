"""Carries the values of lent key groups from the lender to the borrower, beside the compute threads of both."""

import asyncio
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np

from streamscale.buffers import Buffer
from streamscale.engine.exchange.shared_reads import Connect
from streamscale.engine.state.layout import Rows
from streamscale.engine.state.lent_values import LenderError
from streamscale.transport.connection import Connection

# No MessagePack array starts with it, so other requests can use the same handler.
REQUEST_PREFIX = b"V"
# The coordinator ends the attempt of a lost lender much sooner. This covers one that only the borrower cannot reach.
_REPLY_TIMEOUT_S = 20.0
# A reply is a sequence of frames, each of which ends with one of these. Replies have the order of their requests.
_CONTINUED, _COMPLETE, _FAILED = b"C", b"E", b"F"
_FRAME_BYTES = 64 << 20

# The arguments are an operator's index, a value field and rows.
ReadLentValues = Callable[[int, str, Rows], list[bytes]]


class _Request(msgspec.Struct, array_like=True):
    operator_index: int
    field_name: str
    rows: bytes  # int64


class ValueServer:
    """Runs on the I/O thread. Its own thread does the reads, which may wait for the disk."""

    def __init__(self, read_lent_values: ReadLentValues) -> None:
        self._read_lent_values = read_lent_values
        self._executor = ThreadPoolExecutor(1, "lent-values")

    def handle_request(self, connection: Connection, frame: bytearray) -> None:
        request = msgspec.msgpack.decode(frame[len(REQUEST_PREFIX) :], type=_Request)
        self._executor.submit(self._send_values, asyncio.get_running_loop(), connection, request)

    def _send_values(self, loop: asyncio.AbstractEventLoop, connection: Connection, request: _Request) -> None:
        try:
            rows = np.frombuffer(request.rows, "<i8")
            content = memoryview(b"".join(self._read_lent_values(request.operator_index, request.field_name, rows)))
        except Exception as error:
            loop.call_soon_threadsafe(connection.send, (repr(error).encode(), _FAILED))
            return
        for start in range(0, len(content) + 1, _FRAME_BYTES):
            part = content[start : start + _FRAME_BYTES]
            loop.call_soon_threadsafe(connection.send, (part, _CONTINUED if len(part) == _FRAME_BYTES else _COMPLETE))


class _LenderLink:
    """The connection to one ValueServer. Runs on the I/O thread."""

    def __init__(self, connect: Connect, address: str) -> None:
        self.is_closed = False
        self._replies: deque[asyncio.Future[Buffer]] = deque()
        self._parts: list[memoryview] = []  # of the next reply
        self._unsent: list[bytes] = []
        self._connection: Connection | None = None
        self._connect_task = asyncio.ensure_future(self._open(connect, address))

    async def request_values(self, request: _Request) -> Buffer:
        reply: asyncio.Future[Buffer] = asyncio.get_running_loop().create_future()
        self._replies.append(reply)
        self._unsent.append(msgspec.msgpack.encode(request))
        self._send_requests()
        timer = asyncio.get_running_loop().call_later(_REPLY_TIMEOUT_S, self.close, "it does not reply")
        try:
            return await reply
        finally:
            timer.cancel()

    def close(self, reason: str) -> None:
        self.is_closed = True
        self._connect_task.cancel()
        while self._replies:
            self._replies.pop().set_exception(ConnectionError(reason))
        if self._connection:
            self._connection.abort(reason)

    async def _open(self, connect: Connect, address: str) -> None:
        try:
            self._connection = await connect(address, self._handle_frame, lambda each: self.close(each.close_reason))
        except OSError as error:
            self.close(str(error))
        self._send_requests()

    def _send_requests(self) -> None:
        while self._connection and self._unsent:
            self._connection.send([REQUEST_PREFIX, self._unsent.pop(0)])

    def _handle_frame(self, _connection: Connection, frame: bytearray) -> None:
        self._parts.append(memoryview(frame)[:-1])
        if frame.endswith(_CONTINUED):
            return
        parts, self._parts = self._parts, []
        if frame.endswith(_COMPLETE):
            self._replies.popleft().set_result(parts[0] if len(parts) == 1 else b"".join(parts))
        else:
            self._replies.popleft().set_exception(ConnectionError(frame[:-1].decode()))


class ValueClient:
    def __init__(self, connect: Connect, loop: asyncio.AbstractEventLoop) -> None:
        self._connect = connect
        self._loop = loop
        self._links: dict[str, _LenderLink] = {}  # by address
        self._attempt = 0

    def start_attempt(self, attempt: int) -> None:
        """Call it on the I/O thread when a Deploy arrives. The compute thread may be waiting for a lost lender."""
        if attempt > self._attempt:
            self._attempt = attempt
            while self._links:
                self._links.popitem()[1].close("the attempt has ended")

    def connect_lenders(self, addresses: Iterable[str]) -> None:
        """Open the connections that reads will need. Call it on the I/O thread."""
        for address in addresses:
            self._get_link(address)

    def read_values(self, attempt: int, address: str, operator_index: int, field_name: str, rows: Rows) -> Buffer:
        """Any thread but the I/O thread may call it."""
        request = self._request_values(attempt, address, _Request(operator_index, field_name, rows.tobytes()))
        try:
            return asyncio.run_coroutine_threadsafe(request, self._loop).result()
        except ConnectionError as error:
            raise LenderError(address, str(error)) from None

    async def _request_values(self, attempt: int, address: str, request: _Request) -> Buffer:
        if attempt < self._attempt:
            raise ConnectionError("the attempt has ended")
        return await self._get_link(address).request_values(request)

    def _get_link(self, address: str) -> _LenderLink:
        if address not in self._links or self._links[address].is_closed:
            self._links[address] = _LenderLink(self._connect, address)
        return self._links[address]
