"""The server's work for upserts, counted in row versions and in rows read."""

import psycopg
import pytest

from streamscale.connectors import PostgresSink
from streamscale.connectors.postgres.statements import KEY_GROUPS_SETTING, InsertBuilder
from tests.connectors.test_sinks import build_part
from tests.support.services import run_sql


def test_backlog_writes_each_row_once(postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE events (position serial, id int, name int PRIMARY KEY, total int)")
    records = [{"id": 1, "name": total % 2000, "total": total} for total in range(20_000)]
    PostgresSink(postgres_dsn, "events", upsert_on="name").publish(build_part(1, records))
    assert run_sql(postgres_dsn, "SELECT min(total) FROM events") == [(18_000,)]
    assert run_sql(postgres_dsn, "SELECT last_value FROM events_position_seq") == [(2000,)]


@pytest.mark.parametrize("fields", [[{"region": 1}], [{"region": 1}, {"region": None}], [{}]], ids=str)
def test_partial_upsert_with_equal_nulls_reads_only_its_rows(postgres_dsn, fields):
    run_sql(
        postgres_dsn,
        """CREATE TABLE events (
            region int DEFAULT 2, id int, name text NOT NULL, total int,
            CONSTRAINT key UNIQUE NULLS NOT DISTINCT (region, id)
        );
        INSERT INTO events SELECT nullif(i % 4, 0), i / 4, '' FROM generate_series(0, 199999) AS i;
        ANALYZE events""",
    )
    records = [{"id": index, "total": 1, **each} for index in range(20) for each in fields]
    with psycopg.connect(postgres_dsn) as connection:
        connection.execute("SELECT set_config(%s, '{0}', true)", [KEY_GROUPS_SETTING])
        builder = InsertBuilder(connection, "events", ["region", "id"], 1000)
        connection.execute(builder.build_statements(records, [0] * len(records), ""))
        query = "SELECT sum(pg_stat_get_xact_tuples_returned(name)) FROM unnest('{events,key}'::regclass[]) AS name"
        assert connection.execute(query).fetchone()[0] < 10 * len(records)
    assert run_sql(postgres_dsn, "SELECT sum(total) FROM events") == [(len(records),)]
