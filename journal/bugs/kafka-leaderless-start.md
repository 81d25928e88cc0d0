# A new job read nothing while one partition had no leader

- **Found by:** an independent check, s1-connectors 11.
- **Symptom:** The job was `failing`, without output from the other partitions.
- **Cause:** The query for the partition's start offset raised after 10 s.
- **Fix:** Such a partition starts at offset 0, and its proof stores the start position. Once it has a leader, the
  offsets before that position are a gap. `latest` is stored as the current time.
- **Test:** `test_new_job_starts_a_partition_without_a_leader_later` in `tests/engine/connectors/test_kafka.py`.
- **Cost:** For such a partition, `latest` depends on message timestamps.
- **Retest:** an independent check (retest2 9) showed that this silently skipped later messages with older timestamps. That is worse than a delayed start, so it is undone for `latest`.
- **Open:** When the leader returns during a stop, a message from before the submission and a later one with an old timestamp differ only in their leader epochs.
  That needs the partition's epoch at the submission, which confluent-kafka 2.17 exposes in neither `PartitionMetadata` nor `TopicPartitionInfo`. The delayed start loses nothing.
