# A leftover plain file hides an archive

- **Found by:** a review, with the test of [a second copy of an archive](second-copy-of-an-archive.md).
- **Symptom:** After `zcat app.jsonl.2.gz > app.jsonl.2` and two rotations during a stop, the job fails with "deleted, truncated or replaced".
- **Cause:** `_list_archives` omits an archive while a file has its name without the suffix, because gzip may still be writing it. logrotate gives that name to each later generation.
- **Fix:** None yet. It needs a comparison of the two files' contents that is safe while the archive is incomplete.
- **Test:** `test_archive_beside_a_decompressed_copy_of_another_generation_is_read`, an expected failure.
