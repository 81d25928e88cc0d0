# A deleted job left its code or history behind

- **Found by:** an independent check, history H7.
- **Symptom:** After a leader crash, the next job of the name showed the old history and logs. In the leader's store outage,
  `delete` succeeded and the code stayed. The code was also deleted before the log had the deletion, so a job could return without
  it.
- **Cause:** Both were deleted by one attempt, which only the leader of that moment knew to be due.
- **Fix:** The leader deletes both once the deletion is committed, and retries. A new leader looks for objects of jobs that the
  log shows as deleted. The history names its job ID, so a later job never adopts it.
- **Test:** `tests/cluster/controller/test_job_lifecycle.py`.
- **Cost:** Two listings at each election. The code is deleted a moment after `delete` returns.
