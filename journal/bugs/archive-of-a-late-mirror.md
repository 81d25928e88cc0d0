# An archive from before the submission was read if a mirror delivered it later

- **Found by:** an independent check, r2c 5.
- **Symptom:** `rsync -a` filled an empty directory before the job's first file. A 3-day-old `app.jsonl.1.gz` was read, although a plain `app.jsonl.1` was not.
- **Cause:** [The search for files that were input at the submission](rotation-before-the-first-listing.md) took the birth times of copies for the time of a rotation.
- **Fix:** If the current file was modified before its birth, it is a copy, and the archive counts as copied in, as a plain file already did.
- **Test:** `test_earlier_generation_that_a_mirror_delivers_after_the_submission_is_not_read`.
- **Cost:** A mirror's file that is not written after the submission, and is rotated before the first listing, is skipped also if it is compressed. Both cases leave the same files and times.
