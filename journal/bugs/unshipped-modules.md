# A job of 0.1 lost a renamed state field of a module's class

- **Found by:** an independent check, s1-operations 5.
- **Symptom:** The first `submit` after the upgrade renamed a field without `--drop-state`, and its values were dropped.
- **Cause:** 0.1 shipped no modules, so the old job file was run with the new module, and the types looked equal.
- **Fix:** Such code counts as not loading. `submit` then needs `--keep-state`, and a stored field that the type lacks fails the
  job.
- **Test:** `tests/cli/test_unshipped_modules.py`.
- **Cost:** That job's first `submit` needs `--keep-state`, and fields that were removed under 0.1 are no longer dropped for it.
