# A start that did not fit was requested every 2 s

- **Found by:** a review, which ran the fix of `state-fit-at-a-start.md` on real processes.
- **Symptom:** With four keys of 25 MB and three disks of 45 MB, refusals filled the job's history.
- **Cause:** On a full cluster, the scheduler fell back to a placement by shares, which the coordinator refused.
- **Fix:** That placement must hold the large key groups too.
- **Test:** `test_start_is_not_requested_while_the_disks_cannot_hold_the_large_key_groups`.
- **Cost:** None.
