"""A part that takes longer than the statement timeout."""

from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import psycopg
import pytest

from streamscale.connectors import PostgresSink
from streamscale.connectors.postgres import session as postgres_session
from tests.connectors.test_sinks import build_part
from tests.support.services import run_sql
from tests.support.waiting import wait_until

# The trigger stands in for the timeout, so that the result does not depend on the machine's speed.
SCHEMA = """
CREATE TABLE events (position serial, id int, number int);
CREATE FUNCTION cancel_statement() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT count(*) FROM added) > {} THEN PERFORM pg_cancel_backend(pg_backend_pid()), pg_sleep(30); END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER cancel AFTER INSERT ON events REFERENCING NEW TABLE AS added EXECUTE FUNCTION cancel_statement()
"""


@pytest.mark.parametrize(("max_row_count", "timeout_count"), [(1000, 0), (50, 2)])
def test_large_part_is_written_in_statements_that_fit_the_timeout(postgres_dsn, max_row_count, timeout_count):
    run_sql(postgres_dsn, SCHEMA.format(max_row_count))
    sink, part = (
        PostgresSink(postgres_dsn, "events"),
        build_part(1, [{"id": 1, "number": each} for each in range(2500)]),
    )
    part.report_progress = mock.Mock()
    for _ in range(timeout_count):
        with pytest.raises(psycopg.errors.QueryCanceled):
            sink.publish(part)
    sink.publish(part)
    assert run_sql(postgres_dsn, "SELECT array_agg(number ORDER BY position) FROM events") == [([*range(2500)],)]
    assert part.report_progress.call_count >= 2


def test_large_part_reports_progress_without_plpgsql(postgres_dsn):
    run_sql(postgres_dsn, "DROP EXTENSION plpgsql; CREATE TABLE events (id int)")
    part = build_part(1, [{"id": 1}] * 2500)
    part.report_progress = mock.Mock()
    PostgresSink(f"{postgres_dsn}?options=-cclient_min_messages%3Derror", "events").publish(part)
    assert (run_sql(postgres_dsn, "SELECT count(*) FROM events"), part.report_progress.call_count) == ([(2500,)], 2)


@pytest.fixture
def upsert_sink(postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE events (id int PRIMARY KEY)")
    sink = PostgresSink(f"{postgres_dsn}?options=-clock_timeout%3D50", "events", upsert_on="id")
    sink.publish(build_part(1, [{"id": 1}]))
    return sink


def test_upsert_waits_for_another_worker_beyond_the_statement_timeout(postgres_dsn, monkeypatch):
    monkeypatch.setattr(postgres_session, "_APPLY_SETTINGS", postgres_session._APPLY_SETTINGS.replace("40s", "5s"))
    monkeypatch.setattr(postgres_session, "_ADVISORY_LOCK_TIMEOUT", "200ms")
    run_sql(postgres_dsn, "CREATE TABLE events (id int PRIMARY KEY)")
    part = build_part(1, [{"id": 1}])
    part.report_progress = mock.Mock()
    with ThreadPoolExecutor() as pool, psycopg.connect(postgres_dsn) as other_worker:
        other_worker.execute("SELECT pg_advisory_xact_lock(hashtext('streamscale'), 'events'::regclass::integer)")
        publication = pool.submit(PostgresSink(postgres_dsn, "events", upsert_on="id").publish, part)
        wait_until(lambda: run_sql(postgres_dsn, "SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"))
        other_worker.execute("SELECT pg_sleep(5.5)")
    publication.result()
    assert (run_sql(postgres_dsn, "TABLE events"), part.report_progress.called) == ([(1,)], True)


def test_upsert_reports_a_lock_of_another_client(postgres_dsn, upsert_sink):
    with psycopg.connect(postgres_dsn) as client:
        client.execute("SELECT FROM events FOR UPDATE")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            upsert_sink.publish(build_part(2, [{"id": 1}]))
