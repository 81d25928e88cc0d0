# A sink that always retries with new values stalls

- **Found by:** an independent check, r2j 6.
- **Symptom:** Files and a table stayed at 3 of 100 records, and the job was `stalled`.
- **Cause:** `CallHistory.record_call` raises `ValueError` in each of the engine's retries, since 9b5abb0 for tables and 4a5faab for files. Release 0.4 passes.
- **Fix:** Open, unless the first call has raised. Treating every equal selection as a retry lost rows silently; see `equal-selections-with-other-rows.md`.
  No rule serves both: one sink writes a record and repeats the call with a new load time, and another writes it and then a second row that differs in one column.
  Their calls are equal in every attempt, but the first needs one row and the second two. The stall loses nothing.
- **Test:** `test_retry_with_other_values_in_every_attempt_completes_the_part`, an expected failure.
