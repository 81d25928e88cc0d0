# `sort_by_time` failed for a `Struct` with an undeclared attribute

- **Found by:** an independent check, r4a 4. It worked in 0.4.
- **Symptom:** The job failed at each attempt with a `TypeError`, if `__post_init__` or a `cached_property` had set an attribute.
- **Cause:** The held record included `__dict__`. Pickle refuses some attributes, such as an `re.Match`, and `object.__setattr__` refuses a `Struct` at the release.
- **Fix:** `__dict__` is omitted, as in 0.4 and in an exchange, so the attributes are rebuilt. Those that an earlier 0.5 build stored are restored.
- **Test:** `test_derived_attribute_of_a_struct_is_rebuilt`, `test_stored_attribute_of_a_struct_is_restored`
- **Cost:** As in 0.4, a change of such an attribute after the construction [is lost](post-init-on-exchanges.md). Storing it would copy the objects that `__post_init__` looks up.
