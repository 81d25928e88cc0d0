"""One connection of a PostgreSQL sink: its cursors and transactions. See journal/postgres-sink.md."""

import sys
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

import psycopg
from psycopg import errors
from psycopg.sql import SQL, Identifier

from streamscale.engine.connectors.base import OutputPart, RejectedRecordsError
from streamscale.engine.connectors.postgres_statements import KEY_GROUPS_SETTING, InsertBuilder
from streamscale.engine.connectors.rejections import find_rejections

_CONNECTION_DEFAULTS = {
    "application_name": "streamscale",
    "connect_timeout": 5,
    "target_session_attrs": "read-write",
    "keepalives_idle": 5,
    "keepalives_interval": 2,
    "tcp_user_timeout": 15_000,
}
_RECORD_ERRORS = (
    ValueError,
    TypeError,
    psycopg.DataError,
    psycopg.IntegrityError,
    errors.GeneratedAlways,
    errors.ProgramLimitExceeded,
    errors.RaiseException,
    errors.WithCheckOptionViolation,
)
# Local to each transaction, because a pooler such as PgBouncer shares sessions between its clients. The timeouts are
# below the agent's hang timeout, so that a blocked database is reported as a stall. A part is never published again
# once it is acknowledged, so its commit must be durable.
_APPLY_SETTINGS = """
SELECT set_config('statement_timeout', '40s', true), set_config('idle_in_transaction_session_timeout', '10s', true),
    set_config('TimeZone', 'UTC', true),
    set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'), true);
"""
_LIST_CURSOR_SCHEMAS = """
SELECT nspname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
WHERE relname = 'streamscale_cursors' AND relkind = 'r' AND relpersistence <> 't'
    AND has_schema_privilege(relnamespace, 'USAGE')
    AND has_table_privilege(pg_class.oid, 'SELECT') AND has_table_privilege(pg_class.oid, 'INSERT')
ORDER BY pg_table_is_visible(pg_class.oid) DESC, pg_class.oid
"""
_CREATE_CURSOR_TABLE = """
CREATE TABLE streamscale_cursors (
    cluster_id text, job text, sink text, key_group integer, epoch bigint NOT NULL,
    PRIMARY KEY (cluster_id, job, sink, key_group)
)
"""
# The column cluster_id holds "CLUSTER_ID/TERM_ID". A column for the term would need an ALTER TABLE by the owner.
_IS_OWN_CURSOR = "split_part(cluster_id, '/', 1) = {cluster_id} AND job = {job} AND sink = {sink}"
_SELECT_CURSORS = (
    f"SELECT split_part(cluster_id, '/', 2), max(epoch) FROM {{cursors}} WHERE {_IS_OWN_CURSOR} GROUP BY 1"
)
_REWIND_CURSORS = f"""
UPDATE {{cursors}} SET epoch = least(epoch, {{epoch}})
WHERE {_IS_OWN_CURSOR} AND split_part(cluster_id, '/', 2) = {{term_id}};
"""
_ADVANCE_CURSORS = """
WITH advanced AS (
    INSERT INTO {cursors} AS stored (cluster_id, job, sink, key_group, epoch)
    SELECT concat_ws('/', {cluster_id}, nullif({term_id}, '')), {job}, {sink}, key_group, {epoch}
    FROM unnest({key_groups}::integer[]) AS key_group
    ON CONFLICT (cluster_id, job, sink, key_group)
    DO UPDATE SET epoch = excluded.epoch WHERE stored.epoch < excluded.epoch
    RETURNING key_group
)
SELECT set_config({setting}, ARRAY(TABLE advanced)::text, true);
"""


def _format_commit_id(part: OutputPart, term_id: str, epoch: int) -> str:
    return f"{part.cluster_id}/{part.job_name}/{part.sink}/{term_id}/{epoch:019}"


class PostgresSession:
    def __init__(self, dsn: str, part: OutputPart) -> None:
        """Connect, and find the table with the cursors of the job and sink of part."""
        options: dict[str, Any] = {**_CONNECTION_DEFAULTS, **psycopg.conninfo.conninfo_to_dict(dsn)}
        options["client_encoding"] = "UTF8"
        self._connection = psycopg.connect(autocommit=True, prepare_threshold=None, **options)
        try:
            self._locate_cursors(part)
        except Exception:
            self.close()
            raise

    def close(self) -> None:
        self._connection.close()

    def list_cursors(self, part: OutputPart) -> dict[str, int]:
        results = self._connection.execute(self._format_query(_SELECT_CURSORS, part))
        results.nextset()
        return dict(results.fetchall())

    def rewind_cursors(
        self, part: OutputPart, last_epochs: Mapping[str, int], table: str, conflict_columns: list[str]
    ) -> None:
        builder = InsertBuilder(self._connection, table, conflict_columns)
        for term_id, epoch in last_epochs.items():
            rewind = self._format_query(_REWIND_CURSORS, part, term_id=term_id, epoch=epoch)
            commit_ids = (_format_commit_id(part, term_id, each) for each in (epoch + 1, sys.maxsize))
            self._connection.execute(rewind + builder.build_deletion(*commit_ids))

    def publish_part(self, part: OutputPart, table: str, conflict_columns: list[str]) -> None:
        connection, records, key_groups = self._connection, part.batch.to_records(), part.key_groups.tolist()
        builder = InsertBuilder(connection, table, conflict_columns)
        commit_id = _format_commit_id(part, part.term_id, part.epoch)
        advance_cursors = self._format_query(
            _ADVANCE_CURSORS,
            part,
            term_id=part.term_id,
            epoch=part.epoch,
            key_groups=sorted(set(key_groups)),  # Concurrent publishers lock in the same order.
            setting=KEY_GROUPS_SETTING,
        )

        def insert_rows(rows: slice) -> None:
            with connection.transaction():
                connection.execute(builder.build_statements(records[rows], key_groups[rows], commit_id))

        try:
            # One message is one transaction: the server never holds a cursor's lock while it waits for a paused worker.
            connection.execute(advance_cursors + builder.build_statements(records, key_groups, commit_id))
        except _RECORD_ERRORS:
            with connection.transaction(force_rollback=True):
                connection.execute(advance_cursors + b"SET CONSTRAINTS ALL IMMEDIATE")
                reasons = find_rejections(part, insert_rows, _RECORD_ERRORS)
            if reasons:
                raise RejectedRecordsError(reasons) from None
            raise

    def _locate_cursors(self, part: OutputPart) -> None:
        """Search every schema, because search_path may have changed since the cursors were written."""
        if not (schemas := self._connection.execute(_LIST_CURSOR_SCHEMAS).fetchall()):
            with suppress(errors.DuplicateTable, errors.DuplicateObject, errors.UniqueViolation):
                self._connection.execute(_APPLY_SETTINGS + _CREATE_CURSOR_TABLE)
            if not (schemas := self._connection.execute(_LIST_CURSOR_SCHEMAS).fetchall()):
                raise PermissionError("the sink needs SELECT, INSERT and UPDATE on the table streamscale_cursors")
        tables = [Identifier(schema, "streamscale_cursors") for (schema,) in schemas]
        for table in tables:
            self._cursor_table = table
            if len(tables) == 1 or self.list_cursors(part):
                return
        self._cursor_table = tables[0]

    def _format_query(self, query: str, part: OutputPart, **values: Any) -> bytes:
        values |= {
            "cursors": self._cursor_table,
            "cluster_id": part.cluster_id,
            "job": part.job_name,
            "sink": part.sink,
        }
        return SQL(_APPLY_SETTINGS + query).format(**values).as_bytes(self._connection)
