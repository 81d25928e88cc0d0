# A stop hid records that were appended to a deleted file

- **Found by:** an independent check, r4h 1.
- **Symptom:** A read file was deleted and created again, its old writer appended to it, and the cluster stopped within 5 s. Those records were missing, without a report.
- **Cause:** [The stored size of the deleted file](stop-during-awaited-replacement.md) counted as final, although the file could still grow.
- **Fix:** The size is stored only if no process has the file open for writing. Otherwise the job fails after the stop, and names the file.
- **Test:** `test_stop_during_a_replacement_reports_a_deleted_file_that_still_had_a_writer` in `tests/engine/connectors/test_saved_files.py`.
- **Cost:** The job also fails if that writer appends nothing. A writer that the worker cannot see, as on another host, is not noticed.
