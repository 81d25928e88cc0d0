# Undoing a rollback lost an operator's bounds

- **Found by:** an independent check, s1-operations 7.
- **Symptom:** After `rollback` and `rollback --to 2`, an operator with `--bounds 2:2` ran with one subtask.
- **Cause:** A rollback deleted the bounds and schedules of the operators that it removed.
- **Fix:** The record keeps them aside, and a rollback that restores the operator restores them.
- **Test:** `tests/cluster/controller/test_undone_rollback_settings.py`.
- **Cost:** One field in the job record.
