"""Builds the INSERT statements of a PostgreSQL sink. They have the effect of one statement for each record."""

from collections.abc import Sequence
from itertools import groupby
from typing import Any

import psycopg
from psycopg.sql import SQL, Composable, Identifier, Literal

from streamscale.engine.connectors.postgres_values import encode_records

# A transaction-local setting: the key groups whose cursors the transaction advanced, as an array.
KEY_GROUPS_SETTING = "streamscale.key_groups"
# If the table has this column, it gets each row's commit, so that a rewind can delete exactly the abandoned rows.
COMMIT_COLUMN = "streamscale_commit"

# Parsing text as `timestamp` would ignore its offset, so it is parsed as `timestamptz` and converted on assignment.
_SELECT_COLUMNS = """
SELECT attname,
    CASE coalesce(nullif(typbasetype, 0), atttypid)
        WHEN 'timestamp'::regtype THEN 'timestamptz' WHEN 'timestamp[]'::regtype THEN 'timestamptz[]'
        ELSE format_type(atttypid, atttypmod)
    END,
    atthasdef OR attidentity <> '' OR typtype = 'd' OR relkind NOT IN ('r', 'p')
        OR NOT has_column_privilege(attrelid, attnum, 'INSERT'),
    (attnotnull AND (NOT atthasdef OR attgenerated <> '') AND attidentity = '') OR typtype = 'd'
        OR attnum IN (SELECT unnest(conkey) FROM pg_constraint WHERE conrelid = attrelid AND contype = 'c')
FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid JOIN pg_class ON pg_class.oid = attrelid
WHERE attrelid = {}::regclass AND attnum > 0 AND NOT attisdropped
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
) THEN part."streamscale.index" END
"""
_SELECT_HEAD = "WITH part AS (SELECT {distinct} * FROM ROWS FROM "
_SELECT_TAIL = """
AS ({definitions})) WITH ORDINALITY AS part ("streamscale.key_group", {names}, "streamscale.index")
WHERE part."streamscale.key_group" IN (SELECT unnest(current_setting({setting})::integer[]))
ORDER BY {order})
"""
_INSERT = "INSERT INTO {table} {columns} SELECT {values} FROM part {conflict};"
# An INSERT checks the proposed row's constraints before it looks for a conflict, and that row lacks omitted columns.
_UPDATE_OR_INSERT = """
, updated AS (
    UPDATE {table} AS stored SET {columns} = ROW({values}) FROM part WHERE ({stored_keys}) = ({keys})
    RETURNING part."streamscale.index"
)
INSERT INTO {table} {columns} SELECT {values} FROM part WHERE "streamscale.index" NOT IN (TABLE updated) {conflict};
"""


class InsertBuilder:
    """Create one for each part, because a cached column type would round values after an ALTER TABLE."""

    def __init__(self, connection: psycopg.Connection, table: str, conflict_columns: list[str]) -> None:
        self._connection = connection
        self._table_name = table
        self._table = Identifier(*table.split("."))
        self._conflict_columns = conflict_columns
        rows = connection.execute(SQL(_SELECT_COLUMNS).format(self._table.as_string())).fetchall()
        self._types: dict[str, str] = {name: type_name for name, type_name, *_ in rows}
        self._constrained_columns = {name for name, *_, is_constrained in rows if is_constrained}
        # Listed for every record. For an insert, omitting a column without a default equals setting it to null.
        self._constant_columns = frozenset(
            conflict_columns or (name for name, _, has_default, _ in rows if not has_default)
        )
        self._verify_columns(self._constant_columns)
        self._templates: dict[frozenset[str], tuple[bytes, bytes]] = {}

    def build_statements(self, records: Sequence[Any], key_groups: Sequence[int], commit_id: str) -> bytes:
        """Return a statement for each run of records with the same columns. Raise ValueError for an invalid record."""
        if not all(isinstance(record, dict) for record in records):
            raise ValueError(f"a record for table {self._table_name} is not a dictionary")
        if COMMIT_COLUMN in self._types:
            records = [{**record, COMMIT_COLUMN: commit_id} for record in records]
        statements, start = [], 0
        for columns, group in groupby(records, self._constant_columns.union):
            if columns not in self._templates:
                self._templates[columns] = self._build_template(columns)
            (head, tail), run = self._templates[columns], list(group)
            numbers = ",".join(map(str, key_groups[start : start + len(run)])).encode()
            content = Literal(encode_records(run).decode()).as_bytes(self._connection)
            statements += [head, b"(unnest('{%b}'::integer[]), json_to_recordset(%b)" % (numbers, content), tail]
            start += len(run)
        return b"".join(statements)

    def build_deletion(self, first_commit_id: str, last_commit_id: str) -> bytes:
        """Return a statement that deletes the rows of these commits, unless rows are upserted or name no commit."""
        if self._conflict_columns or COMMIT_COLUMN not in self._types:
            return b""
        statement = SQL('DELETE FROM {} WHERE {} COLLATE "C" BETWEEN {} AND {}')
        return statement.format(self._table, Identifier(COMMIT_COLUMN), first_commit_id, last_commit_id).as_bytes(
            self._connection
        )

    def _verify_columns(self, columns: frozenset[str]) -> None:
        if unknown_columns := columns - self._types.keys():
            raise ValueError(
                f"table {self._table_name} has no column {min(unknown_columns, key=str)!r}; "
                f"names are case-sensitive and have at most 63 bytes: {', '.join(self._types)}"
            )

    def _build_template(self, column_set: frozenset[str]) -> tuple[bytes, bytes]:
        """Return the text before and after the records."""
        self._verify_columns(column_set)
        columns = sorted(column_set)
        distinct: Composable = SQL("")
        order: Composable = SQL('part."streamscale.index"')
        conflict: Composable = SQL("")
        if self._conflict_columns:
            # A statement may update a row only once, so only the last record for each row is kept.
            unique_values = SQL("{values}, " + _NULL_DISCRIMINATOR).format(
                values=_join_names(self._conflict_columns, "part"),
                table=self._table.as_string(),
                columns=self._conflict_columns,
            )
            distinct = SQL("DISTINCT ON ({})").format(unique_values)
            order = SQL("{}, {} DESC").format(unique_values, order)
            conflict = SQL("ON CONFLICT ({}) DO UPDATE SET ({}) = ROW({})").format(
                _join_names(self._conflict_columns), _join_names(columns), _join_names(columns, "excluded")
            )
        head = SQL(_SELECT_HEAD).format(distinct=distinct)
        is_partial_upsert = self._conflict_columns and not self._constrained_columns <= column_set
        definitions: list[Composable] = [Identifier(name) + SQL(f" {self._types[name]}") for name in columns]
        tail = SQL(_SELECT_TAIL + (_UPDATE_OR_INSERT if is_partial_upsert else _INSERT)).format(
            table=self._table,
            columns=SQL("({})").format(_join_names(columns)) if columns else SQL(""),
            values=_join_names(columns, "part"),
            keys=_join_names(self._conflict_columns, "part"),
            stored_keys=_join_names(self._conflict_columns, "stored"),
            definitions=SQL(", ").join(definitions or [SQL("unused json")]),
            names=_join_names(columns or ["unused"]),
            setting=KEY_GROUPS_SETTING,
            order=order,
            conflict=conflict,
        )
        return head.as_bytes(self._connection), tail.as_bytes(self._connection)


def _join_names(names: list[str], *qualifier: str) -> Composable:
    return SQL(", ").join(Identifier(*qualifier, name) for name in names)
