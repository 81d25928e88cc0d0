# One branch of a source can leave `sort_by_time`

- **Found by:** an independent check, r3k 2.
- **Symptom:** New records of a key were committed between its held ones.
- **Cause:** By reading, the comparison follows only sources, not their branches.
- **Fix:** None was tried.
- **Test:** An expected failure in `tests/known_issues/test_unread_input.py`
- **Cost:** None.
