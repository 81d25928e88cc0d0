# A failover moved rows to a sink's new table

- **Found by:** an independent check, r3a 3.
- **Symptom:** A deployment changed `table`, and the database later lost rows from before it. They were published to the new table, and stayed missing in the old one.
- **Cause:** A built-in sink's cursors name no table, so the new table counts as a renamed one and starts no period.
- **Fix:** Open, not attempted. Cursors need a table identity that survives a rename and a dump. A period alone does not suffice: the shared cursors link it to the old table's.
- **Test:** `test_new_table_gets_no_lost_rows_of_the_previous_table`, an expected failure.
