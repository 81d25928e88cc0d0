# A failover between a custom sink's tables went unnoticed

- **Found by:** a review of `routed-key-group.md`.
- **Symptom:** A replica had the first table's rows of the last part, but not the second's. They were never published again.
- **Cause:** The first table's transaction advanced the part's cursor, which is what the next epoch verifies.
- **Fix:** Behind a custom `publish`, that cursor is written after the method has returned.
- **Test:** `test_failover_between_the_tables_of_a_part_is_detected`.
- **Cost:** One more transaction for each table and part of a custom sink that detects failovers.
