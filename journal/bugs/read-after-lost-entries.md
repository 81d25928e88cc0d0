# `read` succeeded after the log's last entries were lost

- **Found by:** an independent check, retest3 7.
- **Symptom:** 71 of 100 records and exit status 0, while `status` reported missing entries.
- **Cause:** Only a takeover and `repair` compared the log with its head.
- **Fix:** `read` does so after its output, and every 10 s with `--follow`. If the head is ahead of the reader, it reads the log again as
  a takeover would, including entries that are not final, and fails only after four such reads.
- **Test:** `tests/checkpoint/test_lost_entries.py`.
- **Cost:** One request for each check, and a read of the snapshot if the head is ahead.
