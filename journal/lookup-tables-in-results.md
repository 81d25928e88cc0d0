# A lookup table in a result is copied for each record (open)

- **Found by:** an independent check, r3f 2.
- **Symptom:** A `map` that returned a table of 5,000 entries with each record took 8 ms per record. 0.4 did not copy it.
- **Cause:** [Results are copied](shared-results.md), because the function or the next one may change the table.
- **Why it is open:** Python reports no change of a dictionary, and a comparison reads as much as a copy, and is too late for the next function's change.
  A size limit would make results depend on the table's size. The wrong results without the copy are worse than the lag. A `MappingProxyType` is not copied.
- **Test:** `test_unchanged_lookup_table_is_not_copied_for_each_record`, an expected failure.
