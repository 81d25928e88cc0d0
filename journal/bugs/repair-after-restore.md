# `repair` after `rollback --state` reverted later versions

- **Found by:** an independent check, s1-operations 9.
- **Symptom:** Version 1 ran instead of version 4, although the metadata store was intact.
- **Cause:** The repair discarded the savepoint, and a record that asks for a missing savepoint was replaced with the logged one.
- **Fix:** A log that has not yet passed the savepoint's version needs no restore, so the record stays.
- **Test:** `test_later_version_stays_if_a_repair_has_returned_the_log_to_before_its_savepoint`.
- **Cost:** None.
