# A list's record could take another's key unnoticed

- **Found by:** an independent check, r2d 2.
- **Symptom:** Keys that changed from `[a, b, a]` to `[a, b, b]` kept their state.
- **Cause:** Repeated descriptions were dropped.
- **Fix:** They are dropped only if all are equal.
- **Test:** New cases of `tests.submission.test_key_edits.py`
- **Cost:** None.
