# One lock wait serialized a sink's workers for a minute

- **Found by:** an independent check, s2-connectors 4. A regression of `upsert-deadlocks.md`.
- **Symptom:** After a lock of 1.2 s, four workers with disjoint rows lagged by 23 s.
- **Cause:** Every lock timeout counted as a conflict between workers.
- **Fix:** A timeout serializes only its own part. Consecutive ones double the duration, up to a minute.
- **Test:** `test_one_lock_wait_serializes_no_later_part`.
- **Cost:** Workers that share rows have more aborted transactions, each after a wait of 100 ms.
