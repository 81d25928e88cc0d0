# Concurrent calls for one table lost rows

- **Found by:** an independent check, r2f 8.
- **Symptom:** A custom sink that wrote a part from four threads stored 590 of 2,000 rows.
- **Cause:** An index was reserved only after its call, so overlapping calls got the same one.
- **Fix:** A part's calls for one destination run one at a time.
- **Test:** `test_concurrent_calls_for_one_table_write_every_record`.
- **Cost:** They no longer overlap. Their order can still differ in a retry, which remains a known issue.
