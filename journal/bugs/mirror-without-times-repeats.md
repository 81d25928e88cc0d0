# A mirror repeated a generation of a log with a header

- **Found by:** an independent check's random rotations (r2c), with another seed.
- **Symptom:** A log with a one-line header, and some generations without records, is rotated with `create`, and mirrored with `rsync -r --delete`. Generations were read twice.
- **Cause:** Each transfer gives the generations new inodes. A finished file that had only the header continued in a longer generation that reused its inode, as if it had been appended to.
- **Fix:** A finished file of up to 8 KiB is not identified by its inode if the listed file is longer, has a rotated name, and was born after its last recorded change. The search for a copy decides.
  Of 180 random runs with readers in one process, 26 repeated records before, and none after.
- **Test:** `test_finished_header_does_not_continue_in_a_read_generation_that_reuses_its_inode`.
- **Cost:** One `statx` for such a file.
- **Open:** 11 of those runs read generations out of order. A mirror without times gives unread generations the times of their transfers, and counters can rise or fall.
