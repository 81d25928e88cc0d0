"""Two controllers in this process, of which the test cuts some off from the metadata store."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from streamscale.cluster.client import ClusterClient
from streamscale.cluster.config import ControllerConfig, PoolProviderConfig
from streamscale.cluster.controller import service, successor
from streamscale.cluster.controller.election import LeaderRecord
from streamscale.cluster.metadata.base import MetadataUnavailableError
from streamscale.cluster.metadata.factory import open_metadata_store
from streamscale.cluster.metadata.lease import Lease
from streamscale.cluster.records import LEADER_KEY, STANDBY_PREFIX, decode_record, encode_record
from streamscale.errors import ClusterUnavailableError
from tests.support.cluster import start_cluster
from tests.support.reported_jobs import send_request
from tests.support.waiting import wait_until


@asynccontextmanager
async def run_controller(config, key):
    """Yield once the controller has written key."""
    metadata = open_metadata_store(config.access.metadata_url)
    with mock.patch.object(service, "open_metadata_store", return_value=metadata):
        task = asyncio.create_task(service.run_controller(config))
        while not (entry := await metadata.get(key)):
            assert not task.done(), task.exception()
            await asyncio.sleep(0.05)
    try:
        yield SimpleNamespace(metadata=metadata, url=decode_record(entry.value, LeaderRecord).url)
    finally:
        task.cancel()
        await asyncio.wait([task])


@asynccontextmanager
async def run_controllers(tmp_path):
    with start_cluster(tmp_path, coordinator_count=0) as cluster:
        credentials = cluster.create_client().credentials
        access = replace(cluster.access, metadata_url=f"sqlite://{tmp_path / 'other.db'}")
    first, second = (
        ControllerConfig(access=access, controller_id=name, port=0, provider=PoolProviderConfig()) for name in "ab"
    )
    async with run_controller(first, LEADER_KEY) as leader, run_controller(second, STANDBY_PREFIX + "b") as standby:
        await wait_for_readiness(leader, 200)
        yield leader, standby, ClusterClient(lambda: [leader.url, standby.url], credentials)


def disconnect_metadata(controller):
    for name in ("get", "put", "compare_and_swap", "grant_lease", "renew_lease", "revoke_lease"):
        setattr(controller.metadata, name, mock.AsyncMock(side_effect=MetadataUnavailableError("injected")))


async def wait_for_readiness(controller, status):
    await asyncio.to_thread(wait_until, lambda: send_request(f"{controller.url}/readyz", None)[0] == status)


async def test_disconnected_leader_forwards_to_its_successor(tmp_path):
    async with run_controllers(tmp_path) as (leader, _, client):
        disconnect_metadata(leader)
        await wait_for_readiness(leader, 503)
        client = ClusterClient(lambda: [leader.url], client.credentials)
        assert (await asyncio.to_thread(client.get_cluster_status)).controller_id == "b"


async def test_client_prefers_a_successor_that_the_leader_cannot_reach(tmp_path, monkeypatch):
    monkeypatch.setattr(successor, "_fetch_health", mock.AsyncMock(return_value=None))
    async with run_controllers(tmp_path) as (leader, standby, client):
        disconnect_metadata(leader)
        await wait_for_readiness(standby, 200)
        assert (await asyncio.to_thread(client.get_cluster_status)).controller_id == "b"
        # A load balancer sends the request for a change token to the successor, and the verification to the leader.
        urls = iter([standby.url])
        client = ClusterClient(lambda: [next(urls, leader.url)], client.credentials, timeout_s=3)
        with pytest.raises(ClusterUnavailableError, match="cannot renew its lease"):
            await asyncio.to_thread(client.delete_job, "job", client.get_cluster_status)


async def test_leader_serves_reads_in_an_outage_for_all_controllers(tmp_path):
    async with run_controllers(tmp_path) as (leader, standby, client):
        disconnect_metadata(standby)
        disconnect_metadata(leader)
        await asyncio.to_thread(wait_until, lambda: b'lease":false' in send_request(f"{leader.url}/healthz", None)[1])
        await asyncio.sleep(4 * successor.POLL_INTERVAL_S)
        await wait_for_readiness(leader, 200)
        assert (await asyncio.to_thread(client.get_cluster_status)).controller_id == "a"


async def test_replaced_leader_is_not_ready_if_it_reaches_no_other_controller(tmp_path, monkeypatch):
    monkeypatch.setattr(successor, "_fetch_health", mock.AsyncMock(return_value=None))
    async with run_controllers(tmp_path) as (leader, standby, _):
        disconnect_metadata(leader)
        await wait_for_readiness(standby, 200)
        await asyncio.sleep(4 * successor.POLL_INTERVAL_S)
        assert (await asyncio.to_thread(send_request, f"{leader.url}/readyz", None))[0] == 503


async def test_standby_that_left_before_an_outage_does_not_make_the_leader_unready(tmp_path):
    async with run_controllers(tmp_path) as (leader, standby, _):
        lease = await Lease.grant(leader.metadata, 60)
        record = LeaderRecord("c", leader.url, lease.id)  # unreachable, because another controller answers at its URL
        await leader.metadata.put(STANDBY_PREFIX + "c", encode_record(record), lease_id=lease.id)
        await asyncio.sleep(4 * successor.POLL_INTERVAL_S)
        await lease.revoke()
        await asyncio.sleep(4 * successor.POLL_INTERVAL_S)
        disconnect_metadata(standby)
        disconnect_metadata(leader)
        await asyncio.to_thread(wait_until, lambda: b'lease":false' in send_request(f"{leader.url}/healthz", None)[1])
        await asyncio.sleep(4 * successor.POLL_INTERVAL_S)
        await wait_for_readiness(leader, 200)
