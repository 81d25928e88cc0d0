# A saturated operator was 32% busy

- **Found by:** an independent check, dashboard 4.
- **Symptom:** 130,000 records waited for it.
- **Cause:** Three subtasks shared each slot.
- **Fix:** The share is of the time that a subtask has.
- **Test:** `test_operator_whose_subtasks_share_workers_is_shown_as_saturated` in `tests/cluster/controller/test_reported_figures.py`.
- **Cost:** None.
