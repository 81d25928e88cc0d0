# With an old msgspec, a malformed record failed the job

- **Found by:** an independent check, t4b 5.
- **Symptom:** With msgspec 0.19 or 0.20, one line of invalid JSON left a job `failing`, without a dead letter.
- **Cause:** The code catches decoding errors as `ValueError`, which they are only since msgspec 0.21.
- **Fix:** The package requires [a later version](oldest-dependencies.md).
- **Test:** `test_msgspec_is_new_enough_that_its_decode_errors_are_value_errors` in `tests/test_packaging.py`.
- **Cost:** An installation without a package index needs the newer msgspec.
