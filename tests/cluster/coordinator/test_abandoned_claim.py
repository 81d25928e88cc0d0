import sqlite3
from contextlib import closing

from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.log import ManifestLog
from streamscale.storage.factory import open_store
from tests.support.cluster import CountingJob, start_cluster, wait_for_state
from tests.support.waiting import wait_until


def test_job_commits_after_an_abandoned_claim_while_metadata_writes_are_blocked(tmp_path):
    with start_cluster(tmp_path) as cluster:
        job = CountingJob(cluster)
        job.submit()
        wait_for_state(job.client, job.name)
        location = job.client.get_output_location(job.name)
        assert not job.output.read_records()
        with closing(sqlite3.connect(cluster.access.metadata_url.removeprefix("sqlite://"), timeout=60)) as database:
            database.execute("BEGIN IMMEDIATE")
            ManifestLog.claim_term(ShardObjects(open_store(location.store_url), location.shard))
            job.log.append_events(100)
            wait_until(job.output.read_records)
        job.verify_output()
