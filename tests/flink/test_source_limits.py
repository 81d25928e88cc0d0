from itertools import pairwise

import pytest

from streamscale.autoscaler.settings import Bounds, JobSettings
from streamscale.cluster.api import ExternalJobControls
from tests.flink import test_job
from tests.flink.partitioned_cluster import PartitionedCluster

attach_job = test_job.attach_job

FETCHER_THREAD = {"rate": 1500, "cost_s": 2e-5, "fetch_rate": 500}
UNEVEN_PARTITIONS = {"rate": 1200, "cost_s": 0.002}
SOURCES = [pytest.param(FETCHER_THREAD, id="fetcher-thread"), pytest.param(UNEVEN_PARTITIONS, id="uneven-partitions")]


def count_scale_downs(cluster):
    return sum(after[0] < before[0] for before, after in pairwise([[4, 1], *cluster.restarts]))


async def run_until_scale_down_is_undone(job):
    cluster = job.cluster
    await job.run_for(600, until=lambda: len(cluster.restarts) > 1 and not cluster.backlog)
    assert (count_scale_downs(cluster), cluster.get_parallelism(), cluster.backlog) == (1, [4, 1], 0)


@pytest.mark.parametrize("source", SOURCES)
async def test_failed_scale_down_is_not_repeated_even_by_a_new_process(attach_job, source):
    cluster = PartitionedCluster(**source)
    async with attach_job(cluster, time_scale=30) as job:
        await run_until_scale_down_is_undone(job)
        job.restart_controller()
        report = await job.run_for(900)
    assert count_scale_downs(cluster) == 1, cluster.restarts
    assert (report.detail.decision_action, report.recommended_slot_count) == ("hold", 4)


@pytest.mark.parametrize("source", SOURCES)
async def test_limited_source_is_scaled_down_with_its_traffic(attach_job, source):
    cluster = PartitionedCluster(**source)
    async with attach_job(cluster, time_scale=30) as job:
        await run_until_scale_down_is_undone(job)
        cluster.rate = 700
        await job.run_for(900)
    assert (count_scale_downs(cluster), cluster.get_parallelism(), cluster.backlog) == (2, [2, 1], 0), cluster.restarts


async def test_source_with_uneven_partitions_is_scaled_down_with_its_cost(attach_job):
    cluster = PartitionedCluster(**UNEVEN_PARTITIONS)
    async with attach_job(cluster, time_scale=30) as job:
        await run_until_scale_down_is_undone(job)
        cluster.vertices[0].cost_s = 2e-4
        await job.run_for(900, until=lambda: cluster.get_parallelism() == [1, 1])
    assert cluster.get_parallelism() == [1, 1]


@pytest.mark.parametrize("fetch_rate", [0, 100, 1000])
async def test_temporarily_slow_broker_leaves_no_limit(attach_job, fetch_rate):
    cluster = PartitionedCluster(rate=1500, cost_s=2e-5)
    async with attach_job(cluster, time_scale=30) as job:
        await job.run_for(100)
        cluster.fetch_rate = fetch_rate
        await job.run_for(80)
        cluster.fetch_rate = 1e6
        await job.run_for(900, until=lambda: cluster.get_parallelism() == [1, 1])
    assert cluster.get_parallelism() == [1, 1], cluster.restarts


@pytest.mark.parametrize(
    "controls",
    [
        ExternalJobControls(settings=JobSettings(bounds={"events": Bounds(1, 2)})),
        ExternalJobControls(settings=JobSettings(), manual_parallelism={"events": 2}),
    ],
)
async def test_controls_take_precedence_over_a_source_limit(attach_job, controls):
    cluster = PartitionedCluster(**UNEVEN_PARTITIONS)
    async with attach_job(cluster, time_scale=30) as job:
        await run_until_scale_down_is_undone(job)
        job.controller.apply_controls(controls)
        await job.run_for(20)
    assert cluster.get_parallelism() == [2, 1]
