# `--drop-state` was ignored for a key that cannot be analyzed

- **Found by:** an independent check, s2-operations (`test_ignored_drop.py`).
- **Symptom:** A replay of an unchanged job counted its input twice.
- **Cause:** Unchanged code implied `--keep-state` for such an operator, which overrode the drop.
- **Fix:** It implies that only for operators that are not dropped.
- **Test:** `test_drop_state_is_obeyed_for_unchanged_code_whose_key_cannot_be_analyzed`
- **Cost:** None.
