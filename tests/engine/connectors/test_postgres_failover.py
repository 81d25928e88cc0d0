"""A PostgreSQL sink whose database loses its latest transactions, as in a failover to an asynchronous replica."""

from unittest import mock

import pytest
import xxhash

from streamscale import Batch
from streamscale.checkpoint.collector_progress import ExpiryMark, ProgressStore
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.lineage import Lineage
from streamscale.checkpoint.manifest import Checkpoint, JobCommit
from streamscale.checkpoint.references import OutputInfo, OutputRef
from streamscale.connectors import PostgresSink
from streamscale.engine.context import get_context
from streamscale.engine.encoding import encode_batch
from streamscale.engine.sink_repair import get_rewind_variable
from streamscale.engine.worker.publisher import Publisher
from tests.checkpoint.logs import SHARD, commit_entry
from tests.support.manifest_log import take_over_log
from tests.support.services import run_sql
from tests.support.waiting import wait_until

WORKER_COUNT = 2


class PublishingJob:
    def __init__(self, store, dsn):
        self.store, self.dsn, self.epoch, self.dead_letters = store, dsn, 0, []
        self.server_url, _, self.database = dsn.rpartition("/")
        objects = ShardObjects(store, SHARD)
        self.log = take_over_log(objects)
        store.put(objects.get_job_marker_path("job"), b"")
        run_sql(dsn, "CREATE TABLE events (sequence serial, worker int, epoch int)")
        self.restart_workers()

    def restart_workers(self):
        self.workers = [({"output": PostgresSink(self.dsn, "events")}, {}) for _ in range(WORKER_COUNT)]
        self.start_attempt()

    def start_attempt(self):
        self.publishers = [
            Publisher("job", 512, sinks, self.store, Lineage("id"), mock.Mock(), repetitions)
            for sinks, repetitions in self.workers
        ]

    def commit_epoch(self):
        self.epoch, outputs = self.epoch + 1, []
        for index, publisher in enumerate(self.publishers):
            content = encode_batch(Batch.from_records([index], 0, [{"worker": index, "epoch": self.epoch}]))
            info = OutputInfo("output", self.epoch, index, 1, xxhash.xxh3_64_intdigest(content))
            outputs.append(OutputRef(info, content))
            publisher.add_part(outputs[-1])
            publisher.committed_epoch = self.epoch
        commit_entry(self.log, [JobCommit("job", 1, 0, checkpoint=Checkpoint(self.epoch, 1, 0, [], outputs=outputs))])
        return outputs

    def publish_part(self, publisher):
        def publish_next():
            self.dead_letters += publisher.take_dead_letters(self.epoch)
            return publisher.publish_next() == self.epoch

        wait_until(publish_next, interval_s=0)

    def run_epochs(self, count):
        for _ in range(count):
            self.commit_epoch()
            for publisher in self.publishers:
                self.publish_part(publisher)

    def create_replica(self):
        self.run_statements(f"CREATE DATABASE {self.database}_replica TEMPLATE {self.database}")

    def promote_replica(self):
        name = self.database
        self.run_statements(
            f"ALTER DATABASE {name} RENAME TO {name}_lost", f"ALTER DATABASE {name}_replica RENAME TO {name}"
        )

    def run_statements(self, *statements):
        disconnect = f"SELECT pg_terminate_backend(pid, 30000) FROM pg_stat_activity WHERE datname = '{self.database}'"
        for statement in (disconnect, *statements):
            run_sql(f"{self.server_url}/postgres", statement)

    def list_epochs(self):
        return [
            row[0] for row in run_sql(self.dsn, "SELECT array_agg(epoch ORDER BY sequence) FROM events GROUP BY worker")
        ]


@pytest.fixture
def job(object_store, postgres_dsn, monkeypatch):
    monkeypatch.setattr(ShardObjects, "snapshot_interval", 4)
    return PublishingJob(object_store, postgres_dsn)


@pytest.mark.parametrize("restarts_workers", [False, True])
def test_lost_rows_are_published_again_once_and_in_order(job, restarts_workers):
    job.run_epochs(9)
    job.commit_epoch()
    job.publish_part(job.publishers[0])
    job.create_replica()
    job.publish_part(job.publishers[1])
    job.run_epochs(15)
    job.promote_replica()
    if restarts_workers:
        job.restart_workers()
    job.run_epochs(2)
    assert (job.list_epochs(), job.dead_letters) == ([[*range(1, 28)]] * WORKER_COUNT, [])


@pytest.mark.parametrize("rollback_count", [1, 2])
def test_rollback_does_not_end_the_repetition_of_lost_rows(job, rollback_count):
    job.run_epochs(1)
    job.create_replica()
    job.run_epochs(5)
    job.promote_replica()
    outputs = job.commit_epoch()
    for _ in range(rollback_count):
        for publisher in job.publishers * 3:
            publisher.publish_next()
        job.start_attempt()
        for publisher, output in zip(job.publishers, outputs, strict=True):
            publisher.add_part(output)
    for publisher in job.publishers:
        job.publish_part(publisher)
    assert job.list_epochs() == [[*range(1, 8)]] * WORKER_COUNT
    assert not any(repetitions for _, repetitions in job.workers)


def test_rewind_that_the_replica_lacks_is_repeated(job, monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {get_rewind_variable("output"): "abandoned"})
    job.run_epochs(1)
    run_sql(job.dsn, "INSERT INTO streamscale_cursors VALUES ('id/abandoned', 'job', 'output', 0, 100)")
    job.create_replica()
    job.restart_workers()
    job.run_epochs(4)
    job.promote_replica()
    job.run_epochs(1)
    assert job.list_epochs() == [[*range(1, 7)]] * WORKER_COUNT
    assert run_sql(job.dsn, "SELECT epoch FROM streamscale_cursors WHERE cluster_id = 'id/abandoned'") == [(0,)]


def test_replica_without_any_output_gets_all_of_it(job):
    job.create_replica()
    job.run_epochs(2)
    job.promote_replica()
    job.run_epochs(1)
    assert job.list_epochs() == [[1, 2, 3]] * WORKER_COUNT


def test_lost_rows_that_retention_has_deleted_are_reported(job):
    job.run_epochs(1)
    job.create_replica()
    job.run_epochs(2)
    progress_store, sequence = ProgressStore(job.store), job.log.state.sequence
    progress_store.progress.marks[SHARD] = {"job": ExpiryMark(sequence, sequence, 1, 3)}
    progress_store.save_progress()
    job.promote_replica()
    job.run_epochs(1)
    assert "from epoch 1 on, and output retention has deleted it up to epoch 3" in job.dead_letters[0].reason
