# After a deadlock, one locked row blocks other jobs

- **Found by:** an independent check, r2j 8.
- **Symptom:** A third job with a plain sink and its own row lagged 12 s and rising, against 0.5 s.
- **Cause:** Since 00933a9, two jobs can deadlock under `_LOCK_FOR_WAIT`. In `_upsert_part`, the aborted one then waits under `_LOCK_EXCLUSIVE` without a lock
  timeout. Its parent and release 0.4 pass.
- **Fix:** It waits under `_LOCK_FOR_WAIT` again, behind the transaction that survived. A second deadlock goes to the engine's retry, as before.
- **Test:** `test_deadlock_of_two_jobs_does_not_block_a_third_job`.
- **Cost:** None.
