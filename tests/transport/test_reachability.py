"""A socket filter on the test's own sockets drops their packets, as a broken network path does."""

import asyncio
import ctypes
import socket
import struct
from contextlib import closing

import pytest

from streamscale.engine.exchange.messages import Handover
from streamscale.engine.exchange.peers import PeerNetwork
from streamscale.transport.credentials import create_credentials
from streamscale.transport.endpoints import listen
from streamscale.transport.reachability import is_reachable

SO_ATTACH_FILTER = 26
BPF_RETURN_ZERO = struct.pack("HBBI", 0x06, 0, 0, 0)


def drop_received_packets(tcp_socket):
    program = ctypes.create_string_buffer(BPF_RETURN_ZERO)
    tcp_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program)))


async def test_host_is_reachable_even_if_its_process_is_busy_or_has_exited():
    with socket.create_server(("127.0.0.1", 0)) as server, socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        assert await is_reachable(f"127.0.0.1:{closed_port.getsockname()[1]}")
        assert await is_reachable(address := f"127.0.0.1:{server.getsockname()[1]}")
        drop_received_packets(server)
        assert not await is_reachable(address)


async def test_peer_is_reported_if_its_packets_are_lost_but_not_if_it_stops_reading(tmp_path):
    credentials, accepted, unreachable = create_credentials(tmp_path), asyncio.Queue(), asyncio.Queue()
    network = PeerNetwork(credentials, lambda _: None, unreachable.put_nowait)

    async def start_peer():
        listener = await listen(credentials, lambda connection, _: accepted.put_nowait(connection), lambda _: None)
        await network.open_links([f"{listener.address}/id"])
        return listener, (await accepted.get()).transport

    (busy, busy_transport), (lost, lost_transport) = await start_peer(), await start_peer()
    with closing(busy), closing(lost):
        busy_transport.pause_reading()
        for tcp_socket in (lost_transport.get_extra_info("socket"), *lost._server.sockets):
            drop_received_packets(tcp_socket)
        # The second message to the lost peer needs a new connection.
        for _ in range(2):
            network.send_messages(
                [(f"{each.address}/id", Handover(1, 1, 0, [bytes(16 << 20)])) for each in (busy, lost)]
            )
            assert await unreachable.get() == f"{lost.address}/id"
            await asyncio.sleep(0.01)


async def test_worker_listens_on_a_free_port_of_its_range(tmp_path):
    network = PeerNetwork(create_credentials(tmp_path), lambda _: None)
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        with pytest.raises(OSError, match="every port of --worker-ports"):
            await network.start("127.0.0.1", "127.0.0.1", (port, port))
        await network.start("127.0.0.1", "127.0.0.1", (port, port + 50))
    assert port < int(network.address.split("/")[0].split(":")[1]) <= port + 50
