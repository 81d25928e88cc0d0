# `--drop-state` of two operators dropped only one

- **Found by:** an independent check, retest3 3.
- **Symptom:** After a submission that dropped one operator, the same file with a second `--drop-state` doubled its totals.
- **Cause:** Each path was tested for repetition separately.
- **Fix:** A submission is a repetition only if it names exactly the operators that the running version's submission reset.
- **Test:** `test_drop_state_with_other_operators_is_not_a_repetition` in `tests/cli/test_dropped_data.py`.
- **Cost:** None.
