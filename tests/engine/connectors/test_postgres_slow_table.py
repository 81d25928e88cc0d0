"""A part that takes longer than the statement timeout."""

from unittest import mock

import psycopg
import pytest

from streamscale.connectors import PostgresSink
from tests.engine.connectors.test_sinks import build_part
from tests.support.services import run_sql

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
