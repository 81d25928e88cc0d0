# One locked row stopped every job that upserted into its table

- **Found by:** an independent check, s2-connectors 8. A regression of `upsert-deadlocks.md`.
- **Symptom:** While an application locked one job's row for 14 s, another job lagged as long.
- **Cause:** The first waited for the row under the table's exclusive advisory lock.
- **Fix:** A lock wait under that lock ends after 100 ms, and is repeated without it.
- **Test:** `test_wait_for_a_locked_row_does_not_block_other_rows`.
- **Cost:** One more aborted transaction. In the minute after a deadlock, a table with triggers still waits under the lock.
