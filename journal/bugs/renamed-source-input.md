# `rollback --state` missed input that a renamed source had read

- **Found by:** an independent check, operations 10.
- **Symptom:** Version 2 renamed the source and read a file that was then deleted. The rollback succeeded, and the state lacked
  that file.
- **Cause:** Later partitions were looked up only under the source's old name, and only in the latest checkpoint, which forgets
  them when offsets are dropped.
- **Fix:** They are collected from every later savepoint, and from each source that a later version has instead. The command skips
  such a source only if it now lists entirely different partitions.
- **Test:** `tests/cli/test_rollback_input.py`.
- **Cost:** The check also loads the later code. If the replaced input cannot be listed, it counts as the same, and the rollback
  needs `--skip-input-check`.
