# `rollback --state` skipped a later file that was renamed or compressed

- **Found by:** an independent check, s1-operations 1.
- **Symptom:** The rollback succeeded, and a total was 2 instead of 102.
- **Cause:** The check was given the later partitions' names, and found their files under any name. Workers are not, and discover
  files only by pattern.
- **Fix:** The check also runs discovery from the savepoint, and refuses unless it finds each later partition, by its name or its
  first record.
- **Test:** `tests/engine/connectors/test_later_files.py`.
- **Cost:** Such a refusal takes 10 s.
