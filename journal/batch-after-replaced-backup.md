# A batch that equalled an overwritten backup was skipped

- **Found by:** an independent check, r4e 2. It was a regression of [the wait for a longer copy](longer-copy-during-its-write.md).
- **Symptom:** With `mv -b` and the contents A, B, A under one name, the third batch was skipped without a warning.
- **Cause:** The third batch overwrote the backup of the first, which then continued in the equal file under its first name.
- **Fix:** Only the latest partition of a series returns from `NAME~` to `NAME`.
- **Test:** `test_batch_that_equals_the_one_before_its_predecessor_is_read`.
- **Cost:** None is known.
