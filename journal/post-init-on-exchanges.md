# An exchange runs `__post_init__` again

- **Found by:** an independent check, r3j 6 and 8.
- **Symptom:** An attribute's appended element was lost, and a nested amount was 30000 instead of 300.
- **Cause:** By reading, an exchange omits `__dict__`, and restores only shallow copies of the fields.
- **Fix:** None. Passing `__dict__` failed jobs whose derived attributes cannot be pickled, and is undone.
- **Test:** An expected failure in `tests/known_issues/test_rejections_and_copies.py`
- **Cost:** None.
