# The field order of a lookup table's rows counted as a key change

- **Found by:** an independent check, r2i 2; a regression of [indirect-mapping-order.md](indirect-mapping-order.md).
- **Symptom:** With `record.update(row)` on 100,000 rows, `submit` took seven times as long, and refused reordered fields.
- **Cause:** `update` counted as a use of the order, and each row's order was digested.
- **Fix:** `update` does not count, and each distinct order is digested once.
- **Test:** New cases of `tests.submission.test_key_edits.py`
- **Cost:** None.
