# A callable object for another field counted as a key change

- **Found by:** an independent check, r2i 1; a regression of [callable-filter-keys.md](callable-filter-keys.md).
- **Symptom:** Editing a scorer needed `--keep-state`.
- **Cause:** The object itself counted as an argument that its methods might modify.
- **Fix:** Its method is analyzed as a bound one.
- **Test:** New cases of `tests.submission.test_key_edits.py`
- **Cost:** None.
