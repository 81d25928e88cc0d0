# An edited archive that kept its modification time was read again

- **Found by:** a review of [the search by an archive's end](rewritten-archive-ends.md).
- **Symptom:** Its generation was repeated without a warning, if the edit was in the first 4 KiB.
- **Cause:** The end identified it only if it was newer than the current file.
- **Fix:** It also does if the archive has exactly the last modification time of that file.
- **Test:** `test_edited_archive_that_predates_the_current_file_is_not_read`.
- **Cost:** None.
- **Open:** With a new time, and an empty or rotated current file, the directory is that of a missed generation with the same end whose predecessor has expired, which must be read.
