# Some indirect key changes keep their state

- **Found by:** independent checks, r2i 3 and r3e 2.
- **Symptom:** `submit` accepts a reordered dictionary of column names that is returned by a function, merged, unpacked, or reached through a loop, an attribute or a variadic helper.
- **Cause:** `_list_possible_values` follows only lookups, conditions and plain assignments.
- **Tried:** It followed those too, and the arguments of a variadic helper counted as iterated. An independent check, r4a 5 and 7, showed what that broke, and it is undone.
  Each `submit` of an unchanged file was refused if its defaults were built from a set, and were merged with the record or passed to a decorated helper.
  The digests that an earlier 0.5 build stored no longer matched. A local container, a nested function or another operator still hid the order.
- **Test:** `test_order_of_a_returned_dictionary_is_compared` and `test_order_of_a_merged_dictionary_is_compared` are among the expected failures.
  `test_order_of_defaults_is_no_key_change` shows the regression.
