import pytest

from streamscale.cluster.coordinator.epochs.publication import PublicationQueue
from streamscale.connectors import JsonLinesSink, PostgresSink
from streamscale.connectors.postgres import sink as postgres
from tests.connectors.test_postgres_failover import WORKER_COUNT, PublishingJob
from tests.connectors.test_postgres_moves import move_sink, replace_sink, store_legacy_server_id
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


@pytest.mark.xfail(reason="A sink's move can give a part to both destinations", strict=True, raises=AssertionError)
def test_move_directly_after_a_crash_publishes_each_part_once(job):
    job.run_statements(f"CREATE DATABASE {job.database}_other TEMPLATE {job.database}")
    first_dsn, outputs = job.dsn, job.commit_epoch()
    job.publishers[0].publish_next()  # The worker crashes before it reports the receipt.
    move_sink(job, "_other", 0)
    job.publishers[0].add_inherited_part(outputs[0])
    job.publish_part(job.publishers[0])
    assert [row for dsn in (first_dsn, job.dsn) for row in run_sql(dsn, "SELECT epoch FROM events")] == [(1,)]
