# A mirror's generations are read out of order

- **Found by:** a review of the fix of files 10.
- **Symptom:** A listing between the transfers of `app.jsonl` and `app.jsonl.1` reads the new file before the end of its predecessor.
- **Cause:** Later files wait only while one of rsync's temporary files exists.
- **Tried:** If a rename replaced the latest file of a series that grew or had rotated files, later files waited up to 5 s for its rotated version.
  That [lost batches](deferred-batches.md), and was undone. The bug is open. A further attempt must open the successor at once, and delay only its position in the series.
- **Test:** `test_generation_that_a_mirror_receives_late_is_not_overtaken`, an expected failure.
