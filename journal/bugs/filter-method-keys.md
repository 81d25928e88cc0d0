# A filter that called a record's method counted as a key change

- **Found by:** an independent check, r2d 3; a regression of [filter-keys.md](filter-keys.md).
- **Symptom:** A new threshold in `order.exceeds_amount(1)` needed `--keep-state`.
- **Cause:** Any unknown method counted as a modification of the record.
- **Fix:** In a filter, one whose result is used does not.
- **Test:** New cases of `tests.submission.test_key_edits.py`
- **Cost:** A method that both tests a record and sets its key is not compared, as before.
