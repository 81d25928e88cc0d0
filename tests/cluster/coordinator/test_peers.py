"""A coordinator watches a scripted peer on a real connection."""

import asyncio
from contextlib import closing
from unittest import mock

import msgspec

from streamscale.checkpoint.layout import ShardObjects
from streamscale.cluster.coordinator.service import peers, standby
from streamscale.cluster.node_protocol import PeerStatus
from streamscale.storage.factory import open_store
from streamscale.transport.credentials import create_credentials
from streamscale.transport.endpoints import listen
from tests.checkpoint.logs import commit_epochs
from tests.support.manifest_log import take_over_log
from tests.support.waiting import wait_until_async

STATUS = PeerStatus("peer", ["a", "b", "c"], large_shards=["b"])


async def test_silent_peer_fails_before_the_timeout_only_if_its_host_is_unreachable(tmp_path, monkeypatch):
    monkeypatch.setattr(peers, "SILENCE_TIMEOUT_S", 3600)
    monkeypatch.setattr(peers, "is_reachable", is_reachable := mock.AsyncMock(return_value=True))
    credentials, on_failure = create_credentials(tmp_path), mock.AsyncMock()
    monitor, frame = peers.PeerMonitor(credentials, on_failure), msgspec.msgpack.encode(STATUS)
    with closing(await listen(credentials, lambda connection, _: connection.send([frame]), lambda _: None)) as listener:
        task = asyncio.create_task(monitor.run(lambda: [listener.address]))
        await wait_until_async(lambda: is_reachable.await_count > 1 and monitor.is_run_by_peer("a"))
        assert (monitor.list_standby_shards("own", ""), on_failure.await_count) == ({"b"}, 0)
        is_reachable.return_value = False
        await wait_until_async(lambda: on_failure.await_count)
        task.cancel()
    on_failure.assert_awaited_with(STATUS, {})


async def test_isolated_peer_fails_only_once_this_coordinator_is_not_isolated(tmp_path, monkeypatch):
    monkeypatch.setattr(peers, "SILENCE_TIMEOUT_S", 3600)
    credentials, on_failure, connections = create_credentials(tmp_path), mock.AsyncMock(), []
    monitor = peers.PeerMonitor(credentials, on_failure)
    with closing(await listen(credentials, lambda each, _: connections.append(each), lambda _: None)) as listener:
        task = asyncio.create_task(monitor.run(lambda: [listener.address]))
        await wait_until_async(lambda: connections)
        for monitor.is_isolated, shard in ((True, "a"), (False, "b")):
            status = PeerStatus("peer", [shard], [shard], is_isolated=True)
            for _ in range(peers.ISOLATED_STATUS_COUNT):
                connections[0].send([msgspec.msgpack.encode(status)])
            await wait_until_async(lambda shard=shard: monitor.list_standby_shards("own", "") == {shard})
            await asyncio.sleep(0.3)
        await wait_until_async(lambda: on_failure.await_count)
        task.cancel()
    on_failure.assert_awaited_once_with(status, {})


def test_each_shard_of_a_failed_peer_has_one_adopter():
    zones = dict.fromkeys(["peer", "x", "y"], "")
    assert [STATUS.select_adopted_shards(each, zones) for each in "xy"] == [["a", "c"], ["b"]]


def test_coordinator_in_the_zone_of_a_failed_peer_adopts_only_if_there_is_no_other():
    status = msgspec.structs.replace(STATUS, zone="east")
    assert [status.select_adopted_shards(each, {"x": "east", "y": "west"}) for each in "xy"] == [[], ["a", "b", "c"]]
    assert [status.select_adopted_shards(each, {"x": "east", "y": "east"}) for each in "xy"] == [["a", "c"], ["b"]]


async def test_takeover_gets_the_replica_of_a_followed_shard(tmp_path, monkeypatch):
    monkeypatch.setattr(standby, "FOLLOW_INTERVAL_S", 3600)
    store = open_store(str(tmp_path)).initialize()
    commit_epochs(take_over_log(ShardObjects(store, "b")), [1, 2, 3])
    follower = standby.Standby(store)
    task = asyncio.create_task(follower.run(lambda: {"b"}))
    await asyncio.sleep(0)
    assert (await follower.take_replica("b")).state.jobs["a"].epoch == 2
    assert await follower.take_replica("b") is None
    task.cancel()
