# A `Struct` class as a record's value failed the job

- **Found by:** a review.
- **Symptom:** A `map` that returned a `Struct` class in a list failed with a `TypeError` in the size estimate, also in 0.4. `sort_by_time` could not hold the class either, although that of 0.4 could.
- **Cause:** The descriptor `__struct_fields__` of the metaclass was taken for the field names.
- **Fix:** A class has no fields, so it is measured and pickled like any other class.
- **Test:** `test_struct_class_is_measured_without_fields`, `test_class_as_a_value_is_released`
- **Cost:** None.
