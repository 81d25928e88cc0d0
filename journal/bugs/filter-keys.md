# A filter that sets a key's field kept the state

- **Found by:** an independent check, s2-operations (`test_missed_key_changes.py`, `key_pairs.py`).
- **Symptom:** An edit to such an assignment was accepted.
- **Cause:** Filters were taken to leave their records alone.
- **Fix:** What a filter writes to the fields of a key is described. Its condition still is not.
- **Test:** New cases of `tests.submission.test_key_edits.py`
- **Cost:** None.
