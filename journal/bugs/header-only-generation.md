# A generation with only a header continued in its successor

- **Found by:** a review, with random runs of logrotate and rsync.
- **Symptom:** If such a file was compressed or mirrored between two listings, the next file's header was skipped.
  Records that it had gained meanwhile are read after those of its successor, also with `copytruncate` (an independent check, r2c).
- **Cause:** The successor started with all its bytes and had its name, so it counted as a longer copy.
- **Tried:** A removed file of up to 8 KiB did not continue under its first name if it had an archive, or a rotated copy with its size and time.
  That [repeated small files with backups](small-file-with-a-backup.md), and was undone. The bug is open.
- **Test:** `test_file_with_only_a_header_does_not_continue_in_its_successor`, an expected failure.
- **Why no fix exists:** That test and `test_small_file_with_a_copied_backup_continues_in_its_longer_copy` make the same calls, `cp -p` and a longer replacement, and need different results.
  The order of the records is kept after [a mirror's transfer](header-before-a-mirrored-archive.md) and [a reused inode](header-in-a-reused-inode.md).
