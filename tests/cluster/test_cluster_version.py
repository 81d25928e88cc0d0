"""How a role joins a cluster, and when the leader raises its version. This process stands for a build of version 21."""

import asyncio

import pytest

from streamscale import versions
from streamscale.cluster import cluster_version
from streamscale.cluster.cluster_version import CLUSTER_VERSION_KEY, follow_cluster_version, join_cluster
from streamscale.cluster.controller import election, version_gate
from streamscale.cluster.metadata.factory import open_metadata_store
from streamscale.cluster.records import CoordinatorRecord, encode_record
from streamscale.errors import InvalidInputError
from tests.support.waiting import wait_until_async


@pytest.fixture
def metadata(tmp_path, monkeypatch):
    for module in (versions, election):
        monkeypatch.setattr(module, "PROTOCOL_VERSION", 21)
    monkeypatch.setattr(versions, "MIN_PROTOCOL_VERSION", 20)
    monkeypatch.setattr(versions, "_version_buffer", memoryview(bytearray(versions.VERSION_BYTES)))
    monkeypatch.setattr(cluster_version, "_RETRY_DELAY_S", 0.01)
    monkeypatch.setattr(version_gate, "CONFIRMATION_DELAY_S", 0.1)
    store = open_metadata_store(str(tmp_path / "metadata.db"))
    yield store
    asyncio.run(store.close())


async def register_role(metadata, key, version):
    return await metadata.put(key, encode_record(CoordinatorRecord("", "", version)))


async def read_version(metadata):
    return int((await metadata.get(CLUSTER_VERSION_KEY)).value)


@pytest.mark.parametrize(
    ("stored", "role_version", "expected"),
    [(None, None, 21), (None, 20, 20), (b"20", None, 20), (b"21", 21, 21), (b"17", None, 20)],
    ids=["new", "lost-during-upgrade", "previous", "current", "stopped-to-skip-releases"],
)
async def test_role_adopts_the_cluster_version(metadata, stored, role_version, expected):
    if stored:
        await metadata.put(CLUSTER_VERSION_KEY, stored)
    if role_version:
        await register_role(metadata, "nodes/a", role_version)
    await join_cluster(metadata)
    assert versions.get_cluster_version() == await read_version(metadata) == expected
    assert versions.StoredFormat(8, 7).get_written_version() == {20: 7, 21: 8}[expected]


@pytest.mark.parametrize(("stored", "role_version"), [(None, 0), (b"19", 19)])
async def test_role_waits_until_those_that_are_too_old_have_stopped(metadata, stored, role_version):
    if stored:
        await metadata.put(CLUSTER_VERSION_KEY, stored)
    revision = await register_role(metadata, "coordinators/old", role_version)
    task = asyncio.create_task(join_cluster(metadata))
    assert not (await asyncio.wait([task], timeout=0.2))[0]
    await metadata.delete("coordinators/old", revision)
    await task


async def test_running_role_undoes_a_restored_version_and_exits_at_a_later_one(metadata):
    await join_cluster(metadata)
    task = asyncio.create_task(follow_cluster_version(metadata))
    await metadata.put(CLUSTER_VERSION_KEY, b"20")
    async with asyncio.timeout(60):
        while await read_version(metadata) != 21:
            await asyncio.sleep(0.01)
        await metadata.put(CLUSTER_VERSION_KEY, b"22")
        with pytest.raises(InvalidInputError, match="protocol version 22, and this release supports up to 21"):
            await task


@pytest.mark.parametrize("old_key", ["nodes/old", "coordinators/old", "controller/standbys/old"])
async def test_one_old_role_keeps_the_version(metadata, old_key):
    await metadata.put(CLUSTER_VERSION_KEY, b"20")
    await register_role(metadata, "coordinators/new", 21)
    await register_role(metadata, old_key, 20)
    term = await election.Election(metadata, "leader").acquire_leadership("")
    gate = version_gate.VersionGate(term, is_held=False)
    tasks = [asyncio.create_task(each) for each in (gate.run(), follow_cluster_version(metadata))]
    await wait_until_async(lambda: old_key in gate.reason)
    await asyncio.sleep(3 * version_gate.CONFIRMATION_DELAY_S)
    assert await read_version(metadata) == 20
    await register_role(metadata, old_key, 21)
    await asyncio.wait_for(tasks[0], 60)
    assert (await read_version(metadata), versions.get_cluster_version(), gate.reason) == (21, 21, "")
    tasks[1].cancel()
    await term.lease.revoke()
