import pytest

from streamscale.cluster.coordinator.epochs.publication import PublicationQueue
from streamscale.connectors import JsonLinesSink, PostgresSink
from streamscale.connectors.postgres import sink as postgres
from streamscale.connectors.postgres.session import PostgresSession
from tests.connectors.test_custom_sink_calls import LINEAGE
from tests.connectors.test_postgres_failover import WORKER_COUNT, PublishingJob
from tests.connectors.test_postgres_moves import move_sink, replace_sink, store_legacy_server_id
from tests.connectors.test_postgres_table_cursors import select_key
from tests.connectors.test_publisher import create_publisher, publish_ids
from tests.support.services import run_sql


@pytest.fixture
def job(object_store, postgres_dsn, monkeypatch):
    monkeypatch.setattr(postgres, "RESTORE_DELAY_S", 0)
    return PublishingJob(object_store, postgres_dsn)


@pytest.mark.xfail(reason="A failover can move rows to a sink's new table", strict=True, raises=AssertionError)
def test_new_table_gets_no_lost_rows_of_the_previous_table(job):
    run_sql(job.dsn, "CREATE TABLE new_events (worker int, epoch int)")
    job.run_epochs(1)
    job.create_replica()
    job.run_epochs(1)
    replace_sink(job, PostgresSink(job.dsn, "new_events"))
    job.promote_replica()
    job.run_epochs(1)
    assert run_sql(job.dsn, "SELECT epoch FROM new_events WHERE worker = 0") == [(3,), (4,)]


@pytest.mark.xfail(reason="A sink that moves right after an upgrade cannot return", strict=True, raises=AssertionError)
def test_table_of_release_0_4_gets_no_output_of_an_intermediate_file_sink(job, tmp_path):
    job.run_epochs(1)
    store_legacy_server_id(job)
    job.queue = PublicationQueue({})  # Release 0.4 logged no receipts.
    replace_sink(job, JsonLinesSink(tmp_path / "files"))
    move_sink(job, "", 1)
    assert job.list_epochs() == [[1, 3]] * WORKER_COUNT


@pytest.mark.xfail(reason="Replacing a sink that writes in chunks can lose rows", strict=True, raises=AssertionError)
def test_builtin_sink_completes_a_part_that_was_written_out_of_order(postgres_dsn):
    class InterruptedSink(PostgresSink):
        def publish(self, part):
            super().publish(select_key(part, 2))
            raise ConnectionError("the attempt is interrupted")

    run_sql(postgres_dsn, "CREATE TABLE events (id int)")
    for sink_type in (InterruptedSink, PostgresSink):
        publish_ids(create_publisher(sink_type(postgres_dsn, "events"), LINEAGE), 1, 1, 2)
    assert run_sql(postgres_dsn, "TABLE events ORDER BY id") == [(1,), (2,)]


@pytest.mark.xfail(reason="A sink's move can give a part to both destinations", strict=True, raises=AssertionError)
def test_move_directly_after_a_crash_publishes_each_part_once(job):
    job.run_statements(f"CREATE DATABASE {job.database}_other TEMPLATE {job.database}")
    first_dsn, outputs = job.dsn, job.commit_epoch()
    job.publishers[0].publish_next()  # The worker crashes before it reports the receipt.
    move_sink(job, "_other", 0)
    job.publishers[0].add_inherited_part(outputs[0])
    job.publish_part(job.publishers[0])
    assert [row for dsn in (first_dsn, job.dsn) for row in run_sql(dsn, "SELECT epoch FROM events")] == [(1,)]


@pytest.mark.xfail(reason="A late chunk of a replaced sink can be repeated", strict=True, raises=AssertionError)
def test_late_chunk_of_a_replaced_sink_is_not_repeated(postgres_dsn, monkeypatch):
    def publish_chunks(*keys):
        class InterruptedSink(PostgresSink):
            def publish(self, part):
                for key in keys:
                    super().publish(select_key(part, key))
                raise ConnectionError("the attempt is interrupted")

        publish_ids(create_publisher(InterruptedSink(postgres_dsn, "events"), LINEAGE), 1, 1, 2)

    def find_outdated_remainder(session, part):
        remainder = find_remainder(session, part)
        publish_chunks(1, 2)
        return remainder

    run_sql(postgres_dsn, "CREATE TABLE events (id int)")
    publish_chunks(1)
    find_remainder = PostgresSession._find_remainder
    monkeypatch.setattr(PostgresSession, "_find_remainder", find_outdated_remainder)
    publish_ids(create_publisher(PostgresSink(postgres_dsn, "events"), LINEAGE), 1, 1, 2)
    assert run_sql(postgres_dsn, "TABLE events ORDER BY id") == [(1,), (2,)]
