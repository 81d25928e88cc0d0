"""Builds the INSERT statements of a PostgreSQL sink. They have the effect of one statement for each record."""

from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import Any, NamedTuple

import psycopg
from psycopg.sql import SQL, Composable, Identifier, Literal

from streamscale.connectors.postgres.values import encode_records

# A transaction-local setting: the key groups whose cursors the transaction advanced, as an array.
KEY_GROUPS_SETTING = "streamscale.key_groups"
# If the table has this column, it gets each row's commit, so that a rewind can delete exactly the abandoned rows.
COMMIT_COLUMN = "streamscale_commit"
# Multiplies max_row_count for upserts that are merged. Each update of a row visits its transaction's earlier versions.
_MERGED_RECORD_FACTOR = 100

# Parsing text as `timestamp` would ignore its offset, so it is parsed as `timestamptz` and converted on assignment.
_SELECT_COLUMNS = """
SELECT attname,
    CASE coalesce(nullif(typbasetype, 0), atttypid)
        WHEN 'timestamp'::regtype THEN format_type('timestamptz'::regtype, greatest(atttypmod, typtypmod))
        WHEN 'timestamp[]'::regtype THEN format_type('timestamptz[]'::regtype, greatest(atttypmod, typtypmod))
        ELSE format_type(atttypid, atttypmod)
    END || coalesce((
        SELECT format(' COLLATE %s.%I', collnamespace::regnamespace, collname) FROM pg_collation
        WHERE pg_collation.oid = attcollation AND attcollation <> typcollation
            AND has_schema_privilege(collnamespace, 'USAGE')
    ), ''),
    atthasdef OR attidentity <> '' OR typtype = 'd' OR relkind NOT IN ('r', 'p')
        OR NOT has_column_privilege(attrelid, attnum, 'INSERT'),
    (attnotnull AND (NOT atthasdef OR attgenerated <> '') AND attidentity = '') OR typtype = 'd'
        OR attnum IN (SELECT unnest(conkey) FROM pg_constraint WHERE conrelid = attrelid AND contype = 'c'),
    coalesce(
        (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum)),
        typdefault, 'NULL::' || format_type(coalesce(nullif(typbasetype, 0), atttypid), NULL)
    )
FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid JOIN pg_class ON pg_class.oid = attrelid
WHERE attrelid = {}::regclass AND attnum > 0 AND NOT attisdropped
"""
# Matches the source of a trigger function that only assigns the current time, or the symbol of the extension's one.
_TIMESTAMP_FUNCTION_PATTERN = r"""(?ix) ^\s* (moddatetime | begin \s+ (
    new\.(\w+|"\w+") \s* :?= \s* ((now|(clock|statement|transaction)_timestamp)\(\) | (current_|local)timestamp)
    (\s+ at \s+ time \s+ zone \s+ '\w+')? \s*;\s*
)+ return \s+ new \s*;\s* end \s* ;?) \s*$"""
# A table and its partitions. pg_partition_tree would lock each, and so wait for the maintenance of any.
TABLE_TREE = """unnest(ARRAY(
    WITH RECURSIVE tree (relid) AS (
        SELECT {name}::regclass::oid UNION ALL SELECT unnest(ARRAY(
            SELECT inhrelid FROM pg_inherits WHERE inhparent = relid
        )) FROM tree WHERE (SELECT relkind FROM pg_class WHERE oid = relid) = 'p'
    ) TABLE tree
))"""
# For each trigger, whether it only sets timestamps; and whether the unique index has NULLS NOT DISTINCT. to_jsonb
# reads that flag without failing on servers before version 15, which lack it.
_SELECT_UPSERT_PROPERTIES = f"""
SELECT ARRAY(
    SELECT tgqual IS NULL AND prosrc ~ {{pattern}} FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
    WHERE NOT tgisinternal AND tgenabled <> 'D' AND tgrelid IN (SELECT {TABLE_TREE})
), EXISTS (
    SELECT FROM pg_index
    WHERE indrelid = {{name}}::regclass AND to_jsonb(pg_index) ->> 'indnullsnotdistinct' = 'true'
    AND {{columns}}::name[] @> ARRAY(
        SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY(indkey[:indnkeyatts - 1])
    )
)
"""
# DISTINCT ON treats nulls as equal. This expression keeps their rows apart, for an index that does not.
_NULL_DISCRIMINATOR = 'CASE WHEN num_nulls({values}) > 0 THEN part."streamscale.index" END'
# The server sends a notice at once, but the results of a message's statements only at its end.
# An empty tsquery causes one. RAISE would need the privilege to use PL/pgSQL.
SEND_NOTICE = b"SET LOCAL client_min_messages = notice; SELECT ''::tsquery;"
_SELECT_HEAD = 'WITH merged AS (SELECT {distinct} *, {position} AS "streamscale.position" FROM ROWS FROM '
_SELECT_TAIL = """
AS ({definitions})) WITH ORDINALITY AS part ("streamscale.key_group", {names}, "streamscale.index")
WHERE part."streamscale.key_group" IN (SELECT unnest(current_setting({setting})::integer[]))
ORDER BY {order}), part AS (SELECT * FROM merged WHERE {row_filter})
"""
_IS_REPEATED_ROW = '"streamscale.position" < "streamscale.index"'
_INSERT = 'INSERT INTO {table} {columns} SELECT {values} FROM part ORDER BY "streamscale.position" {conflict};'
# An INSERT checks the proposed row's constraints before it looks for a conflict, and that row lacks omitted columns.
_UPDATE = """
, {name} AS (
    UPDATE {table} AS stored SET ({columns}) = ROW({values}) FROM part WHERE {key_condition}
    RETURNING part."streamscale.index"
)"""
_UPDATE_OR_INSERT = """{updates}
INSERT INTO {table} {columns} SELECT {values} FROM part WHERE "streamscale.index" NOT IN (TABLE updated)
ORDER BY "streamscale.position" {conflict};
"""

# Each element has the conflict columns that are null in some record.
_NullPatterns = frozenset[frozenset[str]]


class _Column(NamedTuple):
    type_name: str
    has_default: bool
    is_constrained: bool
    default_expression: str


class InsertBuilder:
    """Create one for each part, because a cached column type would round values after an ALTER TABLE."""

    def __init__(
        self, connection: psycopg.Connection, table: str, conflict_columns: list[str], max_row_count: int = 1
    ) -> None:
        """max_row_count bounds the records of one statement."""
        self._max_row_count = max_row_count
        self._connection = connection
        self._table_name = table
        self._table = Identifier(*table.split("."))
        self._conflict_columns = conflict_columns
        rows = connection.execute(SQL(_SELECT_COLUMNS).format(self._table.as_string())).fetchall()
        self._columns = {name: _Column(*properties) for name, *properties in rows}
        self._constrained_columns = {name for name, column in self._columns.items() if column.is_constrained}
        # Listed for every record. For an insert, omitting a column without a default equals setting it to null.
        self._constant_columns = frozenset(conflict_columns or self._columns).difference(
            name for name, column in self._columns.items() if column.has_default
        )
        self._has_trigger = self._needs_every_record = self._are_nulls_equal = False
        if conflict_columns:
            query = SQL(_SELECT_UPSERT_PROPERTIES).format(
                name=self._table.as_string(), columns=conflict_columns, pattern=_TIMESTAMP_FUNCTION_PATTERN
            )
            timestamp_flags, self._are_nulls_equal = connection.execute(query).fetchall()[0]
            self._has_trigger, self._needs_every_record = bool(timestamp_flags), not all(timestamp_flags)
        self._verify_columns(self._constant_columns)
        self._templates: dict[tuple[frozenset[str], _NullPatterns], list[tuple[bytes, bytes]]] = {}

    def build_statements(self, records: Sequence[Any], key_groups: Sequence[int], commit_id: str) -> bytes:
        """Return a statement for each run of records with the same columns. Raise ValueError for an invalid record."""
        if not all(isinstance(record, dict) for record in records):
            raise ValueError(f"a record for table {self._table_name} is not a dictionary")
        if COMMIT_COLUMN in self._columns:
            records = [{**record, COMMIT_COLUMN: commit_id} for record in records]
        statements, start, reported_count = [], 0, 0
        for columns, run in self._split_runs(records):
            if start - reported_count >= self._max_row_count:
                statements.append(SEND_NOTICE)
                reported_count = start
            shape = columns, self._find_null_patterns(columns, run)
            if shape not in self._templates:
                self._templates[shape] = [self._build_template(*shape)]
                if self._has_trigger and self._can_merge_upserts(columns):
                    # A new row with several records must also fire the timestamp triggers for an update.
                    self._templates[shape].append(self._build_template(*shape, _IS_REPEATED_ROW))
            numbers = ",".join(map(str, key_groups[start : start + len(run)])).encode()
            content = Literal(encode_records(run).decode()).as_bytes(self._connection)
            for head, tail in self._templates[shape]:
                statements += [head, b"(unnest('{%b}'::integer[]), json_to_recordset(%b)" % (numbers, content), tail]
            start += len(run)
        return b"".join(statements)

    def may_catch_errors(self) -> bool:
        """Return whether an upsert runs a trigger that could have an exception handler."""
        return self._needs_every_record

    def has_row_identity(self) -> bool:
        """Return whether a rewind can overwrite or delete rows by their columns."""
        return bool(self._conflict_columns) or COMMIT_COLUMN in self._columns

    def build_deletion(self, first_commit_id: str, last_commit_id: str) -> bytes:
        """Return a statement that deletes the rows of these commits, unless rows are upserted or name no commit."""
        if self._conflict_columns or COMMIT_COLUMN not in self._columns:
            return b""
        statement = SQL('DELETE FROM {} WHERE {} COLLATE "C" BETWEEN {} AND {}')
        return statement.format(self._table, Identifier(COMMIT_COLUMN), first_commit_id, last_commit_id).as_bytes(
            self._connection
        )

    def _split_runs(self, records: Sequence[Any]) -> Iterator[tuple[frozenset[str], list[Any]]]:
        """Yield the columns and the records of each statement."""
        for columns, run in self._split_records(records):
            count = self._max_row_count * (_MERGED_RECORD_FACTOR if self._can_merge_upserts(columns) else 1)
            yield from ((columns, run[start : start + count]) for start in range(0, len(run), count))

    def _split_records(self, records: Sequence[Any]) -> Iterator[tuple[frozenset[str], list[Any]]]:
        """Yield the columns and the records of each run that one statement could write."""
        for columns, group in groupby(records, self._constant_columns.union):
            if not self._conflict_columns or self._can_merge_upserts(columns):
                yield columns, list(group)
                continue
            run: dict[str, Any] = {}  # by the values of the conflict columns
            for record in group:
                row_id = repr([record.get(name) for name in self._conflict_columns])
                # _UPDATE_OR_INSERT runs all of its updates before its inserts.
                if row_id in run or (run and self._is_partial_upsert(columns)):
                    yield columns, list(run.values())
                    run = {}
                run[row_id] = record
            yield columns, list(run.values())

    def _can_merge_upserts(self, columns: frozenset[str]) -> bool:
        """Return whether one write of a row's last record has the effect of writing each of its records."""
        has_conflict_columns = bool(self._conflict_columns) and columns.issuperset(self._conflict_columns)
        return has_conflict_columns and not self._needs_every_record

    def _is_partial_upsert(self, columns: frozenset[str]) -> bool:
        return bool(self._conflict_columns and columns) and not self._constrained_columns <= columns

    def _find_null_patterns(self, columns: frozenset[str], run: list[Any]) -> _NullPatterns:
        if not (self._are_nulls_equal and self._is_partial_upsert(columns)):
            return frozenset([frozenset()])
        names = columns.intersection(self._conflict_columns)
        patterns = {frozenset(name for name in names if record.get(name) is None) for record in run}
        for name in set(self._conflict_columns) - columns:  # Its default may be null.
            patterns |= {pattern | {name} for pattern in patterns}
        return frozenset(patterns)

    def _build_updates(self, columns: frozenset[str], null_patterns: _NullPatterns) -> Composable:
        """Each pattern has its own UPDATE, because a condition with OR is no index lookup."""
        names = [Identifier(f"streamscale.updated_{index}") for index in range(len(null_patterns))]
        updates = SQL("").join(
            SQL(_UPDATE).format(
                name=name,
                table=self._table,
                columns=_join_names(sorted(columns)),
                values=_join_names(sorted(columns), "part"),
                key_condition=SQL(" AND ").join(
                    self._build_key_condition(column, columns, column in pattern) for column in self._conflict_columns
                ),
            )
            for name, pattern in zip(names, null_patterns, strict=True)
        )
        return updates + SQL(", updated AS (TABLE {})").format(SQL(" UNION ALL TABLE ").join(names))

    def _build_key_condition(self, name: str, columns: frozenset[str], is_null: bool) -> Composable:
        """Compare the conflict column name of a stored row with the value that an insert of columns would give it."""
        value: Composable = Identifier("part", name)
        if name not in columns:
            default = SQL(self._columns[name].default_expression)
            value = SQL("(SELECT {} FROM (SELECT part.*) AS proposed)").format(default)
        # IS NULL is also true for a composite value whose fields are null.
        condition = "{0} IS NOT DISTINCT FROM NULL AND {1} IS NOT DISTINCT FROM NULL" if is_null else "{0} = {1}"
        return SQL(condition).format(Identifier("stored", name), value)

    def _verify_columns(self, columns: frozenset[str]) -> None:
        if unknown_columns := columns - self._columns.keys():
            raise ValueError(
                f"table {self._table_name} has no column {min(unknown_columns, key=str)!r}; "
                f"names are case-sensitive and have at most 63 bytes: {', '.join(self._columns)}"
            )

    def _build_template(
        self, column_set: frozenset[str], null_patterns: _NullPatterns, row_filter: str = "true"
    ) -> tuple[bytes, bytes]:
        """Return the text before and after the records."""
        self._verify_columns(column_set)
        columns = sorted(column_set)
        distinct: Composable = SQL("")
        order: Composable = SQL('part."streamscale.index"')
        conflict: Composable = SQL("")
        position = order
        if self._can_merge_upserts(column_set):
            # A statement may update a row only once. It writes the row's last record at the position of its first.
            unique_values = _join_names(self._conflict_columns, "part")
            if not self._are_nulls_equal:
                unique_values = SQL("{values}, " + _NULL_DISCRIMINATOR).format(values=unique_values)
            distinct = SQL("DISTINCT ON ({})").format(unique_values)
            position = SQL("min({}) OVER (PARTITION BY {})").format(order, unique_values)
            order = SQL("{}, {} DESC").format(unique_values, order)
        if self._conflict_columns:
            updated = columns or self._conflict_columns
            conflict = SQL("ON CONFLICT ({}) DO UPDATE SET ({}) = ROW({})").format(
                _join_names(self._conflict_columns), _join_names(updated), _join_names(updated, "excluded")
            )
        head = SQL(_SELECT_HEAD).format(distinct=distinct, position=position)
        definitions: list[Composable] = [
            Identifier(name) + SQL(f" {self._columns[name].type_name}") for name in columns
        ]
        tail = SQL(_SELECT_TAIL + (_UPDATE_OR_INSERT if self._is_partial_upsert(column_set) else _INSERT)).format(
            table=self._table,
            columns=SQL("({})").format(_join_names(columns)) if columns else SQL(""),
            values=_join_names(columns, "part"),
            updates=self._build_updates(column_set, null_patterns),
            definitions=SQL(", ").join(definitions or [SQL("unused json")]),
            names=_join_names(columns or ["unused"]),
            setting=KEY_GROUPS_SETTING,
            order=order,
            row_filter=SQL(row_filter),
            conflict=conflict,
        )
        return head.as_bytes(self._connection), tail.as_bytes(self._connection)


def _join_names(names: list[str], *qualifier: str) -> Composable:
    return SQL(", ").join(Identifier(*qualifier, name) for name in names)
