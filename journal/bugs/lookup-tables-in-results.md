# A lookup table in a result is copied for each record (open)

- **Found by:** an independent check, r3f 2.
- **Symptom:** A `map` that returned a table of 5,000 entries with each record took 8 ms per record. 0.4 did not copy it.
- **Cause:** [Results are copied](shared-results.md), because the function or the next one may change the table.
- **Why it is open:** Python reports no change of a dictionary, and a comparison reads as much as a copy, and is too late for the next function's change.
  A size limit would make results depend on the table's size. The wrong results without the copy are worse than the lag. A `MappingProxyType` is not copied.
- **Test:** `test_unchanged_lookup_table_is_not_copied_for_each_record`, an expected failure.
- **Tried:** A dictionary subclass that copies an entry when it is read took 0.03 ms instead of 4.6. It showed the function's later change of an entry, and `dict(table)` and `{**table}`
  exposed the original entries. Reusing the previous copy if it is equal took 0.2 ms, but `==` takes 1, 1.0 and `True` for the same, and records that share the copy see each other's changes.
