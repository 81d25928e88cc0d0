# One locked row blocked another job's rows

- **Found by:** an independent check, r2f 5. A regression of `deadlock-after-client-lock.md`.
- **Symptom:** After a lock of 2 s on its own row, a job lagged as long as another job waited for another row.
- **Cause:** All jobs waited under one advisory lock for each table.
- **Fix:** Each job has its own. A job's workers wait for each other at each epoch anyway.
- **Test:** `test_job_continues_after_its_lock_while_another_job_still_waits`.
- **Cost:** Two jobs that share rows can deadlock when a client releases one. The aborted transaction is repeated.
