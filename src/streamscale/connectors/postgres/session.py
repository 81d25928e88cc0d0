"""One connection of a PostgreSQL sink: its cursors and transactions. See journal/postgres-sink.md."""

import secrets
import sys
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import cache
from typing import Any

import numpy as np
import psycopg
import xxhash
from psycopg import errors
from psycopg.sql import SQL, Composable, Identifier

from streamscale.api.connectors import (
    CursorsLostError,
    OutputPart,
    RejectedRecordsError,
    RestorePendingError,
    SinkBehindError,
)
from streamscale.api.sink_repair import require_repetition_consent
from streamscale.connectors.postgres.chunks import SELECT_BOUND, get_bound_epoch, select_remainder
from streamscale.connectors.postgres.errors import EmptyTableError
from streamscale.connectors.postgres.row_locks import build_row_locks
from streamscale.connectors.postgres.second_database import RECORD_RECEIPT, SELECT_RECEIPTS
from streamscale.connectors.postgres.statements import KEY_GROUPS_SETTING, SEND_NOTICE, InsertBuilder
from streamscale.connectors.postgres.transactions import IS_NOT_TRANSACTION_ROW, TransactionHistory
from streamscale.connectors.rejections import InvalidValuesError, find_rejections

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
_IS_OWN_CURSOR = f"""
{IS_NOT_TRANSACTION_ROW} AND split_part(cluster_id, '/', 1) = {{cluster_id}} AND job = {{job}} AND sink = {{sink}}
"""
_SELECT_CURSORS = (
    f"SELECT split_part(cluster_id, '/', 2), max(epoch) FROM {{cursors}} WHERE {_IS_OWN_CURSOR} GROUP BY 1"
)
_REWIND_CURSORS = f"""
UPDATE {{cursors}} SET epoch = least(epoch, {{epoch}})
WHERE {_IS_OWN_CURSOR} AND split_part(cluster_id, '/', 2) = {{term_id}};
"""
# A custom sink can write a key group's records to several tables, so its key groups have a cursor for each table, under
# "CLUSTER_ID/TERM_ID/SCHEMA.TABLE". Both kinds are read, because another version of the job may have written the other.
# Each later call for the same table and key group appends "/CALL_INDEX".
_SINK_CURSOR_ID = "concat_ws('/', {cluster_id}, nullif({term_id}, ''))"
_TABLE_CURSOR_ID = """(
    SELECT concat_ws('/', {cluster_id}, {term_id}, identity, nullif({call_index}, 0))
    FROM pg_identify_object('pg_class'::regclass, to_regclass({name}), 0)
)"""
_ADVANCE_CURSORS = """
WITH advanced AS (
    INSERT INTO {cursors} AS stored (cluster_id, job, sink, key_group, epoch)
    SELECT CASE WHEN key_group < 0 THEN {sink_cursor_id} ELSE {cursor_id} END, {job}, {sink}, key_group, {epoch}
    FROM unnest({key_groups}::integer[]) AS key_group WHERE {is_intact} AND key_group <> ALL(ARRAY(
        SELECT key_group FROM {cursors}
        WHERE cluster_id = {other_cursor_id} AND job = {job} AND sink = {sink} AND key_group >= 0 AND epoch >= {epoch}
    ))
    ON CONFLICT (cluster_id, job, sink, key_group)
    DO UPDATE SET epoch = excluded.epoch WHERE stored.epoch < excluded.epoch
    RETURNING key_group
)
SELECT {is_intact}, set_config({setting}, ARRAY(TABLE advanced)::text, true);
"""
_IS_PUBLISHED = """
EXISTS (
    SELECT FROM {cursors} WHERE cluster_id IN ({cursor_id}, {other_cursor_id})
    AND job = {job} AND sink = {sink} AND key_group = ANY({key_groups}::integer[]) AND epoch >= {epoch}
)
"""
_IS_PUBLISHED_IN_ANY_TABLE = f"""
EXISTS (
    SELECT FROM {{cursors}} WHERE {_IS_OWN_CURSOR} AND split_part(cluster_id, '/', 2) = {{term_id}}
    AND key_group = ANY({{key_groups}}::integer[]) AND epoch >= {{epoch}}
)
"""
_HAS_PARTS = """
(
    SELECT count(*) = cardinality({key_groups}::integer[]) FROM {cursors}
    WHERE cluster_id = concat_ws('/', {cluster_id}, nullif({term_id}, ''))
    AND job = {job} AND sink = {sink} AND key_group = ANY({key_groups}::integer[]) AND epoch >= {epoch}
)
"""
_HAS_EPOCH_BETWEEN = f"EXISTS (SELECT FROM {{cursors}} WHERE {_IS_OWN_CURSOR} AND epoch BETWEEN {{}} AND {{}})"
# Up to release 0.4 the log had no receipts. One row named the server that had all published output instead.
_IS_LEGACY_SERVER_UNCHANGED = """
NOT EXISTS (
    SELECT FROM {cursors} AS stored, pg_database
    WHERE (cluster_id, job, sink) = ('server:' || {cluster_id}, {job}, {sink}) AND datname = current_database()
    AND epoch <> (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint + oid::bigint + stored.tableoid::bigint
)
"""
# The lock shows a load that has not committed yet.
_MAY_HAVE_ROWS = """
SELECT EXISTS (
    SELECT FROM pg_locks JOIN pg_database ON pg_database.oid = database
    WHERE datname = current_database() AND relation = {name}::regclass AND mode = 'RowExclusiveLock'
) OR row_security_active({name}::regclass) OR EXISTS (SELECT FROM {table})
"""
# Workers write rows in source order, so those that upsert the same rows would deadlock. They write in parallel until
# one waits for a lock, and then one at a time. lock_timeout is below the server's default deadlock_timeout of 1 s.
_SET_CONFLICT_TIMEOUT = "SET LOCAL lock_timeout = '100ms';"
_LOCK_SHARED = """
SELECT pg_advisory_xact_lock_shared(hashtext('streamscale'), {}::regclass::integer); SET LOCAL lock_timeout TO DEFAULT;
"""
_LOCK_EXCLUSIVE = """
SELECT pg_advisory_xact_lock(hashtext('streamscale'), {}::regclass::integer); SET LOCAL lock_timeout TO DEFAULT;
"""
# Of the transactions that wait for another client's lock, which would otherwise deadlock when it is released.
# Each job has its own, because another job may wait much longer, for another row.
_LOCK_FOR_WAIT = """
SELECT pg_advisory_xact_lock(hashtext('streamscale.wait.' || {job}), {}::regclass::integer);
SET LOCAL lock_timeout TO DEFAULT;
"""
# Other workers' transactions can outlast the statement timeout, so the wait for them is repeated at this interval.
_ADVISORY_LOCK_TIMEOUT = "10s"
_EXCLUSIVE_DURATION_S = 60.0


def compute_destination_id(dsn: str, table: str) -> str:
    """Credentials and connection options do not change the result."""
    options = psycopg.conninfo.conninfo_to_dict(dsn)
    address = [options.get(name) for name in ("service", "host", "hostaddr", "port", "dbname")]
    return xxhash.xxh3_64_hexdigest(repr([*address, table]).encode())


@cache
def query_table_id(dsn: str, table: str) -> tuple[Any, ...]:
    """Return a value that is equal for every spelling of the address and name of one table."""
    options: dict[str, Any] = {**_CONNECTION_DEFAULTS, **psycopg.conninfo.conninfo_to_dict(dsn)}
    with psycopg.connect(prepare_threshold=None, **options) as connection:
        query = "SELECT pg_postmaster_start_time(), current_database(), %s::regclass::oid"
        return tuple(connection.execute(query, [Identifier(*table.split(".")).as_string()]).fetchall()[0])


def _get_part_cursor(part_index: int) -> int:
    """Return the value of the column key_group in the row with the latest epoch that had a part of this index."""
    return -1 - part_index


def _completes_part(part: OutputPart) -> bool:
    """Return whether the call advances the part's cursor. Nothing verifies that for a custom sink without receipts."""
    publication = part.custom_publication
    return publication is None or (publication.deferred_calls is None and part.previous is not None)


def _list_key_groups(part: OutputPart) -> list[int]:
    """A custom sink's write advances the cursors of the whole part, whichever records it has selected."""
    publication = part.custom_publication
    key_groups: list[int] = np.unique(
        publication.key_groups if publication and len(part.batch) else part.key_groups
    ).tolist()
    return key_groups


def _format_commit_id(part: OutputPart, term_id: str, epoch: int) -> str:
    return f"{part.cluster_id}/{part.job_name}/{part.sink}/{term_id}/{epoch:019}"


def _may_depend_on_other_tables(error: BaseException) -> bool:
    """Return whether a foreign key, a trigger or a policy has raised error."""
    return any(
        isinstance(each, errors.ForeignKeyViolation | errors.AssertFailure)
        or (isinstance(each, psycopg.Error) and each.diag.source_function in _ROW_CHECK_FUNCTIONS)
        for each in (error, error.__cause__)
    )


@contextmanager
def _convert_row_check_errors() -> Iterator[None]:
    try:
        yield
    except psycopg.Error as error:
        if error.diag.source_function in _ROW_CHECK_FUNCTIONS:
            raise ValueError(str(error)) from error
        raise


class PostgresSession:
    def __init__(
        self, dsn: str, part: OutputPart, table: str, require_restore_delay: Callable[[OutputPart], None]
    ) -> None:
        """Connect, and find the table with the cursors of the job and sink of part."""
        options: dict[str, Any] = {**_CONNECTION_DEFAULTS, **psycopg.conninfo.conninfo_to_dict(dsn)}
        options["client_encoding"] = "UTF8"
        self._table = Identifier(*table.split("."))
        self._require_restore_delay = require_restore_delay
        self._exclusive_until_s = 0.0  # monotonic
        self._exclusive_duration_s = 0.0  # after the next lock timeout
        self._has_notice = False  # in the latest transaction of _insert_part
        self._connection = psycopg.connect(autocommit=True, prepare_threshold=None, **options)
        try:
            self._locate_cursors(part)
        except Exception:
            self.close()
            raise
        self._transactions = TransactionHistory(
            self._connection,
            self._table,
            self._cursor_table,
            lambda query: self._fetch_rows(_APPLY_SETTINGS.encode() + query),
        )

    def close(self) -> None:
        self._connection.close()

    def list_cursors(self, part: OutputPart) -> dict[str, int]:
        return dict(self._fetch_rows(self._format_query(_SELECT_CURSORS, part)))

    def rewind_cursors(
        self, part: OutputPart, last_epochs: Mapping[str, int], table: str, conflict_columns: list[str]
    ) -> None:
        builder = InsertBuilder(self._connection, table, conflict_columns)
        for term_id, epoch in last_epochs.items():
            rewind = self._format_query(_REWIND_CURSORS, part, term_id=term_id, epoch=epoch)
            commit_ids = (_format_commit_id(part, term_id, each) for each in (epoch + 1, sys.maxsize))
            deletion = builder.build_deletion(*commit_ids)
            if not conflict_columns:
                statements, is_complete = self._transactions.build_deletion(part, term_id, epoch)
                if not (is_complete or builder.has_row_identity()) and self._has_unmarked_output(part, term_id, epoch):
                    reason = "the table has neither upsert_on nor a column streamscale_commit that identifies its rows"
                    require_repetition_consent(part.job_name, part.sink, last_epochs, reason)
                deletion += b";" + statements
            with self._report_notices(part):
                self._connection.execute(rewind + deletion)

    def _has_unmarked_output(self, part: OutputPart, term_id: str, last_epoch: int) -> bool:
        """Another worker may have rewound the sink meanwhile."""
        return self._may_have_rows(part) and self.list_cursors(part).get(term_id, 0) > last_epoch

    def list_receipts(self, part: OutputPart, database_id: str) -> list[tuple[str, int, int]]:
        return self._fetch_rows(self._format_query(SELECT_RECEIPTS, part, database_id=database_id))

    def record_receipt(self, part: OutputPart, database_id: str) -> None:
        values = {"term_id": part.term_id, "part_index": part.part_index, "epoch": part.epoch}
        self._connection.execute(self._format_query(RECORD_RECEIPT, part, **values, database_id=database_id))

    def has_complete_part(self, part: OutputPart) -> bool:
        """Return whether all tables of a custom sink have part, even those that have been renamed since."""
        values = {"term_id": part.term_id, "epoch": part.epoch}
        has_cursor = self._compose_sql(_HAS_PARTS, part, **values, key_groups=[_get_part_cursor(part.part_index)])
        key_groups = _list_key_groups(part)
        has_rows = self._compose_sql(_IS_PUBLISHED_IN_ANY_TABLE, part, **values, key_groups=key_groups)
        return bool(self._select_row("SELECT {} AND {}", part, has_cursor, has_rows)[0])

    def has_legacy_calls(self, part: OutputPart) -> bool:
        return get_bound_epoch(self._select_row("SELECT {}", part, self._compose_bound_sql(part))[0]) == part.epoch

    def publish_part(self, part: OutputPart, table: str, conflict_columns: list[str], max_row_count: int) -> None:
        values = self._build_cursor_values(part)
        # Another table of a custom sink may have advanced the part's row.
        values["key_groups"] = [each for each in values["key_groups"] if each >= 0] or values["key_groups"]
        published_check = self._compose_sql(_IS_PUBLISHED, part, **values)
        is_published, is_intact = self._select_row(
            "SELECT {}, {}", part, published_check, self._build_intact_check(part)
        )
        if is_published and not _completes_part(part):
            return
        if is_published and not part.custom_publication and (remainder := self._find_remainder(part)):
            try:
                self.publish_part(remainder, table, conflict_columns, max_row_count)
            except RejectedRecordsError as error:
                offset = len(part.batch) - len(remainder.batch)
                raise type(error)({offset + index: reason for index, reason in error.reasons.items()}) from None
        elif is_published:
            # The table may no longer have the part's columns. An earlier release wrote no row for its index.
            values["key_groups"] = [_get_part_cursor(part.part_index)]
            self._commit_message(self._build_advance(part, values, published_check))
        elif is_intact:
            with self._report_notices(part):
                builder = InsertBuilder(self._connection, table, conflict_columns, max_row_count)
                if conflict_columns:
                    self._upsert_part(part, builder, conflict_columns)
                else:
                    self._insert_part(part, builder)
        else:
            raise self._build_loss_error(part, is_idempotent=bool(conflict_columns))

    def verify_previous_output(self, part: OutputPart, is_idempotent: bool = False) -> None:
        intact_check = self._build_intact_check(part)
        if not self._select_row("SELECT {}", part, intact_check)[0]:
            error = self._build_loss_error(part, is_idempotent)
            # A restore may have added the cursors since the check.
            if not self._select_row("SELECT {}", part, intact_check)[0]:
                raise error

    def _find_remainder(self, part: OutputPart) -> OutputPart | None:
        """Return the records that remain of a part whose custom sink was interrupted and then replaced."""
        values = {"term_id": part.term_id, "epoch": part.epoch, "key_groups": [_get_part_cursor(part.part_index)]}
        has_cursor, bound = self._compose_sql(_HAS_PARTS, part, **values), self._compose_bound_sql(part)
        is_complete, encoded_bound = self._select_row("SELECT {}, {}", part, has_cursor, bound)
        return None if is_complete else select_remainder(part, encoded_bound)

    def _compose_bound_sql(self, part: OutputPart) -> Composable:
        values = {"part_index": part.part_index, "term_id": part.term_id, "name": self._table.as_string()}
        return self._compose_sql(SELECT_BOUND, part, **values)

    @contextmanager
    def _report_notices(self, part: OutputPart) -> Iterator[None]:
        def handle_notice(_: object) -> None:
            self._has_notice = True
            part.report_progress()

        self._connection.add_notice_handler(handle_notice)
        try:
            yield
        finally:
            self._connection.remove_notice_handler(handle_notice)

    def _build_loss_error(self, part: OutputPart, is_idempotent: bool) -> SinkBehindError:
        cursors, incident_id = self.list_cursors(part), secrets.token_hex(8)
        if not cursors:
            self._require_restore_delay(part)
        # A server loses a suffix of its transactions, so it has all epochs before its latest one.
        first_epoch = max(cursors.values(), default=0) or (part.previous.first_epoch if part.previous else 0)
        if cursors or is_idempotent:
            return SinkBehindError(first_epoch, incident_id)
        return (CursorsLostError if self._may_have_rows(part) else EmptyTableError)(first_epoch, incident_id)

    def _may_have_rows(self, part: OutputPart) -> bool:
        query = self._format_query(_MAY_HAVE_ROWS, part, table=self._table, name=self._table.as_string())
        try:
            return bool(self._fetch_rows(query)[0][0])
        except errors.InsufficientPrivilege:
            return True

    def _build_intact_check(self, part: OutputPart) -> Composable:
        """Every write includes it, because a pooler can change the server without closing the connection."""
        if (previous := part.previous) is None:
            return SQL("true")
        if not previous.epoch:
            return SQL("true") if previous.is_same_destination else self._compose_sql(_IS_LEGACY_SERVER_UNCHANGED, part)
        if rows := sorted(set(map(_get_part_cursor, previous.part_indexes))):
            check = self._compose_sql(_HAS_PARTS, part, term_id=previous.term_id, epoch=previous.epoch, key_groups=rows)
        else:
            check = self._compose_sql(_HAS_EPOCH_BETWEEN, part, previous.epoch, sys.maxsize)
        if previous.is_same_destination:
            return check
        # A database at another address is a copy of the previous destination only if it has some of that one's output.
        is_copy = self._compose_sql(_HAS_EPOCH_BETWEEN, part, max(1, previous.first_epoch), part.epoch - 1)
        return SQL("({} OR NOT {})").format(check, is_copy)

    def _build_cursor_values(self, part: OutputPart) -> dict[str, Any]:
        sink_cursor_id, table_cursor_id = (
            self._compose_sql(
                text, part, term_id=part.term_id, name=self._table.as_string(), call_index=part.call_index
            )
            for text in (_SINK_CURSOR_ID, _TABLE_CURSOR_ID)
        )
        part_cursors = [_get_part_cursor(part.part_index)] if _completes_part(part) else []
        return {
            "term_id": part.term_id,
            "epoch": part.epoch,
            # Sorted, so that concurrent publishers lock the rows in the same order.
            "key_groups": [*part_cursors, *_list_key_groups(part)],
            "sink_cursor_id": sink_cursor_id,
            "cursor_id": table_cursor_id if part.custom_publication else sink_cursor_id,
            "other_cursor_id": sink_cursor_id if part.custom_publication else table_cursor_id,
        }

    def _build_advance(self, part: OutputPart, cursor_values: dict[str, Any], condition: Composable) -> bytes:
        return self._format_query(
            _ADVANCE_CURSORS, part, **cursor_values, setting=KEY_GROUPS_SETTING, is_intact=condition
        )

    def _commit_message(self, message: bytes) -> None:
        """message starts with a result of _build_advance."""
        self._has_notice = False
        # One message is one transaction: the server never holds a cursor's lock while it waits for a paused worker.
        if not self._fetch_rows(message)[0][0]:
            raise ConnectionError("the server has changed, or has lost published output")

    def _upsert_part(self, part: OutputPart, builder: InsertBuilder, conflict_columns: list[str]) -> None:
        if time.monotonic() >= self._exclusive_until_s:
            try:
                if builder.may_catch_errors():  # A trigger would take a lock timeout for its own failure.
                    row_locks = build_row_locks(self._table, conflict_columns, part.batch.to_records())
                    self._insert_with_lock(part, builder, "{row_locks}" + _LOCK_SHARED, row_locks=row_locks)
                else:
                    self._insert_with_lock(part, builder, _LOCK_SHARED + _SET_CONFLICT_TIMEOUT)
                self._exclusive_duration_s = 0.0
                return
            except errors.DeadlockDetected:
                self._exclusive_until_s = time.monotonic() + _EXCLUSIVE_DURATION_S
            except errors.LockNotAvailable:
                # The lock may have been another client's, so only consecutive waits affect later parts.
                self._exclusive_until_s = time.monotonic() + self._exclusive_duration_s
                self._exclusive_duration_s = min(2 * self._exclusive_duration_s + 1, _EXCLUSIVE_DURATION_S)
        if builder.may_catch_errors():
            self._insert_with_lock(part, builder, _LOCK_EXCLUSIVE)
            return
        with suppress(errors.LockNotAvailable):
            self._insert_with_lock(part, builder, _LOCK_EXCLUSIVE + _SET_CONFLICT_TIMEOUT)
            return
        # Another client holds the lock. A wait for it under _LOCK_EXCLUSIVE would block all other rows too.
        with suppress(errors.DeadlockDetected):
            self._insert_with_lock(part, builder, _LOCK_FOR_WAIT)
            return
        self._insert_with_lock(part, builder, _LOCK_FOR_WAIT)

    def _insert_with_lock(
        self, part: OutputPart, builder: InsertBuilder, lock_query: str, **values: Composable
    ) -> None:
        query = SQL("SET LOCAL lock_timeout = {};" + lock_query).format(
            _ADVISORY_LOCK_TIMEOUT, self._table.as_string(), job=f"{part.cluster_id}/{part.job_name}", **values
        )
        while True:
            try:
                return self._insert_part(part, builder, query.as_bytes(self._connection) + SEND_NOTICE)
            except errors.LockNotAvailable:
                if self._has_notice:
                    raise  # The transaction had the advisory lock, and waited for another one.
                part.report_progress()

    def _insert_part(self, part: OutputPart, builder: InsertBuilder, lock_statements: bytes = b"") -> None:
        connection, records, key_groups = self._connection, part.batch.to_records(), part.key_groups.tolist()
        commit_id = _format_commit_id(part, part.term_id, part.epoch)
        advance_cursors = self._build_advance(part, self._build_cursor_values(part), self._build_intact_check(part))
        advance_cursors += lock_statements
        record_transaction = b"" if builder.has_row_identity() else self._transactions.build_record(part)
        accepted_statements = []
        error_type: type[RejectedRecordsError] = InvalidValuesError

        def try_rows(rows: slice) -> None:
            nonlocal error_type
            try:
                with _convert_row_check_errors(), connection.transaction():
                    statements = builder.build_statements(records[rows], key_groups[rows], commit_id)
                    connection.execute(statements)
            except _RECORD_ERRORS as error:
                if _may_depend_on_other_tables(error):
                    error_type = RejectedRecordsError
                raise
            accepted_statements.append(statements)

        try:
            with _convert_row_check_errors():
                inserts = builder.build_statements(records, key_groups, commit_id)
                self._commit_message(advance_cursors + inserts + record_transaction)
        except _RECORD_ERRORS:
            self._has_notice = False
            with connection.transaction(force_rollback=True):
                connection.execute(advance_cursors + b"SET CONSTRAINTS ALL IMMEDIATE")
                reasons = find_rejections(part, try_rows, _RECORD_ERRORS)
            if reasons:
                raise error_type(reasons) from None
            # One statement merges upserts, which can violate a constraint that the records' own order does not.
            self._commit_message(advance_cursors + b"".join(accepted_statements) + record_transaction)

    def _locate_cursors(self, part: OutputPart) -> None:
        """Search every schema, because search_path may have changed since the cursors were written."""
        if not (schemas := self._connection.execute(_LIST_CURSOR_SCHEMAS).fetchall()):
            # Raise if the sink's table is absent too: a dump that is about to be restored creates both.
            try:
                self._connection.execute(SQL("SELECT {}::regclass").format(self._table.as_string()))
            except (errors.UndefinedTable, errors.InvalidSchemaName) as error:
                if part.previous and part.previous.is_same_destination:
                    raise RestorePendingError(str(error)) from error
                raise
            self._require_restore_delay(part)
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
            cluster_id=part.cluster_id,
            job=part.job_name,
            sink=part.sink,
        )
