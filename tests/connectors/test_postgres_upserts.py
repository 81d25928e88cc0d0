"""The statements of a PostgreSQL sink have the effect of one statement for each record, in source order."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from streamscale.api.connectors import RejectedRecordsError
from streamscale.connectors import PostgresSink
from tests.connectors.test_sinks import build_part
from tests.support.services import run_sql

NAMES = "qzaqmzbb"


WAIT_FOR_PEER = """
WHILE (SELECT last_value FROM arrivals) < 2 AND NOT EXISTS (
    SELECT FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY(pg_blocking_pids(pid)) AND {allows_blocked_peer}
) LOOP PERFORM pg_sleep(0.01); END LOOP"""


def create_trigger(dsn, body):
    run_sql(
        dsn,
        f"""CREATE FUNCTION handle_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NULL; END $$;
        CREATE TRIGGER handle_row AFTER INSERT OR UPDATE ON events FOR EACH ROW EXECUTE FUNCTION handle_row()""",
    )


def upsert_names(dsn):
    records = [{"id": 1, "name": name, "version": version} for version, name in enumerate(NAMES)]
    PostgresSink(dsn, "events", upsert_on="name").publish(build_part(1, records))


def test_rows_are_inserted_in_source_order(postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE events (position serial, id int, name text PRIMARY KEY, version int)")
    upsert_names(postgres_dsn)
    expected = list({name: version for version, name in enumerate(NAMES)}.items())
    assert run_sql(postgres_dsn, "SELECT name, version FROM events ORDER BY position") == expected


@pytest.mark.parametrize("omitted_column", ["", ", quota int DEFAULT 1 CHECK (quota > 0)"])
def test_trigger_sees_every_record_in_source_order(postgres_dsn, omitted_column):
    run_sql(postgres_dsn, f"CREATE TABLE events (id int, name text PRIMARY KEY, version int{omitted_column})")
    run_sql(postgres_dsn, "CREATE TABLE audit (position serial, version int); INSERT INTO events VALUES (1, 'a')")
    create_trigger(postgres_dsn, "INSERT INTO audit (version) VALUES (NEW.version)")
    upsert_names(postgres_dsn)
    assert run_sql(postgres_dsn, "SELECT array_agg(version ORDER BY position) FROM audit") == [([*range(len(NAMES))],)]


@pytest.mark.parametrize(
    ("column", "expected"),
    [
        ("text DEFAULT 'eu'", [("eu", 3)]),
        ("serial", [(1, 1), (2, 2), (3, 3)]),
        ("int GENERATED ALWAYS AS (id + 1) STORED", [(2, 3)]),
    ],
)
def test_omitted_conflict_column_gets_its_default(postgres_dsn, column, expected):
    run_sql(postgres_dsn, f"CREATE TABLE events (id int, region {column}, total int, UNIQUE (id, region))")
    part = build_part(1, [{"id": 1, "total": total} for total in (1, 2, 3)])
    PostgresSink(postgres_dsn, "events", upsert_on=["id", "region"]).publish(part)
    assert run_sql(postgres_dsn, "SELECT region, total FROM events ORDER BY total") == expected


def test_update_can_omit_a_conflict_column_and_a_constrained_column(postgres_dsn):
    columns = "id int, region text DEFAULT 'eu', total int, quota int NOT NULL"
    run_sql(postgres_dsn, f"CREATE TABLE events ({columns}, PRIMARY KEY (id, region))")
    part = build_part(1, [{"id": 1, "total": 1, "quota": 9}, {"id": 1, "total": 2}, {"id": 1, "total": 3}])
    PostgresSink(postgres_dsn, "events", upsert_on=["id", "region"]).publish(part)
    assert run_sql(postgres_dsn, "TABLE events") == [(1, "eu", 3, 9)]


@pytest.mark.parametrize("omitted_column", ["", "quota int DEFAULT 1 CHECK (quota > 0),"])
@pytest.mark.parametrize(
    ("column_type", "values"),
    [
        ("timestamp(0)", ["2024-01-01T12:00:00.2Z", "2024-01-01T12:00:00.1Z", "2024-01-01T12:00:00.3Z"]),
        ("text COLLATE case_insensitive", ["Ada", "ADA", "ada"]),
    ],
)
def test_later_record_updates_the_row_that_the_index_finds_equal(postgres_dsn, column_type, values, omitted_column):
    run_sql(
        postgres_dsn,
        f"""CREATE COLLATION case_insensitive (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE events (id int, {omitted_column} name {column_type} PRIMARY KEY, version int)""",
    )
    for epoch in (1, 2):
        records = [{"id": 1, "name": name, "version": 10 * epoch + index} for index, name in enumerate(values)]
        PostgresSink(postgres_dsn, "events", upsert_on="name").publish(build_part(epoch, records))
        assert run_sql(postgres_dsn, "SELECT version FROM events") == [(10 * epoch + 2,)]


@pytest.mark.parametrize(("column_type", "values"), [("ltree", ["a.b", "a..b"]), ("hstore", ["a=>1", "a=>"])])
def test_text_that_an_extension_cannot_parse_is_rejected(postgres_dsn, column_type, values):
    run_sql(postgres_dsn, f"CREATE EXTENSION {column_type}; CREATE TABLE events (id int, value {column_type})")
    with pytest.raises(RejectedRecordsError) as caught:
        PostgresSink(postgres_dsn, "events").publish(build_part(1, [{"id": 1, "value": value} for value in values]))
    assert list(caught.value.reasons) == [1]


@pytest.mark.parametrize("body", ["ASSERT NEW.id = 1", "IF NEW.id > 1 THEN RAISE SQLSTATE 'AB123'; END IF"])
def test_record_that_a_trigger_refuses_is_rejected(postgres_dsn, body):
    run_sql(postgres_dsn, "CREATE TABLE events (id int)")
    create_trigger(postgres_dsn, body)
    with pytest.raises(RejectedRecordsError) as caught:
        PostgresSink(postgres_dsn, "events").publish(build_part(1, [{"id": 1}, {"id": 2}]))
    assert list(caught.value.reasons) == [1]


def test_partial_record_updates_the_row_with_an_equal_null_key(postgres_dsn):
    columns = "id int, region text, plan text NOT NULL, total int"
    run_sql(postgres_dsn, f"CREATE TABLE events ({columns}, UNIQUE NULLS NOT DISTINCT (id, region))")
    part = build_part(1, [{"id": 1, "region": None, "plan": "free", "total": 1}, {"id": 1, "region": None, "total": 2}])
    PostgresSink(postgres_dsn, "events", upsert_on=["id", "region"]).publish(part)
    assert run_sql(postgres_dsn, "TABLE events") == [(1, None, "free", 2)]


@pytest.mark.parametrize("second_names", ["ba", "cd"], ids=["shared_rows", "disjoint_rows"])
def test_concurrent_upserts_do_not_deadlock(postgres_dsn, second_names):
    def publish_names(index, names):
        records = [{"id": index, "name": name} for name in names]
        PostgresSink(postgres_dsn, "events", upsert_on="name").publish(build_part(1, records, index))

    # No transaction writes its second row before both have written their first, unless they share rows.
    run_sql(
        postgres_dsn,
        f"""CREATE TABLE events (id int, name text PRIMARY KEY); CREATE SEQUENCE arrivals;
        CREATE FUNCTION wait_for_peer() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF EXISTS (SELECT FROM events) THEN
                PERFORM nextval('arrivals');
                {WAIT_FOR_PEER.format(allows_blocked_peer=second_names == "ba")};
            END IF;
            RETURN NEW;
        END $$;
        CREATE TRIGGER wait_for_peer BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION wait_for_peer()""",
    )
    with ThreadPoolExecutor() as pool:
        list(pool.map(publish_names, (0, 1), ("ab", second_names)))
    assert {name for _, name in run_sql(postgres_dsn, "TABLE events")} == {*"ab", *second_names}


def upsert_with_update_trigger(dsn, body):
    """Write 500 records of row 1 and one of row 2."""
    run_sql(
        dsn,
        f"""CREATE TABLE events (position serial, id int PRIMARY KEY, total int, updated_at timestamptz);
        CREATE FUNCTION update_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NEW; END; $$;
        CREATE TRIGGER update_row BEFORE UPDATE ON events FOR EACH ROW EXECUTE FUNCTION update_row()""",
    )
    records = [{"id": 1 + total // 500, "total": total} for total in range(501)]
    PostgresSink(dsn, "events", upsert_on="id").publish(build_part(1, records))
    return run_sql(dsn, "SELECT total, updated_at IS NOT NULL FROM events ORDER BY position")


@pytest.mark.parametrize("body", ["NEW.updated_at = now()", 'new."updated_at" := CURRENT_TIMESTAMP'])
def test_upserts_are_merged_if_the_trigger_only_sets_a_timestamp(postgres_dsn, body):
    assert upsert_with_update_trigger(postgres_dsn, body) == [(499, True), (500, False)]
    assert run_sql(postgres_dsn, "SELECT last_value FROM events_position_seq") == [(3,)]


def test_upserts_are_not_merged_if_the_trigger_also_reads_the_row(postgres_dsn):
    body = "NEW.updated_at = now(); NEW.total = OLD.total + NEW.total"
    assert upsert_with_update_trigger(postgres_dsn, body) == [(sum(range(500)), True), (500, False)]
