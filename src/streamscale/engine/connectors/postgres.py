"""A sink that writes to a PostgreSQL table exactly once, and in order for each key. See journal/postgres-sink.md."""

import math
from collections.abc import Sequence
from contextlib import suppress
from typing import TYPE_CHECKING, Any

import msgspec

from streamscale.engine.connectors.base import OutputPart, Sink
from streamscale.engine.connectors.extras import require_extra

if TYPE_CHECKING:
    import psycopg

# Below the agent's default hang timeout, so that a blocked database is reported as a stall.
_STATEMENT_TIMEOUT_S = 40
_CONNECTION_DEFAULTS = {
    "application_name": "streamscale",
    "connect_timeout": 5,
    "target_session_attrs": "read-write",
    "keepalives_idle": 5,
    "keepalives_interval": 2,
    "tcp_user_timeout": 15_000,
}
_CREATE_CURSOR_TABLE = """
CREATE TABLE streamscale_cursors (
    cluster_id text, job text, sink text, key_group integer, epoch bigint NOT NULL,
    PRIMARY KEY (cluster_id, job, sink, key_group)
)
"""
# Read for each part, because a cached type would round values after an ALTER TABLE.
_SELECT_COLUMN_TYPES = """
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute
WHERE attrelid = $1::regclass AND attnum > 0 AND NOT attisdropped
"""
# DISTINCT ON treats nulls as equal; a unique index does so only with NULLS NOT DISTINCT. This expression keeps rows
# apart otherwise. to_jsonb reads the flag without failing on servers before version 15, which lack it.
_NULL_DISCRIMINATOR = """
CASE WHEN num_nulls({values}) > 0 AND NOT EXISTS (
    SELECT FROM pg_index
    WHERE indrelid = {table}::regclass AND to_jsonb(pg_index) ->> 'indnullsnotdistinct' = 'true'
    AND {columns}::name[] @> ARRAY(
        SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY(indkey[:indnkeyatts - 1])
    )
) THEN part.index END
"""
# One statement is one transaction: the server never holds a cursor's lock while it waits for a paused worker.
_PUBLISH = """
WITH streamscale_advanced AS (
    INSERT INTO streamscale_cursors AS stored (cluster_id, job, sink, key_group, epoch)
    SELECT DISTINCT $1::text, $2::text, $3::text, key_group, $4::bigint FROM unnest($5::integer[]) AS key_group
    ORDER BY key_group
    ON CONFLICT (cluster_id, job, sink, key_group)
    DO UPDATE SET epoch = excluded.epoch WHERE stored.epoch < excluded.epoch
    RETURNING key_group
)
INSERT INTO {table} ({columns})
SELECT {distinct} {values}
FROM ROWS FROM (unnest($5::integer[]), json_array_elements($6::json))
    WITH ORDINALITY AS part (key_group, record, index),
    json_to_record(part.record) AS typed ({definitions})
WHERE part.key_group IN (SELECT key_group FROM streamscale_advanced)
ORDER BY {order}
{conflict}
"""


class PostgresSink(Sink):
    """Inserts each record, a dictionary by column name, into an existing table ("name" or "schema.name").

    upsert_on names the columns of a unique index; a later record then replaces the row with the same values.
    """

    def __init__(self, dsn: str, table: str, *, upsert_on: str | Sequence[str] = ()) -> None:
        require_extra("postgres", "psycopg")
        self._dsn = dsn
        self._table = table
        self._conflict_columns = [upsert_on] if isinstance(upsert_on, str) else list(upsert_on)
        self._connection: psycopg.Connection | None = None

    def publish(self, part: OutputPart) -> None:
        records = part.batch.to_records()
        if not all(isinstance(record, dict) for record in records):
            raise TypeError(f"a record for table {self._table} is not a dictionary")
        content = msgspec.json.encode(_convert_value(records)).decode()
        if self._connection is None or self._connection.closed:
            self._connection = self._open_connection()
        parameters = [part.cluster_id, part.job_name, part.sink, part.epoch, part.key_groups.tolist(), content]
        try:
            statement = self._build_statement(self._connection, sorted(set(self._conflict_columns).union(*records)))
            self._connection.execute(statement, parameters)
        except Exception:
            # After a failover the session may be on a read-only server, so the retry connects again.
            self._connection.close()
            raise

    def _open_connection(self) -> "psycopg.Connection":
        import psycopg

        options: dict[str, Any] = {**_CONNECTION_DEFAULTS, **psycopg.conninfo.conninfo_to_dict(self._dsn)}
        options["client_encoding"] = "UTF8"
        connection = psycopg.connect(
            autocommit=True, prepare_threshold=None, cursor_factory=psycopg.RawCursor, **options
        )
        connection.execute(f"SET statement_timeout = '{_STATEMENT_TIMEOUT_S}s'")
        # A part is never published again once it is acknowledged, so its commit must be durable.
        if connection.execute("SHOW synchronous_commit").fetchone() == ("off",):
            connection.execute("SET synchronous_commit = on")
        # IF NOT EXISTS would require the CREATE privilege even when the table exists.
        if connection.execute("SELECT to_regclass('streamscale_cursors')").fetchone() == (None,):
            errors = psycopg.errors
            with suppress(errors.DuplicateTable, errors.DuplicateObject, errors.UniqueViolation):
                connection.execute(_CREATE_CURSOR_TABLE)
        return connection

    def _build_statement(self, connection: "psycopg.Connection", columns: list[str]) -> "psycopg.sql.Composed":
        from psycopg.sql import SQL, Composable, Identifier

        table = Identifier(*self._table.split("."))
        column_types: dict[str, str] = dict(connection.execute(_SELECT_COLUMN_TYPES, [table.as_string()]).fetchall())
        if unknown_columns := [name for name in columns if name not in column_types]:
            raise ValueError(
                f"table {self._table} has no column {unknown_columns[0]!r}; "
                f"names are case-sensitive and have at most 63 bytes: {', '.join(column_types)}"
            )
        definitions = SQL(", ").join([Identifier(name) + SQL(f" {column_types[name]}") for name in columns])

        def join_names(names: list[str], *qualifier: str) -> Composable:
            return SQL(", ").join(Identifier(*qualifier, name) for name in names)

        clauses: dict[str, Composable] = {"distinct": SQL(""), "order": SQL("part.index"), "conflict": SQL("")}
        if self._conflict_columns:
            # A statement may update a row only once, so only the last record for each row is kept.
            values = join_names(self._conflict_columns, "typed")
            unique_values = SQL("{values}, " + _NULL_DISCRIMINATOR).format(
                values=values, table=table.as_string(), columns=self._conflict_columns
            )
            clauses = {
                "distinct": SQL("DISTINCT ON ({})").format(unique_values),
                "order": SQL("{}, part.index DESC").format(unique_values),
                "conflict": SQL("ON CONFLICT ({}) DO UPDATE SET ({}) = ROW({})").format(
                    join_names(self._conflict_columns), join_names(columns), join_names(columns, "excluded")
                ),
            }
        return SQL(_PUBLISH).format(
            table=table,
            definitions=definitions,
            columns=join_names(columns),
            values=join_names(columns, "typed"),
            **clauses,
        )


def _convert_value(value: Any) -> Any:
    """Rewrite the values that JSON or PostgreSQL text cannot represent."""
    if isinstance(value, str):
        return value.replace("\0", "\ufffd")
    if isinstance(value, dict):
        return {_convert_value(name): _convert_value(item) for name, item in value.items()}
    if isinstance(value, list):
        return [_convert_value(item) for item in value]
    if isinstance(value, bytes):
        return f"\\x{value.hex()}"
    if isinstance(value, float) and not math.isfinite(value):
        return str(value)
    return value
