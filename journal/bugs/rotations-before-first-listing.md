# A generation from before the submission was read

- **Found by:** an independent check, r3i 5.
- **Symptom:** With `delaycompress` and no earlier archive, two rotations before the first listing added the preceding generation.
- **Cause:** The estimate from file times was used even where the submission's checksums identified a later file.
- **Fix:** The estimate is discarded if it lacks the submitted bytes, and a later generation has them.
- **Test:** `test_first_delayed_archive_that_precedes_the_submission_is_not_read`.
- **Cost:** None.
- **Open:** Without such checksums, the archive's times equal those of a generation that was current at the submission and not written afterwards, which must be read.
