# A sink's threads write to one table serially

- **Found by:** an independent check, r2j 7.
- **Symptom:** Eight connections with disjoint key groups, 20 ms per row and 150 rows per second lagged 17 s after 24 s, against 0.8 s on release 0.4.
- **Cause:** The lock of d347c35 in `CallHistory.record_call`. Without `get_receipt_destination_id`, the calls were serial before it: by reading, each locks the
  part's cursor row of 342cb99.
- **Fix:** A call waits only for one that shares a record. A custom sink without receipts writes no cursor for the part, which nothing verified.
- **Test:** `test_calls_for_disjoint_key_groups_run_concurrently`.
- **Cost:** None.
