# A concatenation repeated the records of its last member

- **Found by:** an independent check, r2c 1.
- **Symptom:** With hourly files and a daily archive of them, the last hour's records were read twice without a warning,
  if a mirror delivered the archive first, or that file grew while the job was stopped.
- **Cause:** [The archive's unknown end](rewritten-archive-ends.md) became a partition with a start offset, which nothing related to the member that also had those bytes.
- **Fix:** Start offsets are undone; no release stored one. When the archive is listed, nothing shows whether a member with its end will follow.
  The recognition of edited archives remains.
- **Test:** `test_unread_member_of_a_concatenation_is_read_once`.
- **Cost:** Records that only the end of a concatenation has are again skipped with a warning.
