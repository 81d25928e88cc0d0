# An edited archive that predates the current file is read again (open)

**Found by** an independent check, r2h 4.

**Symptom.** Line 5 was removed from an `app.jsonl.1.gz` that the job had read. If the edit kept the modification time, or a rotation followed during a stop,
the output had 1,399 records instead of 900, without a warning. 85c4b5f fails too; a build in between passed.

**Cause,** from reading. `_list_similar_files` looks for an original only if the archive was modified after the latest followed file was opened, and that file is still
the current one. Otherwise the archive counts as a generation that the job missed.

**Fix.** None was tried.

**Test.** `test_edited_archive_that_predates_the_current_file_is_not_read`, an expected failure for each trigger. It passes without them.
