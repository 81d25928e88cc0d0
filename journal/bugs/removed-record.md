# A deleted job returned after an older etcd snapshot

- **Found by:** an independent check, s1-operations 6.
- **Symptom:** The job was listed as `unknown`, and `submit` succeeded without effect.
- **Cause:** The coordinator removed the outdated record, but the leader noticed only removals of records that it knew as deleted.
- **Fix:** The leader forgets any job whose record is gone. It deletes that job's code only if the log has the deletion.
- **Test:** `test_job_whose_record_was_removed_is_forgotten`.
- **Cost:** None.
