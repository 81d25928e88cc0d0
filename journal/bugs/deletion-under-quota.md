# A deletion freed nothing under a quota

- **Found by:** a review of the fix for operations 11.
- **Symptom:** A deleted job's bundles stayed while S3 refused writes.
- **Cause:** They waited for two folds, unless the store reported that it was full, which S3 does not.
- **Fix:** If its own write is refused while a committed deletion awaits its folds, the collector frees that job as on a full disk.
  A quota that already refuses the deletion's log entry remains: freeing without that entry would destroy a job that a restored metadata store
  resumes. A reserve object does not help, since workers cannot tell that the store is full, and would take its space.
- **Test:** `test_deleted_job_is_freed_while_s3_refuses_writes`.
- **Cost:** Any write outage during a deletion causes one listing of all bundles, and a read of each header.
