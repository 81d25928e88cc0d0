# A compressed first generation was skipped

**Found by** an independent check, r2h 5.

**Symptom.** A file that was not written after the submission was rotated and compressed before the job's first listing. With `copytruncate`, or after `cp -a`
of the directory, the output had 200 of 400 records, without a warning. 85c4b5f fails too.

**Cause,** from reading. `_bound_rotation_time_s` bounds the rotation by the birth time of the current file, which `copytruncate` leaves before the submission.
After `cp -a`, `_is_copy` holds for the current file, so the archive counts as one that a mirror delivered later.

[A mirror's first file](archive-of-a-late-mirror.md) had the same cause: file times cannot show what was input at the submission.

**Fix.** For a new job, `submit` records each input file's name, size and checksums in the job's record. A source without partitions also reads
the newest generation that starts with those bytes, unless the file of that name still does.

**Test.** `test_file_that_is_compressed_before_the_first_listing_is_read`, `test_mirrored_file_that_is_rotated_before_the_first_listing_is_read`, and on a cluster
`test_file_that_is_compressed_between_the_submission_and_the_first_listing_is_read`.

**Cost.** The record and each `Deploy` grow by a name and about 20 bytes for each of up to 500 files. Such an archive is decompressed once more.

**Open.** Without a record, as on a client that lacks the directory, times still decide. The first attempt cannot supply one, since the rotation precedes it.
