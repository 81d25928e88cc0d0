# A key that depends on a dictionary's order kept its state

- **Found by:** a review of the key comparison.
- **Symptom:** `list(TABLE).index(...)` or `zip(NAMES, row)` gave other keys after the table was reordered, and `submit` accepted it.
- **Cause:** Only a loop counted as a use of the order.
- **Fix:** Unpacking it, or passing it to a library's function, counts too. Lookups, `len` and `sorted` do not.
- **Test:** New cases of `tests.submission.test_key_edits.py`
- **Cost:** A table that is built from a set and used that way needs `--keep-state`.
