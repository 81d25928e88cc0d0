# `delete` failed on the full disk of `up`

- **Found by:** an independent check, s2-operations 5.
- **Symptom:** `delete` exited with "a store did not answer".
- **Cause:** It wrote the SQLite record, on the same disk, before it released the reserve.
- **Fix:** It releases the reserve first.
- **Test:** `test_deletion_gets_space_for_a_metadata_store_on_the_same_disk`.
- **Cost:** If the request then fails, no bundle is written until 2 MiB are free.
