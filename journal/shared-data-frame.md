# A cached data frame is shared between results

- **Found by:** an independent check, r3j 4.
- **Symptom:** Running totals were committed instead of each record's value.
- **Cause:** By reading, the copy shares objects whose constructor it would have to call, which includes the block manager of pandas.
- **Fix:** None was tried.
- **Test:** An expected failure in `tests/known_issues/test_rejections_and_copies.py`
- **Cost:** None.
