# Upserts that waited for another worker timed out

- **Found by:** a review.
- **Symptom:** On a slow table, a worker that waited for its turn failed with the statement timeout. The job reported a failing sink, and the worker shrank its statements. No row was lost.
- **Cause:** The wait for the advisory lock was one statement, but the holder's transaction can have many.
- **Fix:** The wait ends every 10 s, reports progress and starts again. A notice after the lock tells it from a wait for another client's lock, which still fails.
- **Test:** `test_upsert_waits_for_another_worker_beyond_the_statement_timeout`.
- **Cost:** A waiting worker sends its part again every 10 s, and loses its position in the lock's queue.
