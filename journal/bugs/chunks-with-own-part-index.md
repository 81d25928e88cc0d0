# Chunks with their own part index lose rows

- **Found by:** an independent check, r2j 2.
- **Symptom:** The table had 13 of 100 rows without a fault, and the job was `running`.
- **Cause:** Since 6947859, `PostgresSink.publish` numbers calls for each part identity, but key group cursors do not include `part_index`. Its parent passes;
  release 0.4 fails too.
- **Fix:** A table's calls are numbered together, and advance the cursor of the engine's part index only.
- **Test:** `test_chunks_with_distinct_part_indexes_are_written`.
- **Cost:** None.
