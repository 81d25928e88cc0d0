# Deleting a hidden file after a crash lost its records

- **Found by:** a review. A regression of `consumed-output-files.md`; before it, a part without its file was always written again.
- **Symptom:** A part was never published if a crash left its `.pending` file and a consumer deleted that.
- **Cause:** The cursor advanced before the rename, and the file's absence counted as the rename.
- **Fix:** The cursor advances after the rename. In between, an empty `.marker.pending` file has its role, and is deleted along with the other.
  Without it, a crash in that interval would repeat a consumed file.
- **Test:** `test_deleting_hidden_files_after_a_crash_loses_nothing`.
- **Cost:** An empty file and a directory sync per part. After a crash between two adjacent system calls, deleting the pending file but not its marker still loses the part.
