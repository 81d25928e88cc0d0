# A stalled job overlooks new files (open)

- **Found by:** an independent check, a lead of r3k.
- **Symptom:** After a rotation and a restart during a sink's outage, `status` showed 0 records/s for 105.
- **Cause:** Partitions are discovered and assigned only in an epoch, and a stalled job starts none. Metrics cover assigned partitions.
- **Fix:** None was built. A file has no owner before its assignment, so each worker would count it.
- **Test:** `tests/known_issues/test_unread_input.py` is expected to fail.
