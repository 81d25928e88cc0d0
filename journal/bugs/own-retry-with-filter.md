# A sink's own retry with a filter repeats records

- **Found by:** an independent check, r2j 3.
- **Symptom:** Files and a table had 103 records for 100, although the retry had the same keys and values.
- **Cause:** `CallHistory.record_call` takes other `input_indexes` for new records, even `None` against all indexes. For files it is a regression of 4a5faab;
  tables failed before 9b5abb0 too, by reading since 606b9cd. Release 0.4 passes.
- **Fix:** Each record is identified by its index in the part; see `record-identity.md`.
- **Test:** `test_retry_that_selects_every_record_repeats_none`.
- **Cost:** A filtered retry of a built batch takes one retry by the engine.
