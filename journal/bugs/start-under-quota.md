# A coordinator did not start under a full quota

- **Found by:** a review.
- **Symptom:** After a restart, the coordinator logged "waiting for a store" until space was added. No job was `stalled` with the store's error, and no garbage was collected.
- **Cause:** The start-up test of conditional writes needs a write. It was skipped only if the store reported that it was full, which S3 does not.
- **Fix:** If that write is rejected, the coordinator starts, reports itself as isolated, and repeats the test before its first claim of a log. This replaces the exception for a full directory.
- **Test:** `tests/cluster/coordinator/test_full_store_start.py`.
- **Cost:** A store that rejects writes at the start, and also ignores conditions, is refused only at the first takeover. Nothing is committed before that.
