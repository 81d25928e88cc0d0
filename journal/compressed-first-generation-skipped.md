# A compressed first generation is skipped (open)

**Found by** an independent check, r2h 5.

**Symptom.** A file that was not written after the submission was rotated and compressed before the job's first listing. With `copytruncate`, or after `cp -a`
of the directory, the output had 200 of 400 records, without a warning. 85c4b5f fails too.

**Cause,** from reading. `_bound_rotation_time_s` bounds the rotation by the birth time of the current file, which `copytruncate` leaves before the submission.
After `cp -a`, `_is_copy` holds for the current file, so the archive counts as one that a mirror delivered later.

**Fix.** None was tried.

**Test.** `test_file_that_is_compressed_before_the_first_listing_is_read`, an expected failure for each trigger. It passes without them.
