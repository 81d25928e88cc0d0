# The generation after a `copytruncate` was discovered late

- **Found by:** the promise check, seed 1009.
- **Symptom:** It was read 2.5 s late while `status` counted it as read, and in a merge other partitions overtook it.
- **Cause:** A discovery fell between the copy and the truncation, which changes neither the directory nor a watched file.
- **Fix:** A file that has a copy is watched, and its truncation counts as a change.
- **Test:** `test_truncation_after_a_listed_copy_causes_a_discovery`.
- **Cost:** Two reads of 4 KiB per epoch for each such file.
