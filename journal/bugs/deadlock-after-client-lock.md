# Workers deadlocked after another client's lock

- **Found by:** an independent check, r2b 1. A regression of `locked-row-blocks-table.md`.
- **Symptom:** With shared rows, and a client that locked one each second, four workers had up to 20 deadlocks in 40 s, and lagged 12 s.
- **Cause:** All waited for that row without an advisory lock, and then continued together.
- **Fix:** They wait under a second advisory lock, which other writes do not take.
- **Test:** `test_workers_that_wait_for_a_locked_row_do_not_deadlock`.
- **Cost:** A job that meets a short lock also waits for another job that has met a long one in the same table.
