# A schedule was ignored after a quota was removed

- **Found by:** an independent check, r4c 1. [The fix for lowered quotas](quota-under-a-schedule.md) exposed it.
- **Symptom:** The job stayed at the quota's size for up to 12 minutes, below its schedule.
- **Cause:** The quota's reduction counted as a scale-down of the policy, which may not be reversed at an unchanged load.
- **Fix:** A higher quota makes the policy forget the job's last scale-downs.
- **Test:** The end of `test_lowered_quota_takes_away_the_subtasks_of_a_schedule` in `tests/autoscaler/test_controls.py`.
- **Cost:** An ordinary scale-down just before that change can be reversed sooner.
