# A job that no disk holds was only "Waiting for nodes."

- **Found by:** an independent check, r2e 2.
- **Symptom:** A job with a key of 22 MB stayed pending on disks of 20 MB, and `status` did not name the disk.
- **Cause:** Only the coordinator's refusal named it, and the controller requests no such start (`repeated-refused-start.md`).
- **Fix:** The reason of a pending job with large key groups has the size of the largest.
- **Test:** `test_pending_job_names_the_disk_space_of_its_largest_key_group`.
- **Cost:** None.
