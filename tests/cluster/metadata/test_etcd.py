"""The etcd client against a real cluster whose members fail."""

import asyncio
import time
from contextlib import suppress
from types import SimpleNamespace

import grpc
import pytest
from aetcd import rpc

from streamscale.cluster.metadata import etcd, etcd_client
from streamscale.cluster.metadata.base import ABSENT_REVISION, MetadataUnavailableError
from streamscale.cluster.metadata.local_etcd import LocalEtcdCluster
from streamscale.cluster.metadata.mirror import PrefixMirror
from streamscale.transport.certificates import create_certificates
from tests.support.metadata import open_store
from tests.support.services import TlsEtcdServer
from tests.support.waiting import wait_until_async


async def put_with_retries(store, key, value):
    async with asyncio.timeout(60):
        while True:
            with suppress(MetadataUnavailableError):
                return await store.put(key, value)


async def test_writes_and_watches_survive_each_fault_of_the_leader(tmp_path, request):
    cluster = LocalEtcdCluster(tmp_path)
    request.addfinalizer(cluster.stop)
    cluster.start()
    # Each fault leaves a majority only if the previous member has rejoined.
    faults = {
        "kill": (cluster.kill_member, cluster.restart_member),
        "pause": (cluster.pause_member, cluster.resume_member),
        "wipe": (cluster.kill_member, lambda index: cluster.restart_member(index, wipe=True)),
        "partition": (cluster.partition_member, cluster.heal_member),
    }
    for name, (inject_fault, undo_fault) in faults.items():
        leader_index = cluster.get_leader_index()
        async with open_store(cluster.url) as reader, open_store(cluster.url) as writer:
            reader._client._index = writer._client._index = leader_index
            mirror = PrefixMirror(reader, "")
            await mirror.start()
            await put_with_retries(writer, f"before-{name}", b"")
            await wait_until_async(lambda name=name, mirror=mirror: f"before-{name}" in mirror.entries)
            inject_fault(leader_index)
            await put_with_retries(writer, name, b"")
            await wait_until_async(lambda name=name, mirror=mirror: name in mirror.entries)
            assert cluster.get_leader_index() != leader_index
            undo_fault(leader_index)
            mirror.close()
    assert len(mirror.entries) == 2 * len(faults)


async def test_watch_restarts_from_a_snapshot_after_compaction(etcd_url):
    async with open_store(etcd_url) as store:
        deleted_revision = await store.put("deleted", b"")
        stream = store.watch("")
        assert list((await anext(stream)).entries) == ["deleted"]
        await store.delete("deleted", deleted_revision)
        compaction = rpc.CompactionRequest(revision=await store.put("added", b""), physical=True)
        await store._client.get_endpoint().keys.Compact(compaction)
        changes = await anext(stream)
        assert (changes.is_snapshot, list(changes.entries)) == (True, ["added"])
        await stream.aclose()


async def test_deletion_at_the_compacted_revision_is_not_missed(etcd_url):
    async with open_store(etcd_url) as store:
        revision = await store.put("deleted", b"")
        stream = store.watch("")
        await anext(stream)
        await store.delete("deleted", revision)
        await store._client.get_endpoint().keys.Compact(rpc.CompactionRequest(revision=revision + 1, physical=True))
        await store.put("added", b"")
        changes = await anext(stream)
        assert (changes.is_snapshot, list(changes.entries)) == (True, ["added"])
        await stream.aclose()


@pytest.mark.parametrize(
    ("code", "details"),
    [
        (grpc.StatusCode.FAILED_PRECONDITION, "etcdserver: rpc not supported for learner"),
        (grpc.StatusCode.INVALID_ARGUMENT, "etcdserver: revision of auth store is old"),
    ],
)
async def test_error_of_one_member_or_token_is_retried(etcd_url, code, details):
    async def reject_request(request, metadata):
        raise grpc.aio.AioRpcError(code, grpc.aio.Metadata(), grpc.aio.Metadata(), details)

    async with open_store(etcd_url) as store:
        store._client.get_endpoint().keys.Range = reject_request
        assert await store.get("a") is None


def drop_first_reply(store, after_write=None):
    endpoint = store._client.get_endpoint()
    send_transaction = endpoint.keys.Txn

    async def send_and_time_out(request, metadata):
        endpoint.keys.Txn = send_transaction
        await send_transaction(request, metadata=metadata)
        if after_write:
            await after_write()
        raise TimeoutError

    endpoint.keys.Txn = send_and_time_out


async def test_write_that_timed_out_and_applied_is_a_success(etcd_url):
    async with open_store(etcd_url) as store:
        drop_first_reply(store)
        assert await store.compare_and_swap("a", ABSENT_REVISION, b"1") == (await store.get("a")).revision


async def test_write_that_timed_out_and_was_overwritten_is_not_a_conflict(etcd_url):
    async with open_store(etcd_url) as store:
        drop_first_reply(store, lambda: store.put("a", b"newer"))
        with pytest.raises(MetadataUnavailableError, match="outcome is unknown"):
            await store.compare_and_swap("a", ABSENT_REVISION, b"1")
        assert (await store.get("a")).value == b"newer"


async def test_client_certificate_and_password(tmp_path, request, monkeypatch):
    credentials = create_certificates(tmp_path / "credentials")
    server = TlsEtcdServer(tmp_path / "etcd", credentials.tls)
    request.addfinalizer(server.stop)
    async with open_store(server.url, credentials) as store:
        await store.put("a", b"1")

    assert server.run_client("user", "add", "root:secret")
    assert server.run_client("auth", "enable")
    monkeypatch.setenv("STREAMSCALE_ETCD_USER", "root")
    monkeypatch.setenv("STREAMSCALE_ETCD_PASSWORD", "secret")
    async with open_store(server.url, credentials) as store:
        store._client.get_endpoint().token = "expired.1"
        assert (await store.get("a")).value == b"1"

    monkeypatch.setenv("STREAMSCALE_ETCD_PASSWORD", "wrong")
    async with open_store(server.url, credentials) as store:
        with pytest.raises(MetadataUnavailableError, match="authentication failed"):
            await store.get("a")

    monkeypatch.setenv("STREAMSCALE_ETCD_PASSWORD", "secret")
    monkeypatch.setenv("STREAMSCALE_ETCD_CA_FILE", credentials.tls.ca_file)
    monkeypatch.setattr(etcd_client, "REQUEST_TIMEOUT_S", 0.5)
    async with open_store(server.url) as store:
        with pytest.raises(MetadataUnavailableError):
            await store.get("a")


async def test_slow_authentication_is_sent_once_and_an_outage_keeps_the_token(etcd_url, monkeypatch):
    requests = []

    async def authenticate_slowly(request):
        requests.append(request)
        await asyncio.sleep(0.5)
        return rpc.AuthenticateResponse(token="token")

    async def fail_once(endpoint):
        if failures:
            raise failures.pop()
        return endpoint.token

    failures = [grpc.aio.AioRpcError(grpc.StatusCode.UNAVAILABLE, grpc.aio.Metadata(), grpc.aio.Metadata())]
    monkeypatch.setenv("STREAMSCALE_ETCD_USER", "root")
    monkeypatch.setattr(etcd_client, "_FIRST_ATTEMPT_TIMEOUT_S", 0.02)
    monkeypatch.setattr(rpc, "AuthStub", lambda _: SimpleNamespace(Authenticate=authenticate_slowly))
    async with open_store(etcd_url) as store:
        store._client.report_failure = lambda _: None  # each member has a token of its own
        assert await asyncio.gather(*(store._client.call(fail_once) for _ in range(5))) == ["token"] * 5
    assert len(requests) == 1


async def test_renewal_that_outlasts_every_attempt_succeeds(etcd_url, monkeypatch):
    def send_slowly(*arguments):
        time.sleep(0.3)
        return send_keepalive(*arguments)

    async with open_store(etcd_url) as store:
        lease_id, send_keepalive = await store.grant_lease(60), etcd._send_keepalive
        monkeypatch.setattr(etcd, "_send_keepalive", send_slowly)
        monkeypatch.setattr(etcd_client, "_FIRST_ATTEMPT_TIMEOUT_S", 0.1)
        monkeypatch.setattr(etcd_client, "_ATTEMPT_TIMEOUT_GROWTH", 1)
        assert await store.renew_lease(lease_id)
