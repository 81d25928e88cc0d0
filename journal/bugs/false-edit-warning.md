# A new batch that shares most lines with its predecessor is reported as an edit

- **Found by:** an independent check, r4e 3. It is a cost of [the report of edits](edit-by-replacement.md).
- **Symptom:** Status batches without times, each renamed over the previous one, keep the job unhealthy. The output is right.
- **Cause:** `DeletedFileSamples.take_original` reports a successor that has most lines of the deleted file.
- **Open:** `sed -i` and a poller both rename a temporary file over the old one, and can write the same bytes. The first needs the warning, and the second does not.
  The warning stays, since silent duplicates are worse than a false report.
- **Test:** `test_status_batches_with_unchanged_rows_are_not_reported`, an expected failure.
