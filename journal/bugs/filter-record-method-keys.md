# A record class's method in a filter counted as a key change

- **Found by:** a review, by a rerun of r2d 3.
- **Symptom:** Its case still failed after [the first correction](filter-method-keys.md).
- **Cause:** A method that a record class defines took another branch.
- **Fix:** That branch has the same exception for filters.
- **Test:** A new case of `tests.submission.test_key_edits.py`
- **Cost:** None.
