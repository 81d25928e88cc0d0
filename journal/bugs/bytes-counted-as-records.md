# A job that restarted during a sink's outage took the whole pool

- **Found by:** an independent check, r3g 1.
- **Symptom:** At 100 records/s, `status` showed over 30,000, and an operator grew from 1 to 23 subtasks.
- **Cause:** A reader assumed one record per byte until its first read, which a stalled attempt never makes.
- **Fix:** Until then, metrics use the line length in a sample of the unread input.
- **Test:** `test_backlog_and_arrivals_count_records_before_an_attempt_has_read_any`
- **Cost:** One read of 256 KiB per attempt. A custom source with byte offsets must implement `sample_record_size`.
