# A function's result shared an object with other records

- **Found by:** an independent check, t3b 1.
- **Symptom:** A `map` that updated and returned a cached object committed a later record's values. Over a forward edge, the next function changed a lookup table, or two columns at once.
- **Cause:** Only `flat_map` and `process` copied their results. The others relied on the edge, which pickles a whole batch later, or not at all.
- **Fix:** `map` and `window` copy each result when it is returned, and a sole forward edge copies the columns of a batch function. A copy by `pickle` alone would break jobs that work over a forward edge:
  it refuses an `re.Match`, replaces a sentinel, and calls a `Struct`'s `__post_init__` again. `copy_result` copies containers and `Struct`s itself, and leaves exceptions and unpicklable objects as they are.
- **Test:** `tests.records.test_result_copies.py`
- **Cost:** Per result on a busy 8-core machine: 0.1 µs for a scalar, 0.3 µs for 2 fields, 0.5 µs for 10, 0.9 µs for a small nested dictionary or a `Struct`, and 5 µs for a dataclass.
  A batch function pays the same for object columns, and under 1 ns per value of a numeric one.
