# A copy that was written in place was read again

- **Found by:** a lead of an independent check, files.
- **Symptom:** With `skip_deleted`, a longer copy written in place was read again.
- **Cause:** [A name or the first 4 KiB decided whether a file had been read](file-copies.md).
- **Fix:** A truncated file is awaited for 5 s while a writer has it open.
- **Test:** `test_longer_copy_that_is_written_in_place_is_continued_with_skip_deleted` in `tests/engine/connectors/test_file_copies.py`.
