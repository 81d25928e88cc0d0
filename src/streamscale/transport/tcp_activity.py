"""Asks the kernel whether any of this machine's TCP connections to a port is moving data. See sock_diag(7)."""

import socket
import struct
from collections.abc import Iterator

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_DUMP_REQUEST_FLAGS = 0x301  # NLM_F_REQUEST | NLM_F_DUMP
_INET_DIAG_INFO = 2
_TCP_ESTABLISHED = 1
_HEADER = struct.Struct("=IHH8x")  # nlmsghdr: length, type, flags
_REQUEST = struct.Struct("=BBBxI2xH44x")  # inet_diag_req_v2: family, protocol, extensions, states, remote port
_SOCKET_BYTES = 72  # of inet_diag_msg
_ATTRIBUTE = struct.Struct("=HH")  # rtattr: length, type
_TCP_INFO = struct.Struct("=24xI24xII")  # tcpi_unacked, tcpi_last_data_recv, tcpi_last_ack_recv


def is_transferring(remote_port: int, window_s: float) -> bool:
    """Return whether, within window_s, a connection has received data, or an acknowledgement of a running upload."""
    return any(
        min(data_age_ms, ack_age_ms if unacknowledged_count else data_age_ms) < 1000 * window_s
        for family in (socket.AF_INET, socket.AF_INET6)
        for unacknowledged_count, data_age_ms, ack_age_ms in _list_connections(family, remote_port)
    )


def _list_connections(family: int, remote_port: int) -> Iterator[tuple[int, ...]]:
    extensions, states = 1 << (_INET_DIAG_INFO - 1), 1 << _TCP_ESTABLISHED
    request = _REQUEST.pack(family, socket.IPPROTO_TCP, extensions, states, socket.htons(remote_port))
    for message in _dump_sockets(request):
        offset = _SOCKET_BYTES
        while offset < len(message):
            length, attribute_type = _ATTRIBUTE.unpack_from(message, offset)
            if attribute_type == _INET_DIAG_INFO:
                yield _TCP_INFO.unpack_from(message, offset + _ATTRIBUTE.size)
            offset += length + -length % 4


def _dump_sockets(request: bytes) -> Iterator[bytes]:
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(_HEADER.pack(_HEADER.size + len(request), _SOCK_DIAG_BY_FAMILY, _DUMP_REQUEST_FLAGS) + request)
        content = b""
        while content := content or netlink.recv(1 << 16):
            length, message_type, _ = _HEADER.unpack_from(content)
            if message_type != _SOCK_DIAG_BY_FAMILY:  # the end of the dump
                return
            yield content[_HEADER.size : length]
            content = content[length:]
