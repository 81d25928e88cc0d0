"""A PostgreSQL sink whose database loses its latest transactions, as in a failover to an asynchronous replica."""

import math
from unittest import mock

import pytest
import xxhash

from streamscale import Batch
from streamscale.api.context import get_context
from streamscale.api.sink_repair import get_dead_letter_variable, get_rewind_variable
from streamscale.checkpoint.collector_progress import ExpiryMark, ProgressStore
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.lineage import Lineage
from streamscale.checkpoint.manifest import Checkpoint, JobCommit
from streamscale.checkpoint.references import DEAD_LETTER_OUTPUT, ObjectRange, OutputInfo, OutputRef
from streamscale.cluster.coordinator.epochs.publication import PublicationQueue
from streamscale.connectors import PostgresSink
from streamscale.connectors.postgres import sink as postgres
from streamscale.engine.publishing import destination_monitor
from streamscale.engine.publishing.publisher import Publisher
from streamscale.records.encoding import encode_batch
from tests.checkpoint.logs import SHARD, commit_entry
from tests.support.manifest_log import take_over_log
from tests.support.services import run_sql
from tests.support.sink_repairs import EMPTY_TABLE_STALL, run_printed_command
from tests.support.waiting import wait_until

WORKER_COUNT = 2


class PublishingJob:
    has_inline_output = False
    confirms_refills = True  # see test_sink_repairs.py

    def __init__(self, store, dsn):
        self.store, self.dsn, self.epoch, self.dead_letters = store, dsn, 0, []
        self.server_url, _, self.database = dsn.rpartition("/")
        objects = ShardObjects(store, SHARD)
        self.log = take_over_log(objects)
        store.put(objects.get_job_marker_path("job"), b"")
        run_sql(dsn, "CREATE TABLE events (sequence serial, worker int, epoch int)")
        self.queue, self.lineage = PublicationQueue({}), Lineage("id")
        self.restart_workers()

    def restart_workers(self):
        self.workers = [({"output": PostgresSink(self.dsn, "events")}, {}) for _ in range(WORKER_COUNT)]
        self.start_attempt()

    def start_attempt(self):
        self.publishers = [
            Publisher("job", 512, sinks, self.store, self.lineage, mock.Mock(), repetitions)
            for sinks, repetitions in self.workers
        ]

    def commit_epoch(self):
        self.epoch, outputs = self.epoch + 1, []
        self.announced_receipts = dict(self.queue.receipts)
        for index, publisher in enumerate(self.publishers):
            content = encode_batch(Batch.from_records([index], 0, [{"worker": index, "epoch": self.epoch}]))
            info = OutputInfo("output", self.epoch, index, 1, xxhash.xxh3_64_intdigest(content))
            self.store.put(path := f"output/{self.epoch}-{index}", content)
            outputs.append(OutputRef(info, content if self.has_inline_output else ObjectRange(path, 0, len(content))))
            publisher.add_part(outputs[-1])
            publisher.committed_epoch = self.epoch
        commit_entry(
            self.log, [JobCommit("job", 1, 0, checkpoint=Checkpoint(self.epoch, 1, self.epoch, [], outputs=outputs))]
        )
        return outputs

    def publish_next(self, publisher):
        """Exchange receipts with the publisher as a coordinator does."""
        publisher.receipts = self.announced_receipts
        epoch = publisher.publish_next()
        if self.confirms_refills and EMPTY_TABLE_STALL in publisher.stall_reason:
            run_printed_command(publisher.stall_reason)
        if publisher.new_receipt:
            self.queue.add_receipt(*publisher.new_receipt)
        return epoch

    def publish_part(self, publisher):
        def publish_next():
            if letters := publisher.take_dead_letters(self.epoch):
                self.commit_dead_letters(letters)
            return self.publish_next(publisher) == self.epoch

        wait_until(publish_next, interval_s=0)

    def run_epochs(self, count):
        for _ in range(count):
            self.commit_epoch()
            for publisher in self.publishers:
                self.publish_part(publisher)

    def expire_output(self, sequence=0, epoch=0):
        progress_store, sequence = ProgressStore(self.store), sequence or self.log.state.sequence
        progress_store.progress.marks[SHARD] = {"job": ExpiryMark(sequence, sequence, 1, epoch or self.epoch)}
        progress_store.save_progress()

    def commit_dead_letters(self, letters):
        self.dead_letters += letters
        content = encode_batch(Batch.from_records([0] * len(letters), 0, letters))
        info = OutputInfo(DEAD_LETTER_OUTPUT, self.epoch, 0, len(letters), xxhash.xxh3_64_intdigest(content))
        checkpoint = Checkpoint(self.epoch, 1, self.epoch, [], outputs=[OutputRef(info, content)])
        commit_entry(self.log, [JobCommit("job", 1, 0, checkpoint=checkpoint)])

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
    monkeypatch.setattr(postgres, "RESTORE_DELAY_S", 0)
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
            job.publish_next(publisher)
        job.start_attempt()
        for publisher, output in zip(job.publishers, outputs, strict=True):
            publisher.add_part(output)
    for publisher in job.publishers:
        job.publish_part(publisher)
    assert job.list_epochs() == [[*range(1, 8)]] * WORKER_COUNT
    assert not any(repetitions for _, repetitions in job.workers)


def test_rewind_that_the_replica_lacks_is_repeated(job, monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {get_rewind_variable("output"): "abandoned,repeat_abandoned"})
    job.run_epochs(1)
    run_sql(job.dsn, "INSERT INTO streamscale_cursors VALUES ('id/abandoned', 'job', 'output', 0, 100)")
    job.create_replica()
    job.restart_workers()
    job.run_epochs(4)
    job.promote_replica()
    job.run_epochs(1)
    assert job.list_epochs() == [[*range(1, 7)]] * WORKER_COUNT
    assert run_sql(job.dsn, "SELECT epoch FROM streamscale_cursors WHERE cluster_id = 'id/abandoned'") == [(0,)]


@pytest.mark.parametrize("restarts_workers", [False, True])
@pytest.mark.parametrize("has_inline_output", [False, True])
def test_replica_without_any_output_gets_all_of_it(job, restarts_workers, has_inline_output):
    job.has_inline_output = has_inline_output
    job.create_replica()
    job.run_epochs(2)
    job.promote_replica()
    if restarts_workers:
        job.restart_workers()
    job.run_epochs(1)
    assert job.list_epochs() == [[1, 2, 3]] * WORKER_COUNT


def test_lost_rows_that_retention_has_deleted_are_reported(job):
    job.run_epochs(1)
    job.create_replica()
    job.run_epochs(2)
    job.expire_output()
    job.promote_replica()
    job.run_epochs(1)
    assert "from epoch 1 on, and output retention has deleted it up to epoch 3" in job.dead_letters[0].reason


def test_lost_part_of_the_last_expired_epoch_is_reported(job):
    job.commit_epoch()
    job.publish_part(job.publishers[0])
    job.create_replica()
    job.publish_part(job.publishers[1])
    job.expire_output()
    job.promote_replica()
    job.run_epochs(1)
    assert "output retention has deleted it up to epoch 1" in job.dead_letters[0].reason


def test_failover_without_loss_reports_none(job):
    job.run_epochs(1)
    job.epoch += 5  # Only other sinks have output in these.
    job.expire_output()
    job.create_replica()
    job.promote_replica()
    job.run_epochs(1)
    assert (job.list_epochs(), job.dead_letters) == ([[1, 7]] * WORKER_COUNT, [])


def test_rows_that_a_data_only_restore_lost_are_published_again(job):
    job.run_epochs(2)
    run_sql(job.dsn, "CREATE TABLE rows AS TABLE events; CREATE TABLE cursors AS TABLE streamscale_cursors")
    job.run_epochs(2)
    run_sql(job.dsn, "TRUNCATE events, streamscale_cursors")
    run_sql(job.dsn, "INSERT INTO events TABLE rows; INSERT INTO streamscale_cursors TABLE cursors")
    job.restart_workers()
    job.commit_epoch()
    wait_until(lambda: job.publish_next(job.publishers[0]) or not job.publishers[0].stall_reason, interval_s=0)
    assert job.publishers[0].lost_since_s == 2
    for publisher in job.publishers:
        job.publish_part(publisher)
    assert job.list_epochs() == [[1, 2, 3, 4, 5]] * WORKER_COUNT


def test_sink_creates_no_cursor_table_before_a_dump_is_restored(job):
    job.run_epochs(1)
    run_sql(job.dsn, "DROP TABLE events, streamscale_cursors")
    job.restart_workers()
    job.commit_epoch()
    assert job.publish_next(job.publishers[0]) is None
    assert run_sql(job.dsn, "SELECT to_regclass('streamscale_cursors')") == [(None,)]


def test_table_with_rows_but_without_cursors_stalls_until_the_user_decides(job, monkeypatch):
    job.run_epochs(2)
    run_sql(job.dsn, "TRUNCATE streamscale_cursors; UPDATE events SET worker = -1")
    job.restart_workers()
    job.commit_epoch()
    assert job.publish_next(job.publishers[0]) is None
    assert "--rewind lost_3`" in job.publishers[0].stall_reason
    monkeypatch.setattr(get_context(), "variables", {get_rewind_variable("output"): "lost_3"})
    for publisher in job.publishers:
        job.publish_part(publisher)
    run_sql(job.dsn, "DELETE FROM events WHERE worker = -1")
    assert job.list_epochs() == [[1, 2, 3]] * WORKER_COUNT


@pytest.mark.parametrize(("copied_epoch_count", "expected"), [(0, [4, 5]), (1, [1, 2, 3, 4, 5])])
def test_database_at_another_address_gets_earlier_output_only_if_it_is_a_copy(job, copied_epoch_count, expected):
    job.run_epochs(copied_epoch_count)
    job.create_replica()
    job.run_epochs(3 - copied_epoch_count)
    job.dsn += "_replica"
    job.restart_workers()
    job.run_epochs(1)
    assert job.list_epochs() == [expected[:-1]] * WORKER_COUNT
    run_sql(job.dsn, "TRUNCATE events, streamscale_cursors")
    job.run_epochs(1)
    assert job.list_epochs() == [expected] * WORKER_COUNT


def test_failover_is_detected_before_the_first_receipt_of_an_upgraded_job(job):
    job.run_epochs(1)
    run_sql(job.dsn, "DELETE FROM streamscale_cursors WHERE key_group < 0")
    run_sql(job.dsn, "INSERT INTO streamscale_cursors VALUES ('server:id', 'job', 'output', -1, 123)")
    job.create_replica()
    job.run_epochs(2)
    job.promote_replica()
    job.queue.receipts.clear()
    job.restart_workers()
    job.run_epochs(2)
    assert job.list_epochs() == [[1, 2, 3, 4, 5]] * WORKER_COUNT


@pytest.mark.parametrize("loses_rejected_part", [False, True])
def test_failover_repeats_no_dead_letter(job, monkeypatch, loses_rejected_part):
    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("output"): "99"})
    run_sql(job.dsn, "ALTER TABLE events ADD CHECK (epoch <> 2)")
    job.run_epochs(2 - loses_rejected_part)
    job.create_replica()
    job.run_epochs(loses_rejected_part)
    job.promote_replica()
    job.run_epochs(2)
    assert (job.list_epochs(), len(job.dead_letters)) == ([[1, 3, 4]] * WORKER_COUNT, WORKER_COUNT)


def test_crash_after_a_dead_letter_does_not_repeat_it(job, monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("output"): "99"})
    run_sql(job.dsn, "ALTER TABLE events ADD CHECK (epoch <> 1)")
    outputs = job.commit_epoch()
    job.publish_next(job.publishers[0])
    job.commit_dead_letters(job.publishers[0].take_dead_letters(1))
    job.restart_workers()
    job.publishers[0].add_inherited_part(outputs[0])
    job.publish_part(job.publishers[0])
    assert len(job.dead_letters) == 1


@pytest.mark.parametrize("statement", ["DROP TABLE", "TRUNCATE"])
def test_sink_waits_for_a_restore_that_has_yet_to_load_its_cursors(job, monkeypatch, statement):
    monkeypatch.setattr(postgres, "RESTORE_DELAY_S", 3600)
    job.run_epochs(1)
    run_sql(job.dsn, f"TRUNCATE events; {statement} streamscale_cursors")
    job.restart_workers()
    job.commit_epoch()
    assert job.publish_next(job.publishers[0]) is None
    has_cursor_table = run_sql(job.dsn, "SELECT to_regclass('streamscale_cursors')") != [(None,)]
    assert (job.list_epochs(), has_cursor_table) == ([], statement == "TRUNCATE")


def test_output_that_expires_during_a_repetition_is_reported(job):
    job.run_epochs(1)
    job.create_replica()
    job.run_epochs(2)
    job.promote_replica()
    last_sequence = job.log.state.sequence
    job.commit_epoch()
    wait_until(lambda: job.publish_next(job.publishers[0]) == 1, interval_s=0)
    job.expire_output(last_sequence, 3)
    job.store.delete([f"output/{epoch}-{index}" for epoch in (1, 2, 3) for index in range(WORKER_COUNT)])
    for publisher in job.publishers:
        job.publish_part(publisher)
    assert job.list_epochs() == [[1, 4]] * WORKER_COUNT
    assert "output retention has deleted it up to epoch 3" in job.dead_letters[0].reason


def test_sink_without_new_output_publishes_lost_rows_again(job, monkeypatch):
    def run_step():
        publisher.verify_idle_sinks()
        if publisher.get_due_time_s() < math.inf:
            publisher.publish_next()
            assert publisher.new_receipt is None
        return publisher.get_due_time_s() == math.inf and job.list_epochs() == [[1, 2, 3]] * WORKER_COUNT

    monkeypatch.setattr(destination_monitor, "VERIFICATION_INTERVAL_S", 0)
    monkeypatch.setattr(get_context(), "subtask_indexes", {"output": [0]})
    job.run_epochs(1)
    job.create_replica()
    job.run_epochs(2)
    job.promote_replica()
    publisher = job.publishers[0]
    publisher.receipts, publisher.publish_epoch = job.queue.receipts, job.epoch
    wait_until(run_step)
    job.run_epochs(1)
    assert (job.list_epochs(), job.dead_letters) == ([[1, 2, 3, 4]] * WORKER_COUNT, [])


@pytest.mark.parametrize("is_restored", [False, True])
def test_damaged_history_stalls_a_repetition_until_it_is_restored_or_skipped(job, monkeypatch, is_restored):
    job.run_epochs(1)
    job.create_replica()
    job.run_epochs(19)
    job.promote_replica()
    path = ShardObjects(job.store, SHARD).list_history(4, 1)[0].path
    content, publisher = job.store.get(path), job.publishers[0]
    job.store.delete([path])
    job.commit_epoch()
    wait_until(lambda: job.publish_next(publisher) or "--dead-letter 21`" in publisher.stall_reason, interval_s=0)
    if is_restored:
        job.store.put(path, content)
    else:
        monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("output"): "21"})
    for publisher in job.publishers:
        job.publish_part(publisher)
    assert ([len(each) for each in job.list_epochs()], len(job.dead_letters)) == (
        ([21] * 2, 0) if is_restored else ([17] * 2, 1)
    )


def test_return_to_an_earlier_database_repeats_no_output_of_the_other(job):
    job.create_replica()
    dsns = [job.dsn, f"{job.dsn}_replica"]
    for dsn, expected in zip(dsns * 2, ([1], [2], [1, 3], [2, 4]), strict=True):
        job.dsn = dsn
        job.restart_workers()
        job.run_epochs(1)
        assert job.list_epochs() == [expected] * WORKER_COUNT


def test_subclass_can_omit_parts_and_still_detects_a_failover(job):
    class OddEpochSink(PostgresSink):
        def publish(self, part):
            if part.epoch % 2:
                super().publish(part)

    for sinks, _ in job.workers:
        sinks["output"] = OddEpochSink(job.dsn, "events")
    job.run_epochs(3)
    job.create_replica()
    job.run_epochs(3)
    job.promote_replica()
    job.run_epochs(1)
    assert job.list_epochs() == [[1, 3, 5, 7]] * WORKER_COUNT


def test_failover_between_a_rejection_and_the_rest_of_its_part_repeats_no_dead_letter(job, monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("output"): "99"})
    run_sql(job.dsn, "ALTER TABLE events ADD CHECK (epoch <> 3)")
    job.run_epochs(1)
    job.create_replica()
    job.run_epochs(1)
    job.commit_epoch()
    job.publish_next(job.publishers[0])
    job.promote_replica()
    for publisher in job.publishers:
        job.publish_part(publisher)
    assert (job.list_epochs(), len(job.dead_letters)) == ([[1, 2]] * WORKER_COUNT, WORKER_COUNT)


def test_second_failover_during_a_repetition_loses_no_part(job):
    job.commit_epoch()
    job.publish_part(job.publishers[1])
    run_sql(job.dsn, "CREATE TABLE rows AS TABLE events; CREATE TABLE cursors AS TABLE streamscale_cursors")
    restore = """TRUNCATE events, streamscale_cursors;
        INSERT INTO events TABLE rows; INSERT INTO streamscale_cursors TABLE cursors"""
    job.publish_part(job.publishers[0])
    job.run_epochs(1)
    run_sql(job.dsn, restore)
    job.commit_epoch()
    wait_until(lambda: job.publish_next(job.publishers[0]) == 1, interval_s=0)
    run_sql(job.dsn, restore)
    for publisher in job.publishers:
        job.publish_part(publisher)
    assert job.list_epochs() == [[1, 2, 3]] * WORKER_COUNT
