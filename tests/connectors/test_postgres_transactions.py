"""A rewind of a table without upsert_on or a commit column."""

import psycopg
import pytest

from streamscale import get_context
from streamscale.api.sink_repair import get_rewind_variable
from streamscale.checkpoint.lineage import Lineage
from streamscale.connectors import PostgresSink
from streamscale.connectors.postgres import transactions as postgres_transactions
from tests.connectors.test_publisher import create_publisher, publish_ids
from tests.support.services import run_sql
from tests.support.sink_repairs import run_printed_command

LINEAGE = Lineage("id").enter_term("a1", 0)
PLAIN_TABLE = "CREATE TABLE output (id int);"
PARTITIONED_TABLE = """
CREATE TABLE output (id int) PARTITION BY LIST (id);
CREATE TABLE twos PARTITION OF output FOR VALUES IN (2); CREATE TABLE others PARTITION OF output DEFAULT;
"""


@pytest.fixture(autouse=True)
def allow_rewind(monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {get_rewind_variable("output"): "a1"})


def publish_epochs(dsn, *epochs, lineage=LINEAGE):
    for epoch in epochs:
        publisher = create_publisher(PostgresSink(dsn, "output"), lineage)
        assert publish_ids(publisher, epoch, epoch) == epoch, publisher.stall_reason


def rewind_and_select(dsn, last_epoch=1, is_exact=True, sink_dsn=None):
    """Unless the sink can identify every row, it first stalls."""
    publisher = create_publisher(PostgresSink(sink_dsn or dsn, "output"), LINEAGE.enter_term("b2", last_epoch))
    assert bool(publish_ids(publisher, last_epoch + 1, last_epoch + 1)) == is_exact, publisher.stall_reason
    if not is_exact:
        run_printed_command(publisher.stall_reason, "repeat_")
        assert publisher.publish_next() == last_epoch + 1
    return [value for (value,) in run_sql(dsn, "SELECT id FROM output ORDER BY id")]


def test_rewind_repeats_no_row(postgres_dsn):
    run_sql(postgres_dsn, PLAIN_TABLE)
    publish_epochs(postgres_dsn, 1, 2)
    rewind_and_select(postgres_dsn)
    assert run_sql(postgres_dsn, "TABLE output") == [(1,), (2,)]


@pytest.mark.parametrize("schema", [PLAIN_TABLE, PARTITIONED_TABLE], ids=["plain", "partitioned"])
def test_rewind_keeps_rows_that_others_wrote_or_changed(postgres_dsn, monkeypatch, schema):
    monkeypatch.setattr(postgres_transactions, "_SCAN_BLOCK_COUNT", 1)
    run_sql(postgres_dsn, schema)
    publish_epochs(postgres_dsn, 1, 2)
    run_sql(postgres_dsn, "INSERT INTO output SELECT 2 FROM generate_series(1, 1000)")
    publish_epochs(postgres_dsn, 3, lineage=Lineage("other").enter_term("a1", 0))
    publish_epochs(postgres_dsn, 4, 5)
    run_sql(postgres_dsn, "UPDATE output SET id = 40 WHERE id = 4")
    run_sql(postgres_dsn, "VACUUM FULL output, streamscale_cursors")
    assert rewind_and_select(postgres_dsn, is_exact=False) == [1, *[2] * 1001, 3, 40]


@pytest.mark.parametrize(("epochs", "expected"), [([2], [0, 2, 2]), ([1, 2], [0, 1, 2, 2]), ([2, 3], [0, 2])])
def test_rewind_keeps_a_dump_that_was_loaded_under_a_recorded_transaction_id(postgres_dsn, epochs, expected):
    run_sql(postgres_dsn, PLAIN_TABLE + "INSERT INTO output VALUES (0)")
    publish_epochs(postgres_dsn, *epochs)
    run_sql(
        postgres_dsn,
        f"""DELETE FROM output WHERE id <> ALL(ARRAY{expected[:-1]}); UPDATE output SET id = id;
        UPDATE streamscale_cursors SET sink = CASE
            WHEN epoch = 2 AND sink <> 'output' THEN 'a1/' || txid_current() || '/output' ELSE sink END""",
    )
    assert rewind_and_select(postgres_dsn, is_exact=False) == expected


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE output RENAME TO stored; CREATE VIEW output AS TABLE stored",
        "CREATE TABLE notes AS SELECT position FROM output;"
        "ALTER TABLE notes ADD FOREIGN KEY (position) REFERENCES output (position) ON DELETE CASCADE",
        "CREATE PUBLICATION changes FOR TABLE output",
    ],
    ids=["view", "foreign_key", "no_replica_identity"],
)
def test_rewind_completes_without_a_deletion_that_would_fail_or_cascade(postgres_dsn, statement):
    run_sql(postgres_dsn, "CREATE TABLE output (id int, position serial UNIQUE)")
    publish_epochs(postgres_dsn, 1, 2)
    run_sql(postgres_dsn, statement)
    assert rewind_and_select(postgres_dsn, is_exact=False) == [1, 2, 2]


def test_rewind_keeps_rows_that_a_trigger_wrote(postgres_dsn):
    run_sql(
        postgres_dsn,
        f"""{PLAIN_TABLE} INSERT INTO output VALUES (10);
        CREATE FUNCTION add_id() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN UPDATE output SET id = id + NEW.id; RETURN NULL; END';
        CREATE TRIGGER add_id BEFORE INSERT ON output FOR EACH ROW EXECUTE FUNCTION add_id()""",
    )
    publish_epochs(postgres_dsn, 1, 2)
    run_sql(postgres_dsn, "DROP TRIGGER add_id ON output")
    assert rewind_and_select(postgres_dsn, is_exact=False) == [2, 13]


@pytest.mark.parametrize("privileges", ["SELECT, INSERT, UPDATE", "ALL"])
def test_rewind_needs_no_further_privilege(postgres_dsn, privileges):
    role = f"{postgres_dsn.rpartition('/')[2]}_writer"
    run_sql(postgres_dsn, PLAIN_TABLE)
    publish_epochs(postgres_dsn, 1)
    grants = f"GRANT INSERT ON output TO {role}; GRANT {privileges} ON streamscale_cursors TO {role}"
    run_sql(postgres_dsn, f"CREATE ROLE {role}; {grants}")
    publish_epochs(role_dsn := f"{postgres_dsn}?options=-crole%3D{role}", 2)
    assert rewind_and_select(postgres_dsn, is_exact=False, sink_dsn=role_dsn) == [1, 2, 2]


def test_only_recent_transactions_are_kept(postgres_dsn, monkeypatch):
    monkeypatch.setattr(postgres_transactions, "_MAX_TRANSACTION_COUNT", 2)
    run_sql(postgres_dsn, PLAIN_TABLE)
    publish_epochs(postgres_dsn, *range(1, 7))
    query = "SELECT epoch FROM streamscale_cursors WHERE cluster_id = 'transaction:id' ORDER BY epoch"
    assert run_sql(postgres_dsn, query) == [(4,), (5,), (6,)]


def test_server_can_reuse_the_transaction_ids_of_a_dump(postgres_dsn):
    run_sql(postgres_dsn, PLAIN_TABLE)
    publish_epochs(postgres_dsn, 1)
    run_sql(
        postgres_dsn,
        """INSERT INTO streamscale_cursors
        SELECT 'transaction:id', 'job', 'a1/' || txid_current() + step || '/output', 1, 1
        FROM generate_series(1, 1000) AS step""",
    )
    publish_epochs(postgres_dsn, 2)
    assert rewind_and_select(postgres_dsn) == [1, 2]


@pytest.mark.parametrize("upsert_on", [(), "id"], ids=["insert", "upsert"])
def test_locked_partition_blocks_no_write_to_another(postgres_dsn, upsert_on):
    run_sql(postgres_dsn, PARTITIONED_TABLE + "CREATE UNIQUE INDEX ON output (id)")
    function = "suppress_redundant_updates_trigger()"
    run_sql(postgres_dsn, f"CREATE TRIGGER filter BEFORE UPDATE ON others FOR EACH ROW EXECUTE FUNCTION {function}")
    dsn = psycopg.conninfo.make_conninfo(postgres_dsn, options="-c lock_timeout=1s")
    publisher = create_publisher(PostgresSink(dsn, "output", upsert_on=upsert_on), LINEAGE)
    with psycopg.connect(postgres_dsn) as connection:
        connection.execute("LOCK twos")
        assert publish_ids(publisher, 1, 1) == 1, publisher.stall_reason
    assert run_sql(postgres_dsn, "TABLE output") == [(1,)]


@pytest.mark.parametrize(
    ("change", "expected"),
    [("id TYPE bigint", [1, 2, 2]), ("name TYPE text", [1, 2])],
    ids=["rewritten_table", "unchanged_table"],
)
def test_rewind_after_alter_column_type_deletes_only_identified_rows(postgres_dsn, change, expected):
    """A rewrite changes the xmin of epochs 1 and 2. Epoch 3 follows it."""
    run_sql(postgres_dsn, "CREATE TABLE output (id int, name varchar(10))")
    publish_epochs(postgres_dsn, 1, 2)
    run_sql(postgres_dsn, f"ALTER TABLE output ALTER COLUMN {change}")
    publish_epochs(postgres_dsn, 3)
    assert rewind_and_select(postgres_dsn, is_exact=expected == [1, 2]) == expected
