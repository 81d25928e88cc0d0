# A series' later partition overtook a partly read one

- **Found by:** an independent check, s1-connectors 8.
- **Symptom:** A custom source with two partitions in a series and pages of 10 records gave record 20 after record 9.
- **Cause:** Without a merge, one read requested several partitions of a series, although it may return a prefix of
  each.
- **Fix:** `read_in_series_order` requests one partition of a series at a time, and continues it until it is complete or
  yields nothing.
- **Test:** `test_series_stays_in_order_if_reads_return_prefixes` in `tests/engine/operators/test_source.py`.
- **Cost:** An epoch that passes from one partition of a series to the next makes several reads, and copies its records
  once more.
