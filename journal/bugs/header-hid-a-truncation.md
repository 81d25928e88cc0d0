# A repeated header hid a truncation

- **Found by:** an independent check, r2c.
- **Symptom:** If the job had read only a file's header before `copytruncate`, the next generation's records overtook those of the rotated one.
- **Cause:** The refilled file matched the proof, which a poll then extended over its new bytes. Only a new attempt first looked for a copy.
- **Fix:** If an open file of up to 8 KiB and its directory have both changed, the poll makes that search too. An unread rotated file that has the bytes
  that were read, and then differs from the current file, shows the truncation. A backup never differs.
- **Test:** `test_records_after_a_header_are_read_in_order_after_copytruncate` and the next one. Of 370 random runs of logrotate and `rsync --inplace`
  with readers in one process, 50 had records out of order before, and none after.
- **Cost:** One more listing after such a change, and one more `fstat` per poll of a small file.
- **Open:** If either generation has only the header, nothing differs: see [header-only-generation.md](header-only-generation.md). A file that is replaced by a rename is not covered.
