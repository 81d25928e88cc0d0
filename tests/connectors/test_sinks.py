import math
import random
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import duckdb
import numpy as np
import pandas
import psycopg
import pyarrow.parquet
import pytest

from streamscale import Batch, OutputPart
from streamscale.api.connectors import RejectedRecordsError
from streamscale.connectors import JsonLinesSink, ParquetSink, PostgresSink
from streamscale.errors import InvalidInputError
from tests.support.services import run_sql


def build_part(epoch, records, part_index=0, cluster_id="first"):
    """A record's id is also its key and its key group."""
    keys = np.array([record["id"] for record in records])
    return OutputPart("job", "sink", epoch, part_index, Batch.from_records(keys, 0, records), keys, cluster_id)


def test_json_lines_files_hold_each_part_once_in_name_order(tmp_path):
    sink = JsonLinesSink(tmp_path / "output")
    for epoch in (9, 10, 9):
        sink.publish(build_part(epoch, [{"id": epoch, "text": 'é\n"'}]))
    assert [pandas.read_json(path, lines=True).id[0] for path in sorted((tmp_path / "output").iterdir())] == [9, 10]
    assert duckdb.sql(f"FROM '{tmp_path}/output/*.jsonl'").fetchall() == [(9, 'é\n"'), (10, 'é\n"')]


def test_parquet_files_share_one_schema(tmp_path):
    sink = ParquetSink(tmp_path, {"id": int, "ratio": float, "at": datetime})
    time = datetime(2026, 1, 2, tzinfo=UTC)
    parts = [
        build_part(1, [{"id": 1, "ratio": None, "at": time}]),
        build_part(2, [{"id": 2, "ratio": 1, "at": "2026-01-02T00:00:00Z"}]),
        build_part(2, [{"id": 3, "ratio": 0.5, "at": time}], part_index=1),
    ]
    for part in parts * 2:
        sink.publish(part)
    assert pandas.read_parquet(tmp_path)["at"].tolist() == [time] * 3
    assert duckdb.sql(f"SELECT id, ratio FROM '{tmp_path}/*.parquet'").fetchall() == [(1, None), (2, 1.0), (3, 0.5)]


@pytest.mark.parametrize(("column_type", "value"), [(int, 1.5), (datetime, 1700000000000)])
def test_parquet_refuses_a_lossy_conversion(tmp_path, column_type, value):
    with pytest.raises(ValueError, match="field 'value' does not fit"):
        ParquetSink(tmp_path, {"value": column_type}).publish(build_part(1, [{"id": 1, "value": value}]))
    assert list(tmp_path.iterdir()) == []


def test_parquet_refuses_an_unknown_type(tmp_path):
    with pytest.raises(InvalidInputError, match="PyArrow type"):
        ParquetSink(tmp_path, {"id": "integer"})


def test_postgres_skips_published_key_groups_after_a_rescale(postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE events (sequence serial, id int, value int)")
    first, second = PostgresSink(postgres_dsn, "events"), PostgresSink(postgres_dsn, "public.events")
    parts = [
        build_part(1, [{"id": 2, "value": 0}, {"id": 1, "value": 1}, {"id": 2, "value": 2}]),
        build_part(2, [{"id": 1, "value": 3}]),
        build_part(2, [{"id": 2, "value": 4}], part_index=1),
    ]
    for sink, part_index in [(first, 0), (first, 1), (second, 0), (second, 1), (second, 2), (first, 2), (first, 0)]:
        sink.publish(parts[part_index])
    assert run_sql(postgres_dsn, "SELECT array_agg(value ORDER BY sequence) FROM events") == [([0, 1, 2, 3, 4],)]


def test_postgres_concurrent_publishers_insert_once_in_order(postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE events (sequence serial, id int, value int)")

    def publish_all(_):
        sink = PostgresSink(postgres_dsn, "events")
        for epoch in range(20):
            sink.publish(build_part(epoch, [{"id": index % 7, "value": 500 * epoch + index} for index in range(500)]))

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(publish_all, range(4)))
    assert run_sql(postgres_dsn, "SELECT array_agg(value ORDER BY sequence) FROM events") == [([*range(10_000)],)]


def test_postgres_cursors_of_an_earlier_cluster_hide_nothing(postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE events (id int)")
    sink = PostgresSink(postgres_dsn, "events")
    sink.publish(build_part(100, [{"id": 1}]))
    sink.publish(build_part(1, [{"id": 1}], cluster_id="second"))
    assert run_sql(postgres_dsn, "SELECT count(*) FROM events") == [(2,)]


def test_postgres_failure_leaves_the_cursor_for_a_retry(postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE events (id int CONSTRAINT small CHECK (id < 2))")
    sink, part = PostgresSink(postgres_dsn, "events"), build_part(1, [{"id": 1}, {"id": 2}])
    with pytest.raises(RejectedRecordsError, match="violates check constraint"):
        sink.publish(part)
    run_sql(postgres_dsn, "ALTER TABLE events DROP CONSTRAINT small")
    sink.publish(build_part(0, [{"id": 0}]))
    run_sql(
        postgres_dsn,
        "SELECT pg_terminate_backend(pid, 30000) FROM pg_stat_activity WHERE application_name = 'streamscale'",
    )
    with pytest.raises(psycopg.OperationalError):
        sink.publish(part)
    sink.publish(part)
    assert run_sql(postgres_dsn, "SELECT id FROM events ORDER BY id") == [(0,), (1,), (2,)]


def test_postgres_upsert_keeps_the_last_record(postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE totals (id int PRIMARY KEY, total int)")
    sink = PostgresSink(postgres_dsn, "totals", upsert_on="id")
    first_part = build_part(1, [{"id": 1, "total": 1}])
    for part in (first_part, build_part(2, [{"id": 1, "total": 9}, {"id": 1, "total": 3}]), first_part):
        sink.publish(part)
    assert run_sql(postgres_dsn, "TABLE totals") == [(1, 3)]


def test_postgres_names_and_values_stay_data(postgres_dsn):
    columns = 'id int, "a""; %s $1" text, data bytea, at timestamptz, tags text[], extra jsonb, ratio float8'
    run_sql(postgres_dsn, f'CREATE TABLE "My Events" ({columns})')
    values = {"data": b"\0\xff", "at": datetime(2026, 1, 2, tzinfo=UTC), "tags": ["a,b"], "extra": {"a": [1]}}
    record = {"id": 1, 'a"; %s $1': "O'Brien\\u0000", "ratio": math.inf, **values}
    PostgresSink(postgres_dsn, "My Events").publish(build_part(1, [record]))
    assert run_sql(postgres_dsn, 'TABLE "My Events"') == [(1, "O'Brien\\u0000", *values.values(), math.inf)]


@pytest.mark.parametrize(("nulls", "expected"), [("DISTINCT", [(1,), (2,), (3,)]), ("NOT DISTINCT", [(3,)])])
def test_postgres_upsert_compares_nulls_as_the_index_does(postgres_dsn, nulls, expected):
    run_sql(postgres_dsn, f"CREATE TABLE users (id int, email text UNIQUE NULLS {nulls})")
    sink = PostgresSink(postgres_dsn, "users", upsert_on="email")
    sink.publish(build_part(1, [{"id": 1, "email": None}, {"id": 2, "email": None}]))
    sink.publish(build_part(2, [{"id": 3, "email": None}]))
    assert run_sql(postgres_dsn, "SELECT id FROM users ORDER BY id") == expected


@pytest.mark.parametrize(
    ("column_type", "values"),
    [
        ("bytea", [b"abc", bytearray(b"abc"), memoryview(b"abc")]),
        ("bytea[]", [[bytearray(b"\0")]]),
        ("interval", [timedelta(1, 1.5), -timedelta(1, 1.5), -timedelta(microseconds=1), timedelta(0)]),
    ],
)
def test_postgres_returns_the_values_that_were_published(postgres_dsn, column_type, values):
    run_sql(postgres_dsn, f"CREATE TABLE events (id int, value {column_type})")
    PostgresSink(postgres_dsn, "events").publish(build_part(1, [{"id": 1, "value": value} for value in values]))
    assert run_sql(postgres_dsn, "TABLE events") == [(1, value) for value in values]


def test_postgres_rejects_a_nul_character(postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE events (id int, value text)")
    with pytest.raises(RejectedRecordsError, match="NUL character") as caught:
        PostgresSink(postgres_dsn, "events").publish(build_part(1, [{"id": 1, "value": text} for text in "a\0"]))
    assert list(caught.value.reasons) == [1]


@pytest.mark.parametrize("constraint", ["NOT NULL", "DEFAULT 0 CHECK (used <= quota)"])
def test_postgres_upsert_can_omit_a_constrained_column(postgres_dsn, constraint):
    run_sql(postgres_dsn, f"CREATE TABLE part (id int PRIMARY KEY, used int, quota int {constraint})")
    sink = PostgresSink(postgres_dsn, "part", upsert_on="id")
    sink.publish(build_part(1, [{"id": 1, "used": 1, "quota": 9}, {"id": 1, "used": 3}, {"id": 1, "used": 2}]))
    with pytest.raises(RejectedRecordsError) as caught:
        sink.publish(build_part(2, [{"id": 1, "used": 4}, {"id": 2, "used": 4}]))
    assert (list(caught.value.reasons), run_sql(postgres_dsn, "TABLE part")) == ([1], [(1, 2, 9)])


def test_postgres_upserts_may_pass_a_unique_value_between_rows(postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE seats (id int PRIMARY KEY, seat int UNIQUE)")
    generator, seats, records = random.Random(0), {}, []
    for _ in range(200):
        passenger_id = generator.randrange(5)
        seats[passenger_id] = generator.choice(sorted(set(range(6)) - set(seats.values())))
        records.append({"id": passenger_id, "seat": seats[passenger_id]})
    PostgresSink(postgres_dsn, "seats", upsert_on="id").publish(build_part(1, records))
    assert dict(run_sql(postgres_dsn, "TABLE seats")) == seats


def test_postgres_field_longer_than_an_identifier_is_refused(postgres_dsn):
    name = "x" * 64
    run_sql(postgres_dsn, f"CREATE TABLE events (id int, {name} int)")
    with pytest.raises(ValueError, match=r"no column 'x+'.*63 bytes"):
        PostgresSink(postgres_dsn, "events").publish(build_part(1, [{"id": 1, name: 2}]))


def test_postgres_table_can_have_the_name_of_a_built_in_type(postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE line (id int)")
    PostgresSink(postgres_dsn, "line").publish(build_part(1, [{"id": 1}]))
    assert run_sql(postgres_dsn, "TABLE line") == [(1,)]


def test_postgres_omitted_column_of_a_not_null_domain_gets_its_default(postgres_dsn):
    run_sql(postgres_dsn, "CREATE DOMAIN required AS int NOT NULL; CREATE TABLE events (id int, n required DEFAULT 7)")
    PostgresSink(postgres_dsn, "events").publish(build_part(1, [{"id": 1}]))
    assert run_sql(postgres_dsn, "TABLE events") == [(1, 7)]


def test_postgres_retry_leaves_a_read_only_session(postgres_dsn):
    database = postgres_dsn.rpartition("/")[2]
    run_sql(postgres_dsn, "CREATE TABLE events (id int)")
    PostgresSink(postgres_dsn, "events").publish(build_part(1, [{"id": 1}]))
    sink, part = PostgresSink(postgres_dsn, "events"), build_part(2, [{"id": 2}])
    with psycopg.connect(postgres_dsn, autocommit=True) as connection:
        connection.execute(f"ALTER DATABASE {database} SET default_transaction_read_only = on")
        with pytest.raises(psycopg.Error, match="read-only"):
            sink.publish(part)
        connection.execute(f"ALTER DATABASE {database} RESET default_transaction_read_only")
    sink.publish(part)
    assert run_sql(postgres_dsn, "TABLE events") == [(1,), (2,)]


NEW_YEAR = datetime(2026, 1, 1, tzinfo=UTC)


@pytest.mark.parametrize(
    ("column_type", "values", "expected"),
    [
        (str, [7, "A7", 1.5], ["7", "A7", "1.5"]),
        (float, [1.5, "2.5", 2**53 + 1], [1.5, 2.5, 2.0**53]),
        (int, [2**53 + 1, 3.0], [2**53 + 1, 3]),
        (bool, [1, "false"], [True, False]),
        (datetime, ["2026-01-01T00:00:00", "2026-01-01T09:00:00.000000001+09:00", NEW_YEAR], [NEW_YEAR] * 3),
        (pyarrow.timestamp("ns", "UTC"), ["2026-01-01T09:00:00+09:00", NEW_YEAR], [NEW_YEAR] * 2),
        (pyarrow.date32(), ["2026-01-01", date(2026, 1, 1)], [date(2026, 1, 1)] * 2),
        (pyarrow.decimal128(10, 2), [12, 1.1], [Decimal(12), Decimal("1.1")]),
        (pyarrow.map_(pyarrow.string(), pyarrow.int64()), [{"a": 1}, [("b", 2)]], [[("a", 1)], [("b", 2)]]),
        (
            pyarrow.list_(pyarrow.struct({"a": "int64"})),
            [[{"a": 2**53 + 1}], [{}]],
            [[{"a": 2**53 + 1}], [{"a": None}]],
        ),
    ],
)
def test_parquet_value_depends_only_on_its_column_type(tmp_path, column_type, values, expected):
    ParquetSink(tmp_path, {"value": column_type}).publish(build_part(1, [{"id": 1, "value": each} for each in values]))
    assert pyarrow.parquet.read_table(tmp_path)["value"].to_pylist() == expected


@pytest.mark.parametrize(
    ("column_type", "values"),
    [
        (datetime, [NEW_YEAR, 1767225600000]),
        (bool, [True, 2]),
        (pyarrow.decimal128(10, 2), [12, 1.239]),
        (int, [1, 2**70]),
    ],
)
def test_parquet_names_the_rejected_record(tmp_path, column_type, values):
    part = build_part(1, [{"id": 1, "value": value} for value in values])
    with pytest.raises(RejectedRecordsError) as caught:
        ParquetSink(tmp_path, {"value": column_type}).publish(part)
    assert list(caught.value.reasons) == [1]


@pytest.mark.parametrize("columns", [{"id": float}, {"id": int, "added": str}])
def test_parquet_refuses_to_mix_schemas_in_a_directory(tmp_path, columns):
    for epoch in (1, 2):
        ParquetSink(tmp_path, {"id": int}).publish(build_part(epoch, [{"id": 1}]))
    with pytest.raises(ValueError, match="the schema changed"):
        ParquetSink(tmp_path, columns).publish(build_part(3, [{"id": 2}]))


@pytest.mark.parametrize("upsert_on", [(), "id"])
def test_postgres_rows_do_not_depend_on_checkpoint_boundaries(postgres_dsn, upsert_on):
    generator = random.Random(0)
    records = [
        {"id": generator.randrange(20) if upsert_on else index}
        | {name: generator.choice([index, None]) for name in "ab" if generator.random() < 0.5}
        for index in range(60)
    ]
    expected = {}
    for record in records:
        expected.setdefault(record["id"], {"id": 0, "a": None, "b": 7}).update(record)
    for size in (1, 7, 60):
        table = f"rows_{size}"
        run_sql(postgres_dsn, f"CREATE TABLE {table} (id int PRIMARY KEY, a int, b int DEFAULT 7)")
        sink = PostgresSink(postgres_dsn, table, upsert_on=upsert_on)
        for start in range(0, len(records), size):
            sink.publish(build_part(start + 1, records[start : start + size], cluster_id=table))
        assert set(run_sql(postgres_dsn, f"TABLE {table}")) == {tuple(row.values()) for row in expected.values()}


def test_postgres_times_are_in_utc_whatever_the_session_zone_is(postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE times (id int, plain timestamp, zoned timestamptz)")
    texts = ["2026-01-01T09:00:00+09:00", "2026-01-01T00:00:00Z", "2026-01-01T00:00:00"]
    sink = PostgresSink(postgres_dsn + "?options=-cTimeZone%3DAsia/Tokyo", "times")
    sink.publish(build_part(1, [{"id": 1, "plain": text, "zoned": text} for text in texts]))
    assert run_sql(postgres_dsn, "TABLE times") == [(1, NEW_YEAR.replace(tzinfo=None), NEW_YEAR)] * 3


def test_postgres_finds_its_cursors_after_a_search_path_change(postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE events (id int); CREATE SCHEMA application")
    for dsn in (postgres_dsn, postgres_dsn + "?options=-csearch_path%3Dapplication"):
        PostgresSink(dsn, "public.events").publish(build_part(1, [{"id": 1}]))
    assert run_sql(postgres_dsn, "TABLE events") == [(1,)]


def test_postgres_settings_apply_to_each_transaction_and_not_to_the_session(postgres_dsn):
    settings = "current_setting('statement_timeout') || ' ' || current_setting('synchronous_commit')"
    run_sql(postgres_dsn, f"CREATE TABLE events (id int, settings text DEFAULT {settings})")
    sink = PostgresSink(postgres_dsn + "?options=-csynchronous_commit%3Doff", "events")
    sink.publish(build_part(1, [{"id": 1}]))
    assert run_sql(postgres_dsn, "TABLE events") == [(1, "40s on")]
    assert sink._session._connection.execute(f"SELECT {settings}").fetchone() == ("0 off",)


def test_postgres_record_without_fields_gets_every_default(postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE events (index serial)")
    part = build_part(1, [{"id": 1}] * 2)
    part.batch = part.batch.with_records([{}, {"index": 7}])
    PostgresSink(postgres_dsn, "events").publish(part)
    assert run_sql(postgres_dsn, "TABLE events") == [(1,), (7,)]


def test_postgres_sink_inside_a_custom_sink_ignores_the_server_id_of_an_earlier_release(postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE events (id int)")
    PostgresSink(postgres_dsn, "events").publish(build_part(1, [{"id": 1}]))
    run_sql(postgres_dsn, "INSERT INTO streamscale_cursors VALUES ('server:first', 'job', 'sink', -1, 123)")
    PostgresSink(postgres_dsn, "events").publish(build_part(2, [{"id": 2}]))
    assert run_sql(postgres_dsn, "TABLE events") == [(1,), (2,)]
