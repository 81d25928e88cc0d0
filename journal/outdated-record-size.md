# A stalled restart can misjudge the record size

- **Found by:** an independent check, r3k 4.
- **Symptom:** A job reported 4,458 records/s instead of 105.
- **Cause:** By reading, a partition is sampled only once before its first read.
- **Fix:** None was tried.
- **Test:** An expected failure in `tests/known_issues/test_unread_input.py`
- **Cost:** None.
