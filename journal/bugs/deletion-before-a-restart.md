# A restart right after a deletion keeps its output (open)

- **Found by:** an independent check, t4a 3.
- **Symptom:** 150 s after the restart, all 2 MB of a deleted job's output were left. Without it, they were gone after 18 s. 0.4 does the same.
- **Cause:** Output is freed after two folds of its shard's log. A restarted coordinator learns shards only from job records, so none runs a shard without jobs.
- **Fix:** None was built. Coordinators would have to list the store's shards, and agree on when an empty one is finished.
- **Test:** `tests/known_issues/test_deletion_before_restart.py` is expected to fail.
