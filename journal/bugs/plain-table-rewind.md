# A rewind repeated the rows of a plain table

- **Found by:** a review (K12), and an independent check, connectors.
- **Cause:** Nothing identified the rows of the lost commits.
- **Fix:** Each transaction adds a row with its ID to the cursor table. A row's `xmin` names the transaction that last wrote it, so the rewind
  deletes by that. Matching by content would take another writer's equal rows. A table of its own would break logical replication of all tables.

| A foreign row could have that `xmin` if | Guard |
| --- | --- |
| A trigger or rule wrote it | Nothing is recorded for such a table |
| IDs have wrapped around; frozen rows keep their `xmin` | Nothing is deleted after 2³² transactions |
| A dump was loaded into another server | The recording row must have that `xmin` itself, no other recording row may share it, and the table may not have more such rows than were written |

- **Test:** `tests/engine/connectors/test_postgres_transactions.py`. The wraparound guard has none.
- **Cost:** One more row per part, up to 200,000 per sink. A rewind scans the table in each worker. Where a guard applies, rows are still repeated.
- **Why the rest stays:** Without `xmin`, only content is left. Take a table from a dump with one row that equals a lost commit's. If that commit wrote it, the rewind must delete it.
  If a consumer deleted that row and another writer inserted an equal one, it must stay. Table, cursors and store are equal in both histories.
