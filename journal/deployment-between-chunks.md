# The built-in sink skipped the rest of a partly written part

- **Found by:** an independent check, r3a 7.
- **Symptom:** A deployment replaced a sink that wrote in chunks by `PostgresSink`. A part whose first chunk was in the table lost its other chunks.
- **Cause:** `publish_part` accepts the table cursor of the first call for the whole part.
- **Fix:** Open, not attempted. The database does not store which records a call had. A missing cursor of the part proves nothing, because a custom sink without receipts writes none.
- **Test:** `test_builtin_sink_completes_a_partly_written_part`, an expected failure.
