# `delete` freed nothing on a full store

- **Found by:** an independent check, operations 11.
- **Symptom:** 100 s after `delete`, the store still had all of the job's output and no free byte.
- **Cause:** Output was freed only after two folds, whose entries need space. So does the deletion's own entry.
- **Fix:** A directory store keeps a 1 MiB file, which `delete` removes if the disk is full. No bundle is written without it, so
  the log gets that space. On a full disk, the collector deletes the bundles of deleted jobs without waiting for a fold.
- **Test:** `tests/checkpoint/test_full_store.py`.
- **Cost:** 1 MiB, and one `stat` for each bundle. An S3 store does not report a quota, so it has neither measure.
