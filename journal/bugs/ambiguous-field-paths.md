# Dropping one class's field erased another class's field

- **Found by:** an independent check, operations 1.
- **Symptom:** With `list[Click | Purchase]`, dropping `Click.amount` reset `Purchase.amount`.
- **Cause:** A path named no union member, tuple index or side of a dictionary.
- **Fix:** Each field also has a qualified path, which `submit` requires when the short one would match a field that is kept. It uses tags and positions, which cannot change, and not class names, which can. Short paths in stored jobs keep their meaning.
- **Test:** `test_dropped_field_of_one_class_remains_in_another`.
- **Cost:** Two strings per field instead of one, when a value is decoded field by field.
