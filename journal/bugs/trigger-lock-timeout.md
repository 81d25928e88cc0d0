# A trigger caught the sink's lock timeout

- **Found by:** an independent check, s2-connectors 5. A regression of `upsert-deadlocks.md`.
- **Symptom:** While another client held a lock, valid records became dead letters, or were committed without their trigger's work.
- **Cause:** `EXCEPTION WHEN OTHERS` catches the 100 ms `lock_timeout`.
- **Fix:** A table whose triggers do more than set a timestamp gets no such timeout. Its workers take turns after a deadlock.
- **Test:** `test_trigger_gets_no_lock_timeout`.
- **Cost:** Workers that share rows of such a table each lose up to a second a minute to a deadlock. In one run of 90 s, four workers had 6, and a lag of up to 1.5 s.
