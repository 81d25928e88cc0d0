# A sink that always retries with new values stalls

- **Found by:** an independent check, r2j 6.
- **Symptom:** Files and a table stayed at 3 of 100 records, and the job was `stalled`.
- **Cause:** `CallHistory.record_call` raises `ValueError` in each of the engine's retries, since 9b5abb0 for tables and 4a5faab for files. Release 0.4 passes.
- **Fix:** The same selection from `part.batch` is a retry, whatever its values. A built batch is still refused, because it can be the next chunk.
- **Test:** `test_retry_with_other_values_in_every_attempt_completes_the_part`.
- **Cost:** As in 0.4, such a call is skipped even if it was meant as new records.
