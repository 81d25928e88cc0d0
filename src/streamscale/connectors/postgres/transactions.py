"""Records a sink's transactions, so that a rewind can find their rows by xmin. See journal/bugs/plain-table-rewind.md.

Each has a row in the cursor table: ("transaction:CLUSTER_ID", job, "TERM_ID/TRANSACTION_ID/SINK", record count, epoch).
"""

from collections import Counter
from collections.abc import Callable
from typing import Any

import psycopg
from psycopg import errors
from psycopg.sql import SQL, Identifier

from streamscale.api.connectors import OutputPart
from streamscale.connectors.postgres.statements import KEY_GROUPS_SETTING, SEND_NOTICE, TABLE_TREE

# It lets an index scan skip those rows, in any collation.
IS_NOT_TRANSACTION_ROW = "(cluster_id < 'transaction' OR cluster_id > 'transactioo')"
_MAX_TRANSACTION_COUNT = 200_000  # of one sink
_PRUNING_INTERVAL_COUNT = 1000  # of one session's parts
_SCAN_BLOCK_COUNT = 10_000  # of one statement
_MIN_SERVER_VERSION = 140_000  # An earlier one reads the whole table for each range of blocks.

_TABLE_TREE = f"(SELECT {TABLE_TREE} AS relid)"
# Whether an INSERT writes, and a DELETE removes, only the rows that it names. Bit 8 of tgtype stands for DELETE.
_IS_PLAIN_TABLE = f"""
NOT EXISTS (
    SELECT FROM pg_class WHERE oid = ANY(ARRAY{_TABLE_TREE}) AND (
        relkind NOT IN ('r', 'p') OR (relkind = 'r' AND relhassubclass) OR relhasrules OR row_security_active(oid)
        OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = pg_class.oid AND (NOT tgisinternal OR tgtype & 8 > 0))
    )
)"""
_RECORD_TRANSACTION = f"""
INSERT INTO {{cursors}} (cluster_id, job, sink, key_group, epoch)
SELECT {{owner}}, {{job}}, concat_ws('/', {{term_id}}, txid_current(), {{sink}}), {{record_count}}, {{epoch}}
WHERE cardinality(current_setting('{KEY_GROUPS_SETTING}')::integer[]) > 0 AND {_IS_PLAIN_TABLE}
ON CONFLICT (cluster_id, job, sink, key_group) DO UPDATE SET epoch = excluded.epoch;
"""
# xmin has 32 bits, so it identifies a transaction only until the server's IDs wrap around.
_HAS_UNIQUE_IDS = "txid_snapshot_xmax(txid_current_snapshot()) < 2 ^ 32"
_OWN_TRANSACTIONS = """
{cursors} WHERE cluster_id = {owner} AND job = {job}
AND sink = concat_ws('/', split_part(sink, '/', 1), split_part(sink, '/', 2), {sink})
"""
_PRUNE_TRANSACTIONS = f"""
DELETE FROM {{cursors}} WHERE ctid = ANY(ARRAY(
    SELECT ctid FROM {_OWN_TRANSACTIONS}
    AND epoch <= (SELECT epoch FROM {_OWN_TRANSACTIONS} ORDER BY epoch DESC OFFSET {{count}} LIMIT 1)
    FOR UPDATE SKIP LOCKED
));
"""
# Loading a dump gives all of its rows one new xmin, which can equal a recorded ID.
_SELECT_LOST_TRANSACTIONS = f"""
SELECT id, record_count FROM (
    SELECT xmin::text AS id, key_group AS record_count, sink, epoch, count(*) OVER (PARTITION BY xmin::text)
    FROM {_OWN_TRANSACTIONS}
) AS recorded
WHERE count = 1 AND sink = concat_ws('/', {{term_id}}, id, {{sink}}) AND epoch > {{epoch}} AND {_HAS_UNIQUE_IDS}
"""
# The records reach the latest cursor of the term, and none after epoch was pruned.
_COUNT_LOST_TRANSACTIONS = f"""
SELECT count(*) FILTER (WHERE split_part(sink, '/', 1) = {{term_id}} AND epoch > {{epoch}}),
    (min(epoch) <= {{epoch}} OR count(*) < {{count}} / 2)
    AND max(epoch) FILTER (WHERE split_part(sink, '/', 1) = {{term_id}}) >= (
        SELECT max(epoch) FROM {{cursors}} WHERE {IS_NOT_TRANSACTION_ROW} AND job = {{job}} AND sink = {{sink}}
        AND split_part(cluster_id, '/', 1) = {{cluster_id}} AND split_part(cluster_id, '/', 2) = {{term_id}}
    )
FROM {_OWN_TRANSACTIONS}
"""
_LOST_ROWS = f"""
{{table}} WHERE ctid >= {{start}}::tid AND ctid < {{end}}::tid
AND xmin::text IN (SELECT id FROM ({_SELECT_LOST_TRANSACTIONS}) AS lost)
"""


class TransactionHistory:
    def __init__(
        self,
        connection: psycopg.Connection,
        table: Identifier,
        cursor_table: Identifier,
        fetch_rows: Callable[[bytes], list[Any]],
    ) -> None:
        """fetch_rows runs a query with the sink's timeouts."""
        self._connection = connection
        self._table = table
        self._cursor_table = cursor_table
        self._fetch_rows = fetch_rows
        self._part_count = 0
        self._is_enabled = False

    def build_record(self, part: OutputPart) -> bytes:
        """Return the statements that end the transaction of part."""
        pruning = b""
        if self._part_count % _PRUNING_INTERVAL_COUNT == 0:
            query = f"SELECT has_table_privilege({{cursor_name}}, 'DELETE') AND {_HAS_UNIQUE_IDS}"
            rows = self._fetch_rows(self._format_query(query, part, cursor_name=self._cursor_table.as_string()))
            self._is_enabled = rows[0][0] and self._connection.info.server_version >= _MIN_SERVER_VERSION
            pruning = self._format_query(_PRUNE_TRANSACTIONS, part, count=_MAX_TRANSACTION_COUNT)
        self._part_count += 1
        values = {"term_id": part.term_id, "epoch": part.epoch, "record_count": len(part.batch)}
        return pruning + self._format_query(_RECORD_TRANSACTION, part, **values) if self._is_enabled else b""

    def build_deletion(self, part: OutputPart, term_id: str, last_epoch: int) -> tuple[bytes, bool]:
        """Return statements that delete the rows that the sink provably inserted in term_id after last_epoch.

        Also return whether those are all that it inserted.
        """
        values = {"term_id": term_id, "epoch": last_epoch}
        record_counts = dict(self._fetch_rows(self._format_query(_SELECT_LOST_TRANSACTIONS, part, **values)))
        if not record_counts or not self._can_delete_rows(part):
            return b"", False
        row_counts, selections = Counter[str](), []
        for bounds in self._list_block_ranges(part):
            selection = self._format_query(_LOST_ROWS, part, **values, **bounds)
            if rows := self._fetch_rows(b"SELECT xmin::text, count(*) FROM %b GROUP BY 1" % selection):
                row_counts.update(dict(rows))
                selections.append(selection)
            part.report_progress()
        if any(count > record_counts.get(transaction_id, 0) for transaction_id, count in row_counts.items()):
            return b"", False
        count, has_all_epochs = self._fetch_rows(
            self._format_query(_COUNT_LOST_TRANSACTIONS, part, **values, count=_MAX_TRANSACTION_COUNT)
        )[0]
        is_complete = (
            has_all_epochs and count == len(record_counts) and row_counts.total() == sum(record_counts.values())
        )
        return b"".join(b"DELETE FROM %b;%b" % (selection, SEND_NOTICE) for selection in selections), is_complete

    def _can_delete_rows(self, part: OutputPart) -> bool:
        if not self._fetch_rows(self._format_query(f"SELECT {_IS_PLAIN_TABLE}", part))[0][0]:
            return False
        try:
            # No row has this ctid. The server still checks privileges and the replica identity.
            self._fetch_rows(self._format_query("DELETE FROM {table} WHERE ctid = '(0,0)' RETURNING xmin", part))
        except (errors.InsufficientPrivilege, errors.ObjectNotInPrerequisiteState, errors.InvalidColumnReference):
            return False
        return True

    def _list_block_ranges(self, part: OutputPart) -> list[dict[str, str]]:
        """A range applies to every partition."""
        query = f"SELECT pg_relation_size(relid) / current_setting('block_size')::integer FROM {_TABLE_TREE} AS tree"
        block_counts = [count + 1 for (count,) in self._fetch_rows(self._format_query(query, part))]
        step = max(1, _SCAN_BLOCK_COUNT * max(block_counts) // sum(block_counts))
        return [{"start": f"({block},0)", "end": f"({block + step},0)"} for block in range(0, max(block_counts), step)]

    def _format_query(self, query: str, part: OutputPart, **values: Any) -> bytes:
        names = {"table": self._table, "name": self._table.as_string(), "cursors": self._cursor_table}
        identity = {"owner": f"transaction:{part.cluster_id}", "job": part.job_name, "sink": part.sink}
        return SQL(query).format(**names, **identity, cluster_id=part.cluster_id, **values).as_bytes(self._connection)
