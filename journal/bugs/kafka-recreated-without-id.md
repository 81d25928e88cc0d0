# Without topic IDs, a re-created topic's start was skipped

- **Found by:** an independent check, connectors 7 and its lead on the partition names of 0.1.
- **Symptom:** With `skip_deleted=True`, the first 200 of the new topic's 300 records were not read.
- **Cause:** The new topic counted as a truncation. Its leader epochs were not higher, so the search for the divergence
  returned the old offset.
- **Fix:** For a partition name without an ID, `is_other_topic` compares the history's messages with those at the same
  offsets and leader epochs. If none remains, a log whose first message is newer than the last one read is a new topic.
  A change of the ID makes a running job check.
- **Test:** `test_recreated_topic_without_an_id_is_read_from_its_start` in
  `tests/engine/connectors/test_kafka_history.py`.
- **Cost:** A few more fetches after a lost position.
