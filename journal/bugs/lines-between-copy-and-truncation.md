# `copytruncate` with an active writer failed the job

- **Found by:** an independent check, files 9.
- **Symptom:** Lines read between logrotate's copy and its truncation failed the job permanently.
- **Cause:** [A name or the first 4 KiB decided whether a file had been read](file-copies.md).
- **Fix:** A shorter copy from within 10 s of the file's last change ends the partition.
- **Test:** `test_lines_that_are_read_between_copy_and_truncation_do_not_stop_the_job` in `tests/engine/connectors/test_file_copies.py`.
