# `--keep-state` silently overrode `--drop-state`

- **Found by:** an independent check, s2-operations (`test_ignored_drop.py`).
- **Symptom:** `submit` printed "Dropped", kept the operator's state, and replayed the input into it.
- **Cause:** An accepted key change neither reset the operator nor left its name among the requested resets.
- **Fix:** The two options are refused for one operator.
- **Test:** `test_operator_cannot_be_both_kept_and_dropped`
- **Cost:** None.
