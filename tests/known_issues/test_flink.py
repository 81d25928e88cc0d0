import pytest

from tests.flink import test_job
from tests.flink.mock_cluster import MockCluster, MockVertex
from tests.flink.partitioned_cluster import PartitionedCluster

attach_job = test_job.attach_job


class FetchLimitedCluster(MockCluster):
    """The source's readers report 99% of their cost as idle time, as when they wait for a fetcher thread."""

    def _process_second(self):
        counters = self._counters[self.vertices[0].id]
        busy_s = counters["busy"]
        super()._process_second()
        counters["busy"] = busy_s + 0.01 * (counters["busy"] - busy_s)


@pytest.mark.xfail(reason="A Flink source can be scaled below its input", strict=True, raises=AssertionError)
async def test_source_keeps_the_readers_that_its_input_needs(attach_job):
    cluster = FetchLimitedCluster([MockVertex("events", 4, 0.002), MockVertex("work", 1, 1e-5)], rate=1500)
    async with attach_job(cluster, time_scale=30) as job:
        await job.run_for(600)
    assert all(source_parallelism >= 3 for source_parallelism, _ in cluster.restarts), cluster.restarts


@pytest.mark.xfail(reason="A Flink source can be scaled below its input", strict=True, raises=AssertionError)
async def test_source_keeps_a_parallelism_that_divides_its_partitions(attach_job):
    cluster = PartitionedCluster(rate=1200, cost_s=0.002)
    async with attach_job(cluster, time_scale=30) as job:
        await job.run_for(100)
    assert cluster.restarts == []


@pytest.mark.xfail(reason="Flink heap state can exceed its checkpoint", strict=True, raises=AssertionError)
async def test_objects_of_three_times_their_serialized_size_fit_the_heap(attach_job):
    state_bytes = 3 * test_job.GIB
    cluster = test_job.build_cluster(parallelism=12, rate=100, state_bytes=state_bytes)
    cluster.state_backend = "HashMapStateBackend"
    async with attach_job(cluster, time_scale=240) as job:
        await job.run_for(100)
    assert cluster.vertices[1].parallelism * cluster.task_heap_bytes >= 3 * state_bytes
