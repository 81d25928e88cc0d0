# A header continued in a later generation that reused its inode

- **Found by:** a review, with random runs of logrotate and rsync.
- **Symptom:** After a restart or a rescale with two rotations, `app.jsonl.1` was read before `app.jsonl.2`, if the job had read only a header.
- **Cause:** The inode and the header identified the file, although it had been deleted after its compression or transfer.
- **Fix:** If a closed file of up to 8 KiB has a rotated name and was born after its last recorded change, the oldest unread generation that matches continues the partition, as after `copytruncate`.
- **Test:** `test_header_does_not_continue_in_a_later_generation_that_reuses_its_inode`.
- **Cost:** One `statx` for such a file.
