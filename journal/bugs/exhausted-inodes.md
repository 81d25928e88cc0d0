# `delete` timed out on a disk without free inodes

- **Found by:** an independent check, retest3 5.
- **Symptom:** The deletion was recorded, but never completed.
- **Cause:** The store counted only bytes, so it released no reserve for the deletion's log entry.
- **Fix:** It also reserves 32 empty files, and counts as full below 64 free inodes. A log holds up to 200 entries before it is truncated,
  so a file system with fewer inodes than that cannot run a shard.
- **Test:** `test_deletion_frees_a_disk_without_free_inodes`.
- **Cost:** 33 inodes per store.
