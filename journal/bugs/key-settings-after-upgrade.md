# The first `submit` after an upgrade missed a changed key setting

- **Found by:** an independent check, s2-operations 2b.
- **Symptom:** The key's field name came from a file on the host. After an edit of it, new keys inherited the state of old ones.
- **Cause:** The stored code ran with the edited file too, and the descriptions that 0.4 had stored were ignored.
- **Fix:** Records keep those descriptions. The client computes them again for the stored code, with 0.4's algorithm, and a key whose
  description differs counts as changed. A setting that 0.4 did not describe left no trace.
- **Test:** `tests/cli/test_changed_host_settings.py`.
- **Cost:** About 300 lines of frozen code. Like 0.4, it can ask for `--keep-state` once after a change of the Python version.
