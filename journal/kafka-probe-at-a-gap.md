# A transaction marker hid a re-created topic

- **Found by:** a review of [kafka-fetch-probes.md](kafka-fetch-probes.md).
- **Symptom:** Without topic IDs, the start of a new topic was silently skipped if it had a marker or an aborted message at the last read offset.
- **Cause:** The probe took any gap at that offset for compaction.
- **Fix:** At a gap, the probe continues with the earlier messages of the stored history. It also fetches aborted messages: a committed one never becomes one.
- **Test:** `test_recreated_topic_with_a_transaction_marker_at_the_last_read_offset_is_read_from_its_start`, and the three after it.
- **Cost:** Up to four more round trips after such a gap.
- **Open:** If the new log has no message at any offset of the history, it equals the old one after compaction, which must continue.
  A checkpoint of 0.4 has only the last message, so one gap suffices until the partition is read again (an independent check, r3b, find 4).
  `test_recreated_topic_with_a_gap_at_the_only_known_offset_is_read_from_its_start` is an expected failure.
