# A takeover forgot that a job's epochs must be small

- **Found by:** a review (K20).
- **Symptom:** After three kills for lack of memory, a new coordinator allowed 120,000 records per epoch again.
- **Cause:** The bounds of a retry were only in the coordinator's memory.
- **Fix:** Commits carry them while they apply, and a new coordinator adopts them for the same version, if any worker of the job still runs. After a restart of all nodes, perhaps with more memory, they would slow the job for over an hour.
- **Test:** `test_new_coordinator_keeps_the_bounds_of_a_retry_of_the_same_version`.
- **Cost:** About 35 bytes per commit during a retry.
- **Left:** The first kills. A batch function's time is mostly in native code, which Python cannot interrupt.
