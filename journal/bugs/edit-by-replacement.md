# An edit with `sed -i` silently repeated the file

- **Found by:** an independent check, t4b 1.
- **Symptom:** An edit that changed the length of read bytes, and was saved by a rename, committed the whole file again. The job stayed healthy, although the manual promises a warning.
- **Cause:** A new file was reported only if it had all bytes of its predecessor at the same offsets.
- **Fix:** When a followed file is deleted or renamed to `NAME~`, the worker hashes the lines of its first and last 64 KiB. A successor with most lines of either, and at least three, is reported. Lines that recur in a sample do not count.
  It is still read whole: a new batch with mostly the same lines leaves the same directory.
- **Test:** `test_edited_file_that_is_read_again_is_reported` and the next one.
- **Cost:** Up to 128 KiB are read at a deletion, and the samples of 16 files are kept. A batch that is mostly a header of three or more lines gets the warning too.
- **Open:** An edit of most lines, or of a file with fewer than four, is not recognized.
