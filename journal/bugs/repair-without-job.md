# A damaged log without jobs could not be repaired

- **Found by:** an independent check, r2i 5.
- **Symptom:** After a shard's only job was deleted, a damaged entry blocked its name. If the last entries were lost instead, `submit` continued the deleted job.
- **Cause:** `repair` found the shard, and its stall, through a job record. `submit` did not compare the log with its head.
- **Fix:** For a name without a record, the controller locates a damaged shard by the job's marker, provided that no job has a record in it.
  A shard with jobs may still have a coordinator that folds the entry without loss, so it is repaired only through a stalled job.
  `submit` refuses such a name for both kinds of damage, and names `repair`.
- **Test:** `test_name_of_a_deleted_job_starts_anew_after_the_repair_of_its_deletion`, `test_repair_needs_no_job_record`.
- **Cost:** A submission that reuses a name without a record reads the log twice.
