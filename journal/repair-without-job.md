# A damaged log without jobs cannot be repaired

- **Found by:** an independent check, r2i 5.
- **Symptom:** After a shard's only job was deleted, a damaged entry blocked its name.
- **Cause:** `repair` finds the shard, and its stall, through a job record.
- **Fix:** None was tried. It needs a way to name a shard that no coordinator runs.
- **Test:** `test_repair_needs_no_job_record`, an expected failure
- **Cost:** None.
