import pytest

from streamscale import get_context
from streamscale.api.sink_repair import get_rewind_variable
from streamscale.checkpoint.identity import create_cluster_id
from streamscale.checkpoint.lineage import Lineage
from streamscale.cluster.logged_records import recover_record
from streamscale.connectors import PostgresSink
from streamscale.connectors.postgres import sink as postgres
from tests.cluster.test_logged_records import NEW_RECORD
from tests.connectors.test_postgres_failover import PublishingJob
from tests.connectors.test_postgres_locks import add_unique_names, count_deadlocks
from tests.connectors.test_publisher import create_publisher, publish_ids
from tests.support.services import run_sql


@pytest.mark.xfail(reason="A rewind repeats rows that it cannot identify", strict=True, raises=AssertionError)
def test_rewind_repeats_no_row(postgres_dsn, monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {get_rewind_variable("output"): "a1"})
    run_sql(postgres_dsn, "CREATE TABLE output (id int)")
    sink, lineage = PostgresSink(postgres_dsn, "output"), Lineage("id").enter_term("a1", 0)
    for epoch in (1, 2):
        publish_ids(create_publisher(sink, lineage), epoch, epoch)
    run_sql(postgres_dsn, "CREATE TABLE dump AS TABLE output; TRUNCATE output; INSERT INTO output TABLE dump")
    publish_ids(create_publisher(sink, lineage.enter_term("b2", 1)), 2, 2)
    assert run_sql(postgres_dsn, "TABLE output") == [(1,), (2,)]


@pytest.mark.xfail(reason="A 0.4 job that a backup lacks repeats its output", strict=True, raises=AssertionError)
def test_resubmitted_job_of_release_0_4_repeats_no_output(object_store, postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE output (id int)")
    create_cluster_id(object_store)
    for job_id in ("random-id", recover_record(object_store, NEW_RECORD).job_id):
        publish_ids(create_publisher(PostgresSink(postgres_dsn, "output"), Lineage(job_id)), 1, 1)
    assert run_sql(postgres_dsn, "TABLE output") == [(1,)]


@pytest.fixture
def truncated_job(object_store, postgres_dsn, monkeypatch):
    """Return a job whose table and cursors were truncated after epoch 1, and whose restore delay has no effect."""
    monkeypatch.setattr(postgres, "RESTORE_DELAY_S", 0)
    job = PublishingJob(object_store, postgres_dsn)
    job.run_epochs(1)
    run_sql(job.dsn, "CREATE TABLE backup AS TABLE events; TRUNCATE events, streamscale_cursors")
    return job


@pytest.mark.xfail(reason="A late load into truncated tables duplicates rows", strict=True, raises=AssertionError)
def test_load_after_the_restore_delay_duplicates_no_row(truncated_job):
    truncated_job.run_epochs(1)
    run_sql(truncated_job.dsn, "INSERT INTO events TABLE backup")
    assert sorted(truncated_job.list_epochs()[0]) == [1, 2]


@pytest.mark.xfail(reason="Shared rows of a table with triggers deadlock", strict=True, raises=AssertionError)
def test_large_parts_with_few_shared_rows_do_not_deadlock(postgres_dsn):
    assert count_deadlocks(postgres_dsn, add_unique_names("aab"), add_unique_names("bba")) == 0
