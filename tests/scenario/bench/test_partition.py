import asyncio

import pytest

from streamscale.scenario.bench import partition
from streamscale.scenario.bench.wrapping import wrap_modules
from streamscale.storage.base import StoreUnavailableError
from streamscale.transport.endpoints import connect, listen
from tests.support.cluster import CountingJob, start_cluster
from tests.support.metadata import open_store
from tests.support.waiting import wait_until, wait_until_async
from tests.transport.test_connection import CREDENTIALS, Recorder


@pytest.fixture
def set_partitioned(monkeypatch):
    """A function that partitions or heals the test process."""
    wrap_modules(partition.WRAPPERS, monkeypatch.setattr)

    def set_state(is_partitioned):
        monkeypatch.setattr(partition, "_is_partitioned", lambda: is_partitioned)

    set_state(False)
    return set_state


async def test_partition_holds_frames_and_connection_attempts(set_partitioned):
    server = Recorder()
    listener = await listen(CREDENTIALS, *server.handlers)
    connection = await connect(listener.address, CREDENTIALS, *Recorder().handlers)
    connection.send([bytes(1000)])
    set_partitioned(True)
    connection.send([b"held"])
    connection.close()
    with pytest.raises(TimeoutError):
        await connect(listener.address, CREDENTIALS, *Recorder().handlers, timeout_s=0.2)
    assert server.frames == server.close_reasons == []
    set_partitioned(False)
    await wait_until_async(lambda: server.close_reasons)
    assert server.frames == [bytes(1000), b"held"]
    listener.close()


async def test_partition_holds_metadata_requests(set_partitioned, tmp_path, etcd_url):
    for url in (etcd_url, f"sqlite://{tmp_path}/metadata.db"):
        async with open_store(url) as store:
            set_partitioned(True)
            write = asyncio.create_task(store.put("a", b"1"))
            await asyncio.sleep(0.2)
            assert not write.done()
            set_partitioned(False)
            assert await write == (await store.get("a")).revision


def test_partitioned_process_cannot_write_objects(object_store, set_partitioned, monkeypatch):
    monkeypatch.setattr(partition, "STORE_TIMEOUT_S", 0.05)
    set_partitioned(True)
    with pytest.raises(StoreUnavailableError):
        object_store.put("a/b", b"")
    set_partitioned(False)
    assert object_store.list_objects("a") == []


def test_job_leaves_a_partitioned_node(tmp_path):
    with start_cluster(tmp_path, environment=partition.PARTITION_ENVIRONMENT, min_nodes=2) as cluster:
        job = CountingJob(cluster)
        job.submit()
        job.log.set_rate(100)
        wait_until(job.output.read_records)
        [node_id] = [node.node_id for node in job.client.list_nodes() if node.jobs]
        partition.set_partitioned(cluster.get_agents()[node_id], True)
        wait_until(lambda: any(node.jobs and node.node_id != node_id for node in job.client.list_nodes()))
        job.verify_output()
