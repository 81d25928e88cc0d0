# `repair` was refused after `cancel` or `delete`

- **Found by:** an independent check, s2-operations 6.
- **Symptom:** With a damaged log entry, the job stayed `cancelling` or `deleting` without a reason, and `repair` refused it.
- **Cause:** `repair` looks for its hint in the reason, which these states omitted.
- **Fix:** They show the reason of a stall that the job's coordinator currently reports.
- **Test:** `test_stopping_job_shows_the_current_cause_of_its_stall`.
- **Cost:** None.
