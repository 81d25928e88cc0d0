# A batch that equalled an overwritten backup was skipped

- **Found by:** an independent check, r4e 2. It was a regression of [the wait for a longer copy](longer-copy-during-its-write.md).
- **Symptom:** With `mv -b` and the contents A, B, A under one name, the third batch was skipped without a warning.
- **Cause:** The third batch overwrote the backup of the first, which then continued in the equal file under its first name.
- **Fix:** Only the latest partition of a series returns from `NAME~` to `NAME`.
- **Test:** `test_batch_that_equals_the_one_before_its_predecessor_is_read`.
- **Cost:** None is known.
- **Open:** If the backup is overwritten before the third batch is created, that batch can get its inode, and is skipped as after `mv NAME~ NAME`.
  This is older than the regression, and was seen only in one process. No fix was attempted. `test_batch_with_the_bytes_and_the_inode_of_an_overwritten_backup_is_read` is an expected failure.
