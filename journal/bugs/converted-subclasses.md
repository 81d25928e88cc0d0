# An edge converts a subclass of a standard type again (open)

- **Found by:** an independent check, r3f 4.
- **Symptom:** [Scalars](converted-scalars.md) are fixed, except in `sort_by_time`. An exception has its message twice, and a `Decimal` subclass loses its currency.
- **Cause:** An inherited reduction passes the base's arguments to the subclass's constructor, and some bases omit `__dict__`.
- **Tried:** If that constructor raised or changed the arguments, the base's constructor was used. Omitted attributes were added, and `map` copied such objects.
  An independent check, r4a 1 and 2, showed what that broke, and it is undone. Pickle replays items through the subclass's `__setitem__` before it restores the attributes:
  after a `map`, a bounded `OrderedDict` had 128 of its 500 items, and a converting `defaultdict` 30000 instead of 300. A mapping with default items failed at an exchange.
  An object that a `Counter` subclass looks up in `__init__` lost its identity.
- **No fix for a class's own reduction:** It is the only description of its value. `Distance(1000)` can be a wrong copy of `Distance(1)`, or the intended result of a reduction
  that drops a cache or interns, and a comparison of the two objects cannot tell which.
- **Test:** Most cases of `test_subclass_keeps_its_value` are expected failures. The regressions have passing tests in the same file, `tests.records.test_inherited_reductions.py`.
