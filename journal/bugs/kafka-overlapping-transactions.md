# Overlapping Kafka transactions stopped the watermark

- **Found by:** an independent check, connectors 3.
- **Symptom:** With two producers that commit in turn, no window closed and freshness grew without bound.
- **Cause:** Some transaction was always open, so the partition was always blocked, and the time up to which it counted
  as read never advanced. That time limits the watermark.
- **Fix:** `TransactionTracker` samples the high watermark. Once the last stable offset passes a sample, the partition
  is complete up to that sample's time.
- **Test:** `test_overlapping_transactions_advance_the_watermark` in `tests/engine/connectors/test_kafka_positions.py`.
- **Cost:** One more ListOffsets request per poll while a transaction is open.
