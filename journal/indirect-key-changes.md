# Some indirect key changes keep their state

- **Found by:** an independent check, r2i 3 and 4.
- **Symptom:** `submit` accepts a dictionary that is reordered and that a function returns, and a changed `read` in a filter's parser.
- **Cause:** By reading, `_list_possible_values` does not follow results, and a filter's methods count as pure.
- **Fix:** None. Comparing every dictionary's order would refuse unchanged jobs whose tables are built from sets.
- **Test:** Expected failures in `tests/known_issues/test_key_comparison.py`
- **Cost:** None.

Another independent check, r3e 2, added merged and unpacked dictionaries, and those behind a loop, an attribute or `**kwargs`.
