# A locked partition blocked writes to the others

- **Found by:** an independent check, r2b 2. A regression of `plain-table-rewind.md` for inserts.
- **Symptom:** `VACUUM FULL` of an old partition stalled a sink that wrote only to the current one.
- **Cause:** Each write called `pg_partition_tree`, which locks every partition. So did upserts, in a database with triggers.
- **Fix:** Both read `pg_inherits` instead.
- **Test:** `test_locked_partition_blocks_no_write_to_another`.
- **Cost:** None known. A rewind still reads, and so waits for, every partition.
