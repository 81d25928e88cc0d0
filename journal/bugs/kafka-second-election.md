# A second unclean election skipped messages

- **Found by:** an independent check, s1-connectors 6.
- **Symptom:** With `skip_deleted=True`, five messages were never read if no message came between two elections, or if
  the first replica returned.
- **Cause:** A rewind discarded the proof, and the search for the divergence recognized only a higher leader epoch.
- **Fix:** The proof is now a history: the first message of each of the last four leader epochs, and the last message. A
  message is unread if its epoch is not that of the history at its offset. A rewind keeps the history before the
  divergence.
- **Test:** The first two of `tests/engine/connectors/test_kafka_history.py`.
- **Cost:** A partition's proof grows from about 12 bytes to 40 to 110.
