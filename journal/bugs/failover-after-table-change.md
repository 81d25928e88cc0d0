# A failover moved rows to a sink's new table

- **Found by:** an independent check, r3a 3.
- **Symptom:** A deployment changed `table`, and the database later lost rows from before it. They were published to the new table, and stayed missing in the old one.
- **Cause:** A built-in sink's cursors name no table, so the new table counts as a renamed one and starts no period.
- **Fix:** Open. An attempt found the old table by hashing the database's table names, and started an unlinked period if it still existed. The rows moved all the same,
  because the cursors then looked like a restore of the previous destination's dump. Without that rule they were in neither table, and
  `test_dump_of_the_previous_database_is_completed_in_the_new_one` lost a row. Only the previous version's sink, with its `upsert_on`, can write them to their own table.
- **Test:** `test_new_table_gets_no_lost_rows_of_the_previous_table`, an expected failure.
