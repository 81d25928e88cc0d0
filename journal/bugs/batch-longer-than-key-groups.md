# A batch that was longer than its key groups lost rows

- **Found by:** an independent check, r3a 1.
- **Symptom:** A custom sink passed `part.batch.repeat(counts)` to `PostgresSink` with unchanged `key_groups`. The rows beyond their length were lost silently.
- **Cause:** The statement padded the key groups with nulls, and inserted only the rows of advanced key groups.
- **Fix:** `publish` repeats the call's key groups up to the batch's length, so it advances the same cursors as before. It refuses records without any key group.
- **Test:** `test_repeated_batch_needs_no_new_key_groups`, and the next one.
- **Cost:** A sink that adds a row to an empty part stalls; that row was lost before.
