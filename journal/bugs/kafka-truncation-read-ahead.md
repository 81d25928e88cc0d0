# A truncation under a merge's read-ahead stored a wrong proof

- **Found by:** an independent check, a lead of s1-connectors.
- **Symptom:** With `time` and `skip_deleted=True`, a rollback soon after a truncation skipped messages.
- **Cause:** The merge still held messages of the old log while the fetcher returned those of the new one, so a
  checkpoint had an offset of one and a proof of the other.
- **Fix:** After such a rewind nothing is fetched until the job has consumed it, and the proof covers only consumed
  messages.
- **Test:** `test_rollback_after_a_truncation_of_messages_that_a_merge_read_ahead` in
  `tests/engine/connectors/test_kafka_history.py`.
- **Cost:** None.
