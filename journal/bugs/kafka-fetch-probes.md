# Without topic IDs, a running job missed a re-created topic

- **Found by:** a review of [kafka-recreated-without-id.md](kafka-recreated-without-id.md).
- **Symptom:** If the new partition passed the old offset between two fetches, the job silently continued at that offset.
- **Cause:** Only a new assignment checked the last message that was read.
- **Fix:** If the brokers report no topic ID, fetched messages are returned only after a second client has fetched the last read message again. Another message at its offset is a lost position.
  If compaction or retention has removed that offset, nothing distinguishes the topics.
- **Test:** `test_running_job_reads_a_longer_recreated_topic_from_its_start` in `tests/engine/connectors/test_kafka_logs.py`.
- **Cost:** On brokers before Kafka 2.8, one more connection, and per read one more round trip with up to 64 KiB or one batch per partition.
  160,000 messages from a scripted broker on loopback took 1.5 s, against 1.6 s before (one run each).
