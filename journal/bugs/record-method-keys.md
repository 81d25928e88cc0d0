# A record's own `get` or `update` was taken for a dictionary's

- **Found by:** an independent check, s2-operations (`test_missed_key_changes.py`, `key_pairs.py`).
- **Symptom:** An edit to such a method changed the key, and `submit` accepted it.
- **Cause:** The analysis recognized these methods by name alone.
- **Fix:** A name that a record class of the job defines is an unknown method, which makes the whole class part of the key.
- **Test:** New cases of `tests.submission.test_key_edits.py`
- **Cost:** More edits of such a job need `--keep-state`.
