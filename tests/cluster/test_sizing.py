"""What a real cluster reports about a job's size, freshness and saving."""

import pytest

from streamscale.autoscaler.settings import JobSettings
from tests.support.cluster import CountingJob, run_command, start_cluster, wait_for_state
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("sizing"), min_nodes=1, max_nodes=1) as cluster:
        yield cluster


def test_deleted_job_stays_in_the_saving_for_the_time_in_which_it_ran(cluster):
    job = CountingJob(cluster, "deleted")
    job.submit(static_slots=2000)
    get_status = job.client.get_cluster_status
    wait_until(lambda: get_status().saving_basis.mean_static_node_count > 100)
    job.client.delete_job(job.name)
    wait_until(lambda: job.name not in [status.name for status in job.client.list_jobs()])
    period_s = get_status().saving_basis.period_s
    wait_until(lambda: get_status().saving_basis.period_s > period_s + 2)
    status = get_status()
    assert status.saving_basis.stated_slots == 0
    assert status.machine_saving > 0.8


def test_failing_job_spends_its_freshness_budget(cluster):
    job = CountingJob(cluster, "failing")
    job.submit(settings=JobSettings(freshness_target_s=2), variables={"error": "invalid record"})
    job.log.set_rate(10)
    wait_for_state(job.client, job.name, "failing")
    wait_until(lambda: job.client.get_job(job.name).headroom.over_target_s > 5)


def test_period_with_equal_start_and_end_is_refused(cluster):
    arguments = ("--schedule", "events", "900", "09:30", "09:30", "--directory", cluster.directory.root)
    result = run_command("configure", "counter", *arguments)
    assert result.returncode
    assert "the same time of day" in result.stderr
