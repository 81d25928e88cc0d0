# A filter object could change a key unnoticed

- **Found by:** an independent check, r2d 2.
- **Symptom:** An edit to its `__call__` was accepted.
- **Cause:** Only functions, methods and partials were searched for modifications.
- **Fix:** A callable object of the job is searched too.
- **Test:** New cases of `tests.submission.test_key_edits.py`
- **Cost:** None.
