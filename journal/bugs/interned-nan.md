# A shared NaN instance lost its identity on an edge

- **Found by:** an independent check, r4g 3; a regression of [the fix for converted scalars](converted-scalars.md).
- **Symptom:** The copy of a `float` subclass's only instance was another object.
- **Cause:** NaN differs from itself, so the result of `__new__` counted as converted.
- **Fix:** Two NaN values count as equal.
- **Test:** `test_interned_nan_keeps_its_identity` in `tests.records.test_inherited_reductions.py`.
- **Cost:** None.
