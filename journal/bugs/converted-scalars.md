# A subclass of `int` was committed with another value

- **Found by:** an independent check, r3f 4b. It is a regression of [the conversion of subclasses in output](output-subclasses.md): 0.4 refused the value.
- **Symptom:** `Cents(1)`, whose `__new__` multiplies by 100, was committed as 10000.
- **Cause:** Unpickling passes the converted value to `__new__` again.
- **Fix:** For a subclass of `int`, `float`, `str` or `bytes`, the result of `__new__` is used only if it has the original's value. Otherwise the base class builds it.
  Unlike [the wider attempt](converted-subclasses.md), this changes no value that was copied correctly. `sort_by_time` has its own stored pickles, and still converts.
- **Test:** `test_int_subclass_is_committed_with_its_value` and `test_subclass_keeps_its_value` in `tests.records.test_inherited_reductions.py`.
- **Cost:** Two conversions for each such value on an edge. An attribute that a converting `__new__` sets, and that `__getstate__` omits, is absent from the copy.
