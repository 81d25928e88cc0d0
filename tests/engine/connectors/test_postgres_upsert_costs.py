"""The server's work for upserts, counted in row versions and in rows read."""

from streamscale.connectors import PostgresSink
from tests.engine.connectors.test_sinks import build_part
from tests.support.services import run_sql


def test_backlog_writes_each_row_once(postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE events (position serial, id int, name int PRIMARY KEY, total int)")
    records = [{"id": 1, "name": total % 2000, "total": total} for total in range(20_000)]
    PostgresSink(postgres_dsn, "events", upsert_on="name").publish(build_part(1, records))
    assert run_sql(postgres_dsn, "SELECT min(total) FROM events") == [(18_000,)]
    assert run_sql(postgres_dsn, "SELECT last_value FROM events_position_seq") == [(2000,)]
