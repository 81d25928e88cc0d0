# Jobs were `unknown` after a restart on a full disk

- **Found by:** an independent check, a lead of r2d.
- **Symptom:** `status` did not name the store error.
- **Cause:** A starting coordinator repeated its test of conditional writes until there was space.
- **Fix:** It skips that test on a full directory store, whose hard links are always conditional. It still waits for another store that refuses writes, and logs the error.
- **Test:** `test_start_does_not_wait_for_space`.
- **Cost:** None.
