# Shared rows of a table with triggers deadlocked

- **Found by:** a review. A regression of `upsert-order.md`.
- **Symptom:** Workers that upserted the same rows lost a second each minute. In between, one locked row blocked all upserts into the table.
- **Cause:** A trigger can catch a lock timeout, so only a deadlock showed that rows were shared. The worker then took the table's exclusive lock for a minute.
- **Fix:** A transaction first takes advisory locks for its 32 rows with the lowest hashes, in their order. One common lock orders two transactions.
  That is certain for parts of up to 32 rows, and has a probability of 97% for larger ones that share a tenth of their rows.
- **Test:** `test_shared_rows_of_a_table_with_triggers_do_not_deadlock`, and the next two.
- **Cost:** A hash per record, and up to 32 entries per connection in the server's lock table, only for tables with such triggers.
- **Open:** Large parts that share few rows still reach the deadlock. A lock for each row would overflow the lock table, and one for each hash range would serialize disjoint rows.
