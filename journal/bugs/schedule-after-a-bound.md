# A schedule is ignored after a bound is removed (open)

- **Found by:** an independent check, r4g 1.
- **Symptom:** After `--bounds work=1:1` and `--reset bounds`, a job stayed at 1 subtask instead of its scheduled 5. So it did if a quota was raised during its scale-down.
- **Cause:** The forced reduction counted as a scale-down that may not be reversed at an unchanged load. [The fix for quotas](schedule-after-a-quota.md) covered only completed ones.
- **Attempt:** No earlier scale-down delayed a scale-up for a schedule. An independent check, r4i 1, then saw a job whose schedule needed about its quota change size
  9 times in 205 s, since a quota's scale-down is not damped. It is undone. Forgetting scale-downs when the bounds change passed the unit tests, but did not run on a cluster.
- **Test:** `test_schedule_has_its_capacity_once_a_bound_is_removed` in `tests/known_issues/test_schedules.py` is expected to fail.
