# Freshness ignored a restored savepoint

- **Found by:** an independent check, t3c 6.
- **Symptom:** After `rollback --state` to a savepoint 50 s old, `freshness_s` was 9.5 until the next takeover.
- **Cause:** Only a starting coordinator read the restored coverage from the log.
- **Fix:** The tracker also starts again from the log when a restore is committed.
- **Test:** `test_freshness_counts_from_a_restored_savepoint_until_its_input_is_read`
- **Cost:** The replay counts against the freshness budget.
