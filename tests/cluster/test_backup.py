"""The procedures of docs/backup.md, on real processes."""

import json
import shutil

import pytest

from streamscale.checkpoint.layout import EntryKey, ShardObjects
from streamscale.checkpoint.log_head import write_head
from streamscale.errors import InvalidInputError
from streamscale.storage.factory import open_store
from tests.checkpoint.logs import commit_definition, commit_entry
from tests.support.cluster import CountingJob, OutputReader, run_command, start_cluster, verify_counts, wait_for_state
from tests.support.manifest_log import take_over_log
from tests.support.waiting import wait_until


def replace_stores(source, destination, *patterns):
    destination.mkdir(exist_ok=True)
    for pattern in patterns:
        for path in destination.glob(pattern):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        for path in source.glob(pattern):
            (shutil.copytree if path.is_dir() else shutil.copy)(path, destination / path.name)


def process_events(cluster, job):
    """Verify the job's whole output, with a new reader, after it has processed more events."""
    job.client = cluster.create_client(timeout_s=60)
    job.output = OutputReader(job.client, job.name, "output")
    job.log.append_events(100)
    job.verify_output()


def test_job_continues_after_either_store_is_restored_or_the_metadata_store_is_lost(tmp_path):
    root, backup = tmp_path / "cluster", tmp_path / "backup"
    with start_cluster(tmp_path) as cluster:
        job = CountingJob(cluster)
        job.submit(checkpoint_interval_s=0.2, output_retention_s=1)
        process_events(cluster, job)
    replace_stores(root, backup, "store", "metadata.db*")
    with start_cluster(tmp_path) as cluster:
        job.client = cluster.create_client(timeout_s=60)
        job.submit(output_retention_s=0, settings_patch={"paused": True})
        process_events(cluster, job)
        process_events(cluster, job)

    replace_stores(backup, root, "metadata.db*")
    with start_cluster(tmp_path) as cluster:
        process_events(cluster, job)
        assert job.client.get_job(job.name).settings.paused

    replace_stores(tmp_path / "absent", root, "metadata.db*")
    with start_cluster(tmp_path) as cluster:
        job.client = cluster.create_client(timeout_s=60)
        assert job.client.list_jobs() == []
        job.submit()
        process_events(cluster, job)
        assert job.client.get_job(job.name).settings.paused

    replace_stores(backup, root, "store", "metadata.db*")
    with start_cluster(tmp_path) as cluster:
        process_events(cluster, job)
        assert not job.client.get_job(job.name).settings.paused


def test_damaged_entry_stalls_the_job_until_it_is_repaired(tmp_path):
    options = ("--directory", tmp_path / "cluster")
    with start_cluster(tmp_path) as cluster:
        job = CountingJob(cluster)
        job.submit(checkpoint_interval_s=0.2)
        for _ in range(8):
            process_events(cluster, job)
        assert "not stalled" in run_command("repair", job.name, *options).stderr
    path = sorted((tmp_path / "cluster").glob("store/manifests/*/entries/*"), key=lambda path: int(path.name))[-4]
    path.unlink()
    with start_cluster(tmp_path) as cluster:
        client = cluster.create_client(timeout_s=60)
        wait_for_state(client, job.name, "stalled")
        wait_until(lambda: path.name in client.get_job(job.name).status.reason)
        result = run_command("read", job.name, *options)
        assert result.returncode == 1
        assert path.name in result.stderr
        records = list(map(json.loads, result.stdout.splitlines()))
        assert 100 <= len(records) < 800
        verify_counts(records, len(records))
        assert "resumes from epoch" in run_command("repair", job.name, *options, check=True).stdout
        process_events(cluster, job)


@pytest.mark.parametrize("is_lost", [False, True])
def test_name_of_a_deleted_job_starts_anew_after_the_repair_of_its_deletion(tmp_path, is_lost):
    root = tmp_path / "cluster"
    with start_cluster(tmp_path) as cluster:
        job = CountingJob(cluster)
        job.submit(checkpoint_interval_s=0.2)
        process_events(cluster, job)
        location = job.client.get_output_location(job.name)
    # A coordinator would fold the deletion's entry within seconds.
    log = take_over_log(objects := ShardObjects(open_store(location.store_url), location.shard))
    while log.state.sequence % objects.snapshot_interval:
        commit_entry(log)
    deleted = log.state.jobs[job.name].definition
    commit_definition(log, job.name, job_id=deleted.job_id, change_count=deleted.change_count + 1, is_deleted=True)
    write_head(objects, position := log.state.position)
    path = root / "store" / objects.get_entry_path(EntryKey(position.term_number, position.sequence))
    path.unlink() if is_lost else path.write_bytes(b"corrupt")
    replace_stores(tmp_path / "absent", root, "metadata.db*")
    with start_cluster(tmp_path) as cluster:
        job.client = cluster.create_client(timeout_s=60)
        with pytest.raises(InvalidInputError, match=f"{path.name}.*streamscale repair"):
            job.submit()
        assert "there is no job" in run_command("repair", "other", "--directory", root).stderr
        assert "resumes from" not in run_command("repair", job.name, "--directory", root, check=True).stdout
        assert "there is no job" in run_command("repair", job.name, "--directory", root).stderr
        job.submit(checkpoint_interval_s=0.2)
        process_events(cluster, job)
    assert take_over_log(objects).state.jobs[job.name].definition.job_id != deleted.job_id
