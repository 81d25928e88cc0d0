"""Faults on real processes under load. Each test ends by verifying every output record."""

from pathlib import Path

from streamscale.cluster.metadata.local_etcd import LocalEtcdCluster
from streamscale.scenario.bench.partition import PARTITION_ENVIRONMENT, set_partitioned
from tests.support.cluster import CountingJob, rescale_and_wait, start_cluster, wait_for_state
from tests.support.waiting import wait_until


def start_job(cluster):
    job = CountingJob(cluster)
    job.submit(checkpoint_interval_s=0.2, rescale_mode="live")
    job.client.update_settings(job.name, {"paused": True})
    job.log.set_rate(1000)
    wait_for_state(job.client, job.name)
    return job


def wait_for_new_output(job):
    """Wait until events that are appended after this call have been committed."""
    event_count = job.log.count_events()
    wait_until(lambda: len(job.output.read_records()) > event_count, description="new output")


def count_takeovers(coordinator):
    return coordinator.log_path.read_text().count("took over a shard")


def test_output_continues_through_coordinator_faults_without_a_controller(tmp_path):
    with start_cluster(tmp_path, coordinator_count=2, environment=PARTITION_ENVIRONMENT) as cluster:
        job = start_job(cluster)
        standby, owner = sorted(cluster.coordinators, key=count_takeovers)
        cluster.controllers[0].kill()
        owner.pause()
        wait_for_new_output(job)
        owner.resume()
        set_partitioned(standby, True)
        # The standby can still commit until it next polls its partition file.
        wait_until(lambda: count_takeovers(owner) >= 2, description="the takeover from the partitioned coordinator")
        wait_for_new_output(job)
        set_partitioned(standby, False)
        owner.kill()
        wait_for_new_output(job)
        job.verify_output()
        assert count_takeovers(owner) >= 2 and count_takeovers(standby) >= 2


def test_job_recovers_from_node_faults_without_a_controller(tmp_path):
    with start_cluster(tmp_path, min_nodes=3, max_nodes=3) as cluster:
        job = start_job(cluster)
        rescale_and_wait(job.client, job.name, {"count": 5})
        cluster.controllers[0].kill()
        first, second, third = cluster.get_agents().values()
        first.wipe()
        wait_for_new_output(job)
        second.pause()
        wait_for_new_output(job)
        second.resume()
        third.kill()
        wait_for_new_output(job)
        job.verify_output()


def test_job_commits_and_changes_coordinator_while_etcd_is_down(tmp_path):
    etcd = LocalEtcdCluster(tmp_path / "etcd")
    etcd.start()
    try:
        with start_cluster(tmp_path, metadata_url=etcd.direct_url, coordinator_count=2) as cluster:
            job = start_job(cluster)
            etcd.stop()
            # At 1,000 events/s, this outlasts the coordinator's lease.
            event_count = job.log.count_events() + 5000
            wait_until(lambda: len(job.output.read_records()) > event_count, description="output without etcd")
            max(cluster.coordinators, key=count_takeovers).kill()
            wait_for_new_output(job)
            job.verify_output()
    finally:
        etcd.stop()


def test_unwritable_manifest_log_stalls_the_job_with_the_reason(tmp_path):
    with start_cluster(tmp_path) as cluster:
        job = start_job(cluster)
        manifests = Path(cluster.access.store_url) / "manifests"
        cluster.coordinators[0].pause()
        saved_manifests = manifests.rename(tmp_path / "saved-manifests")
        manifests.symlink_to(manifests)  # Every access fails with ELOOP.
        cluster.coordinators[0].resume()
        wait_until(lambda: "cannot access the manifest log" in job.client.get_job(job.name).status.reason)
        (tmp_path / "link").symlink_to(saved_manifests)
        (tmp_path / "link").replace(manifests)
        job.verify_output()
