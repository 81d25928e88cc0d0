# A changed default altered stored values

- **Found by:** an independent check, operations 4.
- **Symptom:** A `Struct` with `omit_defaults=True` stored 100, its default, and read 0 after the default had changed.
- **Cause:** The stored value lacked the field.
- **Fix:** State now stores every field of such a `Struct`. Refusing the change would have needed defaults in the schema, and would miss a change over two versions. Values of earlier releases lack the field until their key is next written.
- **Test:** `test_changed_default_does_not_change_a_value_of_a_struct_that_omits_defaults`.
- **Cost:** Such values are larger, and use the slower tagged encoding.
- **Retest:** an independent check (retest1 9) measured 25 s against 2 s for 3,000 keys with 200 such instances each. The fix is kept; removing the option avoids the cost.
