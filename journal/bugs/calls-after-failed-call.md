# A sink that continues after a failed call loses rows

- **Found by:** an independent check, r2j 4.
- **Symptom:** After a constraint was dropped, the table had 97 rows, 90 of them distinct, for 100 records. Every attempt made the same calls.
- **Cause:** A failed call reserves no index in `CallHistory.record_call` (by reading, since 606b9cd), so the next call advances its cursors. Release 0.4 loses
  more rows.
- **Fix:** A failed call keeps its index; see `record-identity.md`.
- **Test:** `test_retry_writes_a_failed_call_that_another_call_followed`.
- **Cost:** One query for each failed call.
