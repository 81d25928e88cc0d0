# A key from a method of a window's state kept its state

- **Found by:** an independent check, s2-operations (`test_missed_key_changes.py`, `key_pairs.py`).
- **Symptom:** An edit to a method of the state's class changed the result's key, and `submit` accepted it.
- **Cause:** The engine creates that state, so neither `add` nor `result` names its class.
- **Fix:** The class is part of the description of a key that comes from the state.
- **Test:** New cases of `tests.submission.test_key_edits.py`
- **Cost:** Any edit to that class then needs `--keep-state`.
