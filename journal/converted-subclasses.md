# An edge converted a subclass of a standard type again

- **Found by:** an independent check, r3f 4.
- **Symptom:** An `int` subclass whose `__new__` multiplies by 100 was committed as 10000 instead of 100. An exception had its message twice, and a `Decimal` subclass lost its currency.
- **Cause:** An inherited reduction passes the base's arguments to the subclass's constructor, and some bases omit `__dict__`.
- **Fix:** `restore_instance` still calls that constructor, which may intern its result. If it raises or changes the arguments, the base's constructor is used. Omitted attributes are added.
- **Open:** A class's own reduction is its only description of its value. `Distance(1000)` can be a wrong copy of `Distance(1)`, or the intended result of a reduction
  that drops a cache or interns, and a comparison of the two objects cannot tell which.
- **Test:** `test_int_subclass_is_committed_with_its_value`, `test_subclass_keeps_its_value`, `test_interned_value_keeps_its_identity`
- **Cost:** A cached lookup for each pickled instance, and a second reduction for such a subclass. Records that `sort_by_time` holds can name the new function.
