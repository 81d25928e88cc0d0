# A named tuple's new field inherited a removed field's value

- **Found by:** an independent check, operations 4.
- **Symptom:** After `purchases` was replaced by `refunds`, `refunds` was 250.
- **Cause:** The comparison accepted a name that the new tuple lacks, and a test asserted that.
- **Fix:** Another name at a position is refused, as the manual says of every renamed field. The test now asserts that.
- **Test:** `test_changes_that_drop_stored_data_are_found`.
- **Cost:** Renaming such a field needs `--drop-state`.
