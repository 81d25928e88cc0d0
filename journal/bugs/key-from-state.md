# An unchanged file was refused after `cancel`

- **Found by:** an independent check, retest3 6.
- **Symptom:** A key came from an earlier `process` function's state, and that function put the load time in another field. `submit` reported a changed key.
- **Cause:** The description had the whole function, with its globals.
- **Fix:** It has only the statements that write the state. Identical programs are not exempt, because a table or setting that they load can change a key.
- **Test:** `tests.submission.test_key_edits.py`, `HARMLESS_EDITS`.
- **Cost:** None. Window and batch functions are still described whole.
