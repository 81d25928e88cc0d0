# A parent that is declared last cannot be repaired

- **Found by:** an independent check, r3j 5.
- **Symptom:** The job stayed stalled after `repair-sink --dead-letter` for the parent.
- **Cause:** By reading, its dead letters wait for the child, which may commit none.
- **Fix:** None was tried.
- **Test:** An expected failure in `tests/known_issues/test_rejections_and_copies.py`
- **Cost:** None.
