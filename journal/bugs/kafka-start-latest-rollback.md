# An early rollback of `start="latest"` skipped messages

- **Found by:** an independent check, s1-connectors 2.
- **Symptom:** With a checkpoint interval of 30 s, a new job read 20 messages and lost them in a rollback.
- **Cause:** The start offsets were stored only with the next regular checkpoint, so the next attempt resolved `latest`
  again.
- **Fix:** The epoch that gives a source its first partitions is a checkpoint, and later epochs wait for its commit.
  With `latest`, that epoch reads nothing.
- **Test:** `tests/cluster/coordinator/test_start_offsets.py`, and
  `test_epoch_that_resolves_the_latest_offset_reads_nothing` in `tests/engine/connectors/test_kafka_positions.py`.
- **Cost:** A job pauses for one commit when a source gets its first partitions.
