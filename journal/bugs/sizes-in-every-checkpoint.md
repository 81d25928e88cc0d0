# A restart overfilled a disk with state that had just grown

- **Found by:** a review; left open by [the previous fix](state-fit-at-a-start.md).
- **Symptom:** A start or a recovery placed state by its sizes up to 3 s before the checkpoint.
- **Cause:** A checkpoint logged the sizes of the last periodic load report.
- **Fix:** A worker adds a forward group's sizes to any checkpoint at which they differ by over 1 MiB from its last report. Record counts keep their period.
- **Test:** `tests/engine/worker/test_size_changes.py`, and `test_resumed_job_counts_state_that_grew_after_the_last_report`.
- **Cost:** Workers sum their key group sizes at every checkpoint. While state changes that fast, each checkpoint sends 10 bytes and logs 4 per key group.
- **Left:** A checkpoint of 0.4 has only totals. Its key groups' sizes are known only once its segments are read.
