# Freshness ignored a database that had lost its cursors

- **Found by:** the promise check (K10).
- **Symptom:** `status` stayed fresh until 15 s after the sink's next output, although the table was empty.
- **Cause:** Only a repetition reported the loss, and the sink postpones that for a restore.
- **Fix:** A waiting sink reports the time of its first output, at each retry or checkpoint. It still writes nothing.
- **Test:** `tests/engine/connectors/test_postgres_lost_cursors.py`, `test_loss_of_an_idle_sink_counts_until_a_checkpoint_without_its_report`.
- **Cost:** A table that has its rows but no cursors counts as empty. The seconds before the next verification remain, and cannot be removed:
  an unreachable or unqueried database that has lost rows looks like one that has not.
