# A leftover plain file hid an archive

- **Found by:** a review, with the test of [a second copy of an archive](second-copy-of-an-archive.md).
- **Symptom:** After `zcat app.jsonl.2.gz > app.jsonl.2` and two rotations during a stop, the job fails with "deleted, truncated or replaced".
- **Cause:** `_list_archives` omits an archive while a file has its name without the suffix, because gzip may still be writing it. logrotate gives that name to each later generation.
- **Fix:** An archive with a rotated name of an input file is examined if its first 4 KiB differ from those of the plain file. Neither is then an incomplete copy of the other. So is one with content beside an empty plain file, which cannot be its input.
- **Test:** `test_archive_beside_a_decompressed_copy_of_another_generation_is_read` and `test_archive_beside_an_empty_plain_file_is_read`.
- **Cost:** 4 KiB are decompressed for each such pair.
- **Open:** A plain file that shares a header of 4 KiB with the archive still hides it.
