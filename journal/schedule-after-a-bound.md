# A schedule was ignored after a bound was removed

- **Found by:** an independent check, r4g 1.
- **Symptom:** After `--bounds work=1:1` and `--reset bounds`, a job stayed at 1 subtask instead of its scheduled 5. So it did if a quota was raised during its scale-down.
- **Cause:** The forced reduction counted as a scale-down that may not be reversed at an unchanged load. [The fix for quotas](schedule-after-a-quota.md) covered only completed ones.
- **Fix:** No earlier scale-down delays a scale-up for a schedule.
- **Test:** `test_schedule_has_its_capacity_once_a_bound_is_removed` in `tests/autoscaler/test_controls.py`.
- **Cost:** A manual rescale below a schedule is reversed at once, unless the job is paused.
