# Two random graphs reordered results in a replay

- **Found by:** a review, with seeds 710 and 729 of the random graphs. They stay open. Both also fail on 85c4b5f, and neither fails in every run.
- **Symptom:** In an operator that gets timer or window results beside other records, a later record preceded results only in the live run.
- **Cause:** Probably [a gap that counts as an unconfirmed jump](jump-wait-in-a-recovery.md). The producer pauses for 4 s. In seed 710, that is 20 s of event time,
  which outruns the clock. Seed 729 has restarts, after which records are read late. The failed runs' input was not kept, so this is an inference.
- **Fix:** None. Waiting at such jumps stopped timely records for up to 10 s.
- **Test:** `test_result_precedes_the_record_after_a_gap_in_a_recent_backlog` in `tests/known_issues/test_order.py` shows that mechanism.
