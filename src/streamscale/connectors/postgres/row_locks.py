"""Advisory locks that order upserts of the same rows before they start. See journal/bugs/trigger-table-deadlocks.md."""

import heapq
from collections.abc import Sequence
from typing import Any

import xxhash
from psycopg.sql import SQL, Composable, Identifier

# Half of the server's default max_locks_per_transaction.
_MAX_LOCK_COUNT = 32
_LOCK_ROWS = "SELECT pg_advisory_xact_lock(hash # {}::regclass::oid::bigint) FROM unnest({}::bigint[]) AS hash;"


def build_row_locks(table: Identifier, conflict_columns: Sequence[str], records: Sequence[Any]) -> Composable:
    """Return a statement that locks the rows with the lowest hashes. One common lock orders two transactions."""
    rows = ([record.get(name) for name in sorted(conflict_columns)] for record in records if isinstance(record, dict))
    hashes = {
        xxhash.xxh3_64_intdigest(ascii(row).encode()) >> 1 for row in rows if all(value is not None for value in row)
    }
    return SQL(_LOCK_ROWS).format(table.as_string(), heapq.nsmallest(_MAX_LOCK_COUNT, hashes))
