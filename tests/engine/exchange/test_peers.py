import asyncio

from streamscale.engine.exchange import peers
from streamscale.engine.exchange.messages import Handover
from streamscale.transport.credentials import create_credentials


async def start_network(credentials):
    received = asyncio.Queue()
    network = peers.PeerNetwork(credentials, received.put_nowait)
    await network.start("127.0.0.1", "127.0.0.1")
    return network, received


async def test_messages_of_any_size_arrive_in_order(tmp_path, monkeypatch):
    monkeypatch.setattr(peers, "_FRAGMENT_BYTES", 64)
    credentials = create_credentials(tmp_path)
    (sender, _), (receiver, received) = await start_network(credentials), await start_network(credentials)
    messages = [Handover(1, 1, 0, [bytes(size)]) for size in range(200)]
    sender.send([(receiver.address, message) for message in messages])
    assert [await received.get() for _ in messages] == messages


async def test_message_to_a_reused_port_is_reported_lost(tmp_path):
    credentials = create_credentials(tmp_path)
    (sender, notices), (other, received) = await start_network(credentials), await start_network(credentials)
    sender.send([(other.address.split("/")[0] + "/earlier-worker", Handover(3, 7, 0, []))])
    assert (await notices.get())[:2] == (3, 7)
    assert received.empty()
