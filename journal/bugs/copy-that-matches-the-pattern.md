# A copy that matched the pattern was read again

- **Found by:** an independent check, files 7.
- **Symptom:** A copy whose name matched the pattern was read again, or not found.
- **Cause:** [A name or the first 4 KiB decided whether a file had been read](file-copies.md).
- **Fix:** Rotated names are compared whether or not they match.
- **Test:** `test_growing_copy_is_not_read_before_the_truncation` in `tests/engine/connectors/test_file_copies.py`.
