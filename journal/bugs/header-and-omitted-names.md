# A header silently hid the first rotation to an omitted name

- **Found by:** a review.
- **Symptom:** If the job had read only the header of `app.jsonl`, the records of an omitted `app.1.jsonl` from `copytruncate`, or of a mirror's `app.1.jsonl.gz`, were skipped without a warning.
- **Cause:** Two histories leave the same directory, with the same inodes and order of times. In one, `app.jsonl` gains records, is copied to `app.1.jsonl`, and is truncated and refilled.
  In the other, a second writer creates `app.1.jsonl` with the header and closes it, and `app.jsonl` then grows. The file must be read in the first, and must not in the second.
- **Fix:** None is possible, but the job now names the file in a warning: if it has the header, has records that the current file lacks, was modified between the two versions of that file, and has no writer.
- **Test:** `test_omitted_file_that_may_continue_a_header_is_reported` and the next one. `test_file_does_not_continue_in_an_omitted_log_with_its_header` is the second history, and now expects the warning.
- **Cost:** The second history makes the job unhealthy for 15 minutes, if both of its steps fall between two polls. So does a mirror's first omitted archive of a file with one record, if the successor is still empty.
- **Open:** Across a restart the job assumes the first history, as the manual promises for rotations during a stop, and gives no warning.
