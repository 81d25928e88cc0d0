# A new generation with the end of an expired one was skipped

- **Found by:** an independent check, as a lead of r2c.
- **Symptom:** A generation that was compressed before the job opened it counted as an edited copy, with a warning, if its last 4 KiB equalled those of an expired one.
- **Cause:** [The end of an archive](rewritten-archive-ends.md) identified its original even where a rotation could have produced the archive.
- **Fix:** Like the first line, the end counts only if the archive is newer than the job's latest file, and that file is still current. Otherwise an edit and a new generation look alike, and reading loses nothing.
- **Test:** `test_missed_generation_with_the_end_of_an_expired_one_is_read`.
- **Cost:** An archive whose start is edited while the current file is empty is read again.
