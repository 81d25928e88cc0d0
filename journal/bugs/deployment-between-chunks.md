# The built-in sink skipped the rest of a partly written part

- **Found by:** an independent check, r3a 7.
- **Symptom:** A deployment replaced a sink that wrote in chunks by `PostgresSink`. A part whose first chunk was in the table lost its other chunks.
- **Cause:** `publish_part` accepted the table cursor of the first call for the whole part.
- **Fix:** Each call of a custom sink stores a bound for its records' indexes, in its transaction. Without the part's cursor, the plain sink writes the records
  from the highest bound on, which no call has written. A first version had one row for each part, whose lock serialized concurrent calls.
- **Open:** Unwritten records below the bound, which need a bitmap for each call, and batches whose rows are not the part's records.
- **Test:** `test_builtin_sink_completes_a_partly_written_part` and the next two. `test_builtin_sink_completes_a_part_that_was_written_out_of_order` is an expected failure.
- **Cost:** A row update for each call of a custom sink, and a query for each part that a plain sink gets again.
