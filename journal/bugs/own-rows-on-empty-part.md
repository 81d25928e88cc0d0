# A custom sink's own rows stalled on an empty part

- **Found by:** an independent check, r3j 7.
- **Symptom:** A sink with an audit row for each part failed in every retry.
- **Cause:** A part whose records are all dead letters has no key group whose cursor could cover that row.
- **Fix:** Such rows get the key groups of the committed part, which no other part of the epoch has.
  Not passing the empty part, as in 0.4, would leave a second database without the part's cursor.
- **Test:** `test_sink_with_an_audit_row_continues_after_a_dead_letter`, and the next one.
- **Cost:** None. A skipped part that cannot be decoded has no known key groups, so own rows are still refused for it.
