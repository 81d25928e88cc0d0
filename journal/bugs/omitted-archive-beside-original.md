# A mirror's omitted archive can lose its last records

- **Found by:** an independent check, r3k 1 and 3.
- **Symptom:** With a transfer of 2 s, 200 of 500 records were missing, also after [the first fix](omitted-mirror-archive.md).
- **Cause:** By reading, the archive counts as checked while the file is still attached to its inode. A single line counts as a header.
- **Fix:** None was tried.
- **Test:** An expected failure in `tests/known_issues/test_unread_input.py`
- **Cost:** None.
