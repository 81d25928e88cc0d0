# A custom sink's own rows stall on an empty part

- **Found by:** an independent check, r3j 7.
- **Symptom:** A sink with an audit row for each part failed in every retry.
- **Cause:** An empty part has no key group whose cursor could cover that row.
- **Fix:** None was tried.
- **Test:** An expected failure in `tests/known_issues/test_rejections_and_copies.py`
- **Cost:** None.
