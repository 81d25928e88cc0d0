"""Asks the kernel whether any of this machine's TCP connections to a port is moving data. See sock_diag(7)."""

import socket
import struct
from collections.abc import Iterator
from typing import NamedTuple

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_DUMP_REQUEST_FLAGS = 0x301  # NLM_F_REQUEST | NLM_F_DUMP
_INET_DIAG_INFO = 2
_TCP_ESTABLISHED = 1
_HEADER = struct.Struct("=IHH8x")  # nlmsghdr: length, type, flags
_REQUEST = struct.Struct("=BBBxI2xH44x")  # inet_diag_req_v2: family, protocol, extensions, states, remote port
_SOCKET_BYTES = 72  # of inet_diag_msg
_ATTRIBUTE = struct.Struct("=HH")  # rtattr: length, type
_TCP_INFO = struct.Struct("=24xI16xI4xII84xI4xI")


class _TcpInfo(NamedTuple):
    """The fields of struct tcp_info that _TCP_INFO selects."""

    unacknowledged_segment_count: int
    sent_data_age_ms: int
    received_data_age_ms: int
    received_ack_age_ms: int
    unsent_bytes: int
    received_segment_count: int

    def is_transferring(self, window_ms: float) -> bool:
        is_downloading = self.received_segment_count > 0 and self.received_data_age_ms < window_ms
        has_upload = self.unacknowledged_segment_count > 0 or self.unsent_bytes > 0
        return is_downloading or (has_upload and max(self.sent_data_age_ms, self.received_ack_age_ms) < window_ms)


def is_transferring(remote_port: int, window_s: float) -> bool:
    """Return whether, within window_s, a connection has received data or has advanced an unfinished upload."""
    return any(
        connection.is_transferring(1000 * window_s)
        for family in (socket.AF_INET, socket.AF_INET6)
        for connection in _list_connections(family, remote_port)
    )


def _list_connections(family: int, remote_port: int) -> Iterator[_TcpInfo]:
    extensions, states = 1 << (_INET_DIAG_INFO - 1), 1 << _TCP_ESTABLISHED
    request = _REQUEST.pack(family, socket.IPPROTO_TCP, extensions, states, socket.htons(remote_port))
    for message in _dump_sockets(request):
        offset = _SOCKET_BYTES
        while offset < len(message):
            length, attribute_type = _ATTRIBUTE.unpack_from(message, offset)
            if attribute_type == _INET_DIAG_INFO:
                yield _TcpInfo(*_TCP_INFO.unpack_from(message, offset + _ATTRIBUTE.size))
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
