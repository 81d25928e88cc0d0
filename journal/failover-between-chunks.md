# A failover between two chunks left an outdated upsert

- **Found by:** an independent check, r2f 6.
- **Symptom:** A sink retried each chunk itself. The replica lacked the first chunk, and the row ended with version 5 instead of 10.
- **Cause:** The deferred repetition finds the first chunk missing, and writes it after the second.
- **Fix:** Open, not attempted. Each call's transaction would have to verify the cursors of the part's earlier calls. The engine's own retry keeps the order.
- **Test:** `test_failover_between_two_calls_keeps_their_order`, an expected failure.
