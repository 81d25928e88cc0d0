# `delete` did not free shared bundles on a full store

- **Found by:** an independent check, retest3 5.
- **Symptom:** 7.5 of 9 MB remained after `delete`, and another job of the same node stayed stalled.
- **Cause:** Only bundles whose owners were all deleted were freed.
- **Fix:** On a full disk, the collector also punches holes at the output parts that the log lists for a deleted job. Other jobs' offsets
  stay valid, and no free space is needed. A file with a second hard link, which can be a backup's, is left alone.
- **Test:** `test_deleted_jobs_output_is_freed_in_a_shared_bundle` in `tests/checkpoint/test_full_store.py`.
- **Cost:** One read of the shard's history for each such deletion. Partial pages, and state in shared bundles, are not freed.
