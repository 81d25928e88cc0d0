"""Listens for and opens authenticated connections. An address is "host:port"."""

import asyncio
import socket

from streamscale.transport.addresses import LOOPBACK_HOST, format_address, parse_address
from streamscale.transport.connection import MAX_FRAME_BYTES, Connection, ConnectionHandler, FrameHandler
from streamscale.transport.credentials import Credentials
from streamscale.transport.handshake import CREDENTIAL_MISMATCH, MAX_HANDSHAKE_FRAME_BYTES, Handshake
from streamscale.transport.tokens import derive_peer_token

# A connection closes when sent data or keepalive probes stay unacknowledged for this long.
_ACKNOWLEDGEMENT_TIMEOUT_S = 120.0


class AuthenticationError(ConnectionError):
    pass


class Listener:
    def __init__(self, server: asyncio.Server, host: str, connections: set[Connection]) -> None:
        self.port: int = server.sockets[0].getsockname()[1]
        self.address = format_address(host, self.port)
        self._server = server
        self._connections = connections

    def close(self) -> None:
        """Stop listening and close every accepted connection."""
        self._server.close()
        for connection in list(self._connections):
            connection.close()


async def listen(
    credentials: Credentials,
    on_frame: FrameHandler,
    on_close: ConnectionHandler,
    *,
    host: str = LOOPBACK_HOST,
    port: int = 0,
    max_frame_bytes: int = MAX_FRAME_BYTES,
) -> Listener:
    """Accept connections. The handlers see only those whose peer proved that it holds the token."""
    connections: set[Connection] = set()
    peer_token = derive_peer_token(credentials.token)

    def remove_connection(connection: Connection) -> None:
        connections.discard(connection)
        on_close(connection)

    def admit_connection(connection: Connection) -> None:
        connection.on_frame, connection.on_close = on_frame, remove_connection
        connection.max_frame_bytes = max_frame_bytes

    def create_connection() -> Connection:
        handshake = Handshake(peer_token, is_server=True, on_success=admit_connection)

        def start_handshake(connection: Connection) -> None:
            connections.add(connection)
            _enable_keepalive(connection, _ACKNOWLEDGEMENT_TIMEOUT_S)
            handshake.send_greeting(connection)

        def discard_connection(connection: Connection) -> None:
            handshake.cancel_timer()
            connections.discard(connection)

        return Connection(start_handshake, handshake.handle_frame, discard_connection, MAX_HANDSHAKE_FRAME_BYTES)

    context = credentials.get_server_context(host)
    server = await asyncio.get_running_loop().create_server(create_connection, host, port, ssl=context, backlog=4096)
    return Listener(server, host, connections)


async def connect(
    address: str,
    credentials: Credentials,
    on_frame: FrameHandler,
    on_close: ConnectionHandler,
    *,
    timeout_s: float = 10.0,
    acknowledgement_timeout_s: float = _ACKNOWLEDGEMENT_TIMEOUT_S,
    max_frame_bytes: int = MAX_FRAME_BYTES,
) -> Connection:
    """Connect and authenticate. On failure raise OSError (TimeoutError included) and call no handler."""
    host, port = parse_address(address)
    finished = asyncio.Event()

    def admit_connection(connection: Connection) -> None:
        connection.on_frame, connection.on_close = on_frame, on_close
        connection.max_frame_bytes = max_frame_bytes
        finished.set()

    def report_failure(_connection: Connection) -> None:
        handshake.cancel_timer()
        finished.set()

    handshake = Handshake(derive_peer_token(credentials.token), is_server=False, on_success=admit_connection)
    connection = Connection(handshake.send_greeting, handshake.handle_frame, report_failure, MAX_HANDSHAKE_FRAME_BYTES)
    context = credentials.get_client_context(host)
    try:
        async with asyncio.timeout(timeout_s):
            await asyncio.get_running_loop().create_connection(lambda: connection, host, port, ssl=context)
            try:
                _enable_keepalive(connection, acknowledgement_timeout_s)
                await finished.wait()
            except BaseException:
                connection.on_close = report_failure
                connection.abort()
                raise
    except TimeoutError:
        raise TimeoutError(f"cannot connect to {address} within {timeout_s} s") from None
    if connection.on_close is report_failure:
        error_type = AuthenticationError if connection.close_reason == CREDENTIAL_MISMATCH else ConnectionError
        raise error_type(f"cannot connect to {address}: {connection.close_reason}")
    return connection


async def adopt_socket(local_socket: socket.socket, on_frame: FrameHandler, on_close: ConnectionHandler) -> Connection:
    """Carry frames over one end of a socket pair. It has no port, so it needs no handshake."""
    connection = Connection(None, on_frame, on_close, MAX_FRAME_BYTES)
    await asyncio.get_running_loop().create_unix_connection(lambda: connection, sock=local_socket)
    return connection


def _enable_keepalive(connection: Connection, acknowledgement_timeout_s: float) -> None:
    if connection.transport.is_closing():
        return
    tcp_socket = connection.transport.get_extra_info("socket")
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 30)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 10)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(acknowledgement_timeout_s * 1000))
