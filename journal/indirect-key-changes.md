# Some indirect key changes keep their state

- **Found by:** independent checks, r2i 3 and r3e 2.
- **Symptom:** `submit` accepted a reordered dictionary of column names that is returned by a function, merged, unpacked, or reached through a loop, an attribute or a variadic helper.
- **Cause:** `_list_possible_values` followed only lookups, conditions and plain assignments.
- **Fix:** It follows those too. The arguments of a variadic helper count as iterated, like those of a library's function.
- **Open:** A local container, a nested function or another operator still hides the order. Comparing every dictionary's order would refuse unchanged jobs whose tables are built from sets.
- **Test:** `test_order_of_an_indirectly_reached_dictionary_matters_only_if_it_is_iterated`, `test_order_of_a_dictionary_for_a_variadic_helper_is_compared`
- **Cost:** A table in a set's order now needs `--keep-state` in those positions too. Such a key's digest differs once from that of an earlier 0.5 build; the 330 keys of the existing test cases kept theirs.
