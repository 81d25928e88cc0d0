# A frozen Kafka broker was reported as a truncation

- **Found by:** a review, which froze one broker of librdkafka's mock.
- **Symptom:** If a broker kept its connections and did not reply for 10 s, the job failed with "was truncated", and advised `skip_deleted=True`.
  A query for a start time that timed out was repeated for the latest offset, which would skip the messages between them.
- **Cause:** For a `list_offsets` request that times out, librdkafka 2.17 reports no error, but the offset -1001. The monitor took it for an end offset.
- **Fix:** That offset counts as a failed request: the partition is unavailable, and a query fails.
- **Test:** `tests/engine/connectors/test_kafka_frozen_broker.py`.
- **Cost:** None.
