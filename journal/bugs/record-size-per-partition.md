# One file's record size was used for all

- **Found by:** an independent check, r3i 3.
- **Symptom:** Beside a file of small heartbeats, a restarted job reported 4,607 records/s instead of 105.
- **Cause:** The [sample before the first read](bytes-counted-as-records.md) was taken once per reader.
- **Fix:** Each partition has its own.
- **Test:** `test_backlog_before_the_first_read_uses_the_record_size_of_each_partition`
- **Cost:** One read of up to 256 KiB for each partition with unread input.
