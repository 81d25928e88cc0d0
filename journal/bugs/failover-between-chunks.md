# A failover between two chunks left an outdated upsert

- **Found by:** an independent check, r2f 6.
- **Symptom:** A sink retried each chunk itself. The replica lacked the first chunk, and the row ended with version 5 instead of 10.
- **Cause:** The deferred repetition finds the first chunk missing, and writes it after the second.
- **Fix:** A call first verifies the part's previous call for its table, and otherwise repeats the earlier ones in order.
- **Test:** `test_failover_between_two_calls_keeps_their_order`.
- **Cost:** One query for each later call. A pooler that changes the server between that query and the write can still reorder them.
