# A custom sink's second call for one table lost rows

- **Found by:** a review.
- **Symptom:** If a custom sink passed a part to one table in several calls, each call that shared a key group with an earlier one was skipped.
- **Cause:** The first call had advanced that key group's cursor.
- **Fix:** Within one `publish`, such calls are numbered, and each number has its own cursors. A call with an equal batch keeps its number,
  so a sink's own retry loop repeats nothing. A refusal would come too late: after the first call, the corrected sink's whole part counts as published.
- **Test:** `test_part_can_reach_one_table_in_two_calls` and `test_retry_of_several_calls_writes_each_record_once`.
- **Cost:** A digest of each batch of a custom sink, and cursor rows for each number. A retry whose calls for one table differ can lose or repeat rows.
