# A reordered dictionary was missed in a helper, a condition or a proxy

- **Found by:** an independent check, r2i 3.
- **Symptom:** `zip(names, row)` in a helper, or `sorted` with ties, gave other keys, and `submit` accepted it.
- **Cause:** `_list_possible_values` followed only lookups in a `dict`, a list or a tuple.
- **Fix:** It also follows arguments, variables, conditions, defaults and read-only proxies. `sorted` with `key` counts as a use of the order.
- **Test:** `test_order_of_an_indirectly_iterated_dictionary_is_compared`, `test_order_of_ties_in_a_sorted_dictionary_is_compared`
- **Cost:** A table that is built from a set and used that way needs `--keep-state`.
