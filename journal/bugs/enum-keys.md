# A `StrEnum` key failed the job

- **Found by:** an independent check, a lead of t3b.
- **Symptom:** `expected int or str`, for a key that is a `str`.
- **Cause:** `build_keys` compared exact types.
- **Fix:** A subclass of `str` or `int`, other than `bool`, becomes its base value.
- **Test:** `test_key_of_a_str_or_int_subclass_becomes_its_base_value`
- **Cost:** None for other keys.
