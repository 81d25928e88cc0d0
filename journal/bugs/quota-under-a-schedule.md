# A lowered quota freed no node while a schedule applied

- **Found by:** an independent check, t4c 3; a regression of [the shared last slot](last-slot-of-a-limit.md).
- **Symptom:** With a quota of 1 and a load of 0.2 slots, a job kept 4 subtasks on 2 nodes. 0.4 shrinks it to one.
- **Cause:** An existing subtask stayed while the steady size included it, and that size includes a schedule.
- **Fix:** It stays only if the current load would also keep the others more than half busy.
- **Test:** `test_lowered_quota_takes_away_the_subtasks_of_a_schedule` in `tests/autoscaler/test_controls.py`.
- **Cost:** None was seen.
