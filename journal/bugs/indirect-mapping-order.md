# A reordered dictionary was missed behind a lookup or a variable

- **Found by:** an independent check, r2d 2.
- **Symptom:** `zip(LAYOUTS[record['type']], row)` gave other keys, and `submit` accepted it.
- **Cause:** The order was compared only where the iterated expression named the dictionary.
- **Fix:** It is also compared for the values of an indexed table, and for what an iterated variable is assigned.
- **Test:** New cases of `tests.submission.test_key_edits.py`
- **Cost:** None.
