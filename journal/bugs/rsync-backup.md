# A backup by rsync repeated a file

- **Found by:** an independent check, files 8.
- **Symptom:** `rsync --backup` repeated the file.
- **Cause:** [A name or the first 4 KiB decided whether a file had been read](file-copies.md).
- **Fix:** A file under a backup name continues in the complete copy that replaces it.
- **Test:** `test_longer_copy_that_leaves_a_backup_is_continued` in `tests/engine/connectors/test_file_copies.py`.
