"""Tells lost packets from a busy peer. Only the peer's kernel answers these checks, so its load does not matter."""

import asyncio
import errno
import select
import socket
from contextlib import ExitStack

from streamscale.transport.addresses import parse_address
from streamscale.transport.connection import Connection

# Separate connections, because TCP repeats a lost SYN only after a second.
PROBE_COUNT = 6
PROBE_INTERVAL_S = 0.1
_ANSWERS = (0, errno.ECONNREFUSED)
_RETRANSMITS_OFFSET = 2  # of tcpi_retransmits in struct tcp_info


def is_retransmitting(connection: Connection) -> bool:
    """Return whether a retransmission timeout has expired since the peer last acknowledged data."""
    if connection.transport.is_closing():
        return False
    tcp_socket = connection.transport.get_extra_info("socket")
    return bool(tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)[_RETRANSMITS_OFFSET])


async def is_reachable(address: str) -> bool:
    """Return whether the host at address accepts or refuses any of PROBE_COUNT connections.

    Raise OSError if this process cannot resolve address or create a socket.
    """
    results = await asyncio.get_running_loop().getaddrinfo(*parse_address(address), type=socket.SOCK_STREAM)
    # Polling after each sleep, instead of a timeout, keeps a stall of this process from counting as a loss.
    poller = select.poll()
    probes: dict[int, socket.socket] = {}  # by descriptor
    with ExitStack() as stack:
        for _ in range(PROBE_COUNT):
            for family, _, _, _, socket_address in results:
                probe = stack.enter_context(socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK))
                if (error_number := probe.connect_ex(socket_address)) in _ANSWERS:
                    return True
                if error_number == errno.EINPROGRESS:
                    probes[probe.fileno()] = probe
                    poller.register(probe, select.POLLOUT)
            await asyncio.sleep(PROBE_INTERVAL_S)
            for descriptor, _ in poller.poll(0):
                poller.unregister(descriptor)
                if probes[descriptor].getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) in _ANSWERS:
                    return True
    return False
