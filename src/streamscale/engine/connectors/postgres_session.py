"""One connection of a PostgreSQL sink: its cursors and transactions. See journal/postgres-sink.md."""

import sys
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any

import psycopg
from psycopg import errors
from psycopg.sql import SQL, Composable, Identifier

from streamscale.engine.connectors.base import OutputPart, RejectedRecordsError, SinkBehindError
from streamscale.engine.connectors.postgres_progress import Cursor, PublicationProgress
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
    errors.AssertFailure,
    errors.CardinalityViolation,  # two upserts that only the index finds equal; the bisection separates them
    errors.GeneratedAlways,
    errors.ProgramLimitExceeded,
    errors.RaiseException,
    errors.StatementTooComplex,
    # The input functions of types such as hstore, ltree and tsvector raise these.
    errors.InternalError_,
    errors.InvalidName,
    errors.NameTooLong,
    errors.SyntaxError,
)
# The server's functions for RAISE, which can have any SQLSTATE, and for row security and WITH CHECK OPTION.
_ROW_CHECK_FUNCTIONS = ("exec_stmt_raise", "ExecWithCheckOptions")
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
    FROM unnest({key_groups}::integer[]) AS key_group WHERE {is_intact}
    ON CONFLICT (cluster_id, job, sink, key_group)
    DO UPDATE SET epoch = excluded.epoch WHERE stored.epoch < excluded.epoch
    RETURNING key_group
)
SELECT {is_intact}, set_config({setting}, ARRAY(TABLE advanced)::text, true);
"""
_IS_PUBLISHED = """
EXISTS (
    SELECT FROM {cursors} WHERE cluster_id = concat_ws('/', {cluster_id}, nullif({term_id}, ''))
    AND job = {job} AND sink = {sink} AND key_group = ANY({key_groups}::integer[]) AND epoch >= {epoch}
)
"""
# It differs on a promoted replica and in a restored database, and also after a restart that lost nothing.
_SERVER_ID = """
(SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint + oid::bigint + {table}::regclass::oid::bigint
FROM pg_database WHERE datname = current_database())
"""
# One more row of the table has the ID of the server that is known to have all published output.
_SELECT_SERVER_IDS = """
SELECT {server_id},
    (SELECT epoch FROM {cursors} WHERE (cluster_id, job, sink) = ('server:' || {cluster_id}, {job}, {sink}))
"""
_STORE_SERVER_ID = """
INSERT INTO {cursors} (cluster_id, job, sink, key_group, epoch)
SELECT 'server:' || {cluster_id}, {job}, {sink}, -1, {server_id} WHERE {is_intact}
ON CONFLICT (cluster_id, job, sink, key_group) DO UPDATE SET epoch = excluded.epoch
"""


def _format_commit_id(part: OutputPart, term_id: str, epoch: int) -> str:
    return f"{part.cluster_id}/{part.job_name}/{part.sink}/{term_id}/{epoch:019}"


@contextmanager
def _convert_row_check_errors() -> Iterator[None]:
    try:
        yield
    except psycopg.Error as error:
        if error.diag.source_function in _ROW_CHECK_FUNCTIONS:
            raise ValueError(str(error)) from error
        raise


class PostgresSession:
    def __init__(self, dsn: str, part: OutputPart, progress: PublicationProgress) -> None:
        """Connect, and find the table with the cursors of the job and sink of part."""
        options: dict[str, Any] = {**_CONNECTION_DEFAULTS, **psycopg.conninfo.conninfo_to_dict(dsn)}
        options["client_encoding"] = "UTF8"
        self._progress = progress
        self._server_id = 0  # until the first part
        self._is_server_id_stored = False
        self._connection = psycopg.connect(autocommit=True, prepare_threshold=None, **options)
        try:
            self._locate_cursors(part)
        except Exception:
            self.close()
            raise

    def close(self) -> None:
        self._connection.close()

    def list_cursors(self, part: OutputPart) -> dict[str, int]:
        return dict(self._fetch_rows(self._format_query(_SELECT_CURSORS, part)))

    def rewind_cursors(
        self, part: OutputPart, last_epochs: Mapping[str, int], table: str, conflict_columns: list[str]
    ) -> None:
        builder = InsertBuilder(self._connection, table, conflict_columns)
        self._progress.last_cursor = None
        for term_id, epoch in last_epochs.items():
            rewind = self._format_query(_REWIND_CURSORS, part, term_id=term_id, epoch=epoch)
            commit_ids = (_format_commit_id(part, term_id, each) for each in (epoch + 1, sys.maxsize))
            self._connection.execute(rewind + builder.build_deletion(*commit_ids))

    def publish_part(self, part: OutputPart, table: str, conflict_columns: list[str]) -> None:
        if not self._server_id:
            self._verify_server(part)
        if part.epoch <= self._progress.repeated_until_epoch:
            if self._select_row("SELECT {}", part, self._build_published_check(part, Cursor.from_part(part)))[0]:
                return  # The table may no longer have the columns of an old part.
        elif not self._is_server_id_stored:
            self._store_server_id(part)
        self._insert_part(part, table, conflict_columns)
        self._progress.record_part(part)

    def _verify_server(self, part: OutputPart) -> None:
        """Raise SinkBehindError unless the server is known to have all published output."""
        progress = self._progress
        self._server_id, stored_id = self._select_row(_SELECT_SERVER_IDS, part)
        self._is_server_id_stored = stored_id == self._server_id
        (is_intact,) = self._select_row("SELECT {}", part, self._build_intact_check(part))
        if is_intact and stored_id in (None, self._server_id):
            return
        # A server loses a suffix of its transactions, so it has all epochs before its latest one.
        first_epoch = max(self.list_cursors(part).values(), default=progress.first_epoch)
        lost_cursor, progress.last_cursor = None if is_intact else progress.last_cursor, None
        progress.repeated_until_epoch = max(progress.repeated_until_epoch, part.epoch)
        lost_epoch = lost_cursor.epoch if lost_cursor else sys.maxsize
        raise SinkBehindError(min(first_epoch, lost_epoch), f"{self._server_id}/{lost_epoch}")

    def _store_server_id(self, part: OutputPart) -> None:
        self._connection.execute(self._format_query(_STORE_SERVER_ID, part, is_intact=self._build_intact_check(part)))
        self._is_server_id_stored = True

    def _build_intact_check(self, part: OutputPart) -> Composable:
        """Every write includes it, because a pooler can change the server without closing the connection."""
        cursor = self._progress.last_cursor
        has_cursor = self._build_published_check(part, cursor) if cursor else True
        return self._compose_sql("({server_id} = {} AND {})", part, self._server_id, has_cursor)

    def _build_published_check(self, part: OutputPart, cursor: Cursor) -> Composable:
        return self._compose_sql(_IS_PUBLISHED, part, **cursor._asdict())

    def _insert_part(self, part: OutputPart, table: str, conflict_columns: list[str]) -> None:
        connection, records, key_groups = self._connection, part.batch.to_records(), part.key_groups.tolist()
        builder = InsertBuilder(connection, table, conflict_columns)
        commit_id = _format_commit_id(part, part.term_id, part.epoch)
        advance_cursors = self._format_query(
            _ADVANCE_CURSORS,
            part,
            **Cursor.from_part(part)._asdict(),
            setting=KEY_GROUPS_SETTING,
            is_intact=self._build_intact_check(part),
        )
        accepted_statements = []

        def commit_statements(statements: bytes) -> None:
            # One message is one transaction: the server never holds a cursor's lock while it waits for a paused worker.
            if not self._fetch_rows(advance_cursors + statements)[0][0]:
                raise ConnectionError("the server has changed, or has lost published output")

        def try_rows(rows: slice) -> None:
            with _convert_row_check_errors(), connection.transaction():
                connection.execute(statements := builder.build_statements(records[rows], key_groups[rows], commit_id))
            accepted_statements.append(statements)

        try:
            with _convert_row_check_errors():
                commit_statements(builder.build_statements(records, key_groups, commit_id))
        except _RECORD_ERRORS:
            with connection.transaction(force_rollback=True):
                connection.execute(advance_cursors + b"SET CONSTRAINTS ALL IMMEDIATE")
                reasons = find_rejections(part, try_rows, _RECORD_ERRORS)
            if reasons:
                raise RejectedRecordsError(reasons) from None
            # One statement merges upserts, which can violate a constraint that the records' own order does not.
            commit_statements(b"".join(accepted_statements))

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

    def _select_row(self, query: str, part: OutputPart, *arguments: Composable) -> Any:
        return self._fetch_rows(self._format_query(query, part, *arguments))[0]

    def _fetch_rows(self, message: bytes) -> list[Any]:
        """Return the result of the first statement after _APPLY_SETTINGS."""
        results = self._connection.execute(message)
        results.nextset()
        return results.fetchall()

    def _format_query(self, query: str, part: OutputPart, *arguments: Any, **values: Any) -> bytes:
        return self._compose_sql(_APPLY_SETTINGS + query, part, *arguments, **values).as_bytes(self._connection)

    def _compose_sql(self, text: str, part: OutputPart, *arguments: Any, **values: Any) -> Composable:
        return SQL(text).format(
            *arguments,
            **values,
            cursors=self._cursor_table,
            server_id=SQL(_SERVER_ID).format(table=self._cursor_table.as_string()),
            cluster_id=part.cluster_id,
            job=part.job_name,
            sink=part.sink,
        )
