# A file that `submit` could not see was skipped after `copytruncate`

- **Found by:** a review of [the search for files that were input at the submission](rotation-before-the-first-listing.md).
- **Symptom:** Its records were silently missing if it was not written after the submission, and `copytruncate` with `compress` preceded the first listing.
- **Cause:** The current file's birth was taken as a bound of the rotation, but `copytruncate` creates no current file.
- **Fix:** The newest rotated file is read if it was born after the submission, was modified in the lifetime of the current inode, and that inode has since changed and lacks its start.
- **Test:** `test_unrecorded_file_that_is_copied_and_truncated_before_the_first_listing_is_read` and the next one.
- **Cost:** An earlier generation that is restored or compressed between the submission and the first listing can be read, if `submit` recorded nothing.
- **Open:** After a mirror or `cp -a`, every file is born after the submission, and `app.jsonl.1` was last modified before it. The directory is the same whether the origin rotated it
  just before the submission (it must not be read) or just after (it must). A warning would also be given for each ordinary first transfer.
  After a second `copytruncate`, the directory is also what `rsync --inplace` leaves of an earlier generation.
