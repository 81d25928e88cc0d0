# A file system that reports no size counted as full

- **Found by:** an independent check, retest3 4.
- **Symptom:** No job committed in a directory store on a tmpfs with `size=0`.
- **Cause:** It reports 0 total and 0 free blocks, so the reserve file was refused without a write.
- **Fix:** Only a file system with a size can be known to be full.
- **Test:** `test_file_system_without_a_reported_size_is_not_full` in `tests/checkpoint/test_full_store.py`.
- **Cost:** If such a store does fill, `delete` frees nothing, as under a quota.
