# An intermittent producer was counted twice

- **Found by:** an independent check, r3h 2; a regression of [the batch filter](batches-beside-steady-input.md).
- **Symptom:** A job with a peak load of 5.3 slots took 15 or 16 subtasks, and 1,502 to 1,948 subtask seconds in three runs.
- **Cause:** The mean rate of the short writes was also added to the samples of the long ones.
- **Fix:** The sum is at most the highest rate that was measured in a batch. The job then took 12 or 13 subtasks, and 1,217 to 1,468 subtask seconds.
- **Test:** `test_demand_of_short_and_long_writes_does_not_exceed_their_peak_rate` in `tests/autoscaler/test_batches.py`.
- **Cost:** If steady input steps up to about the batches' peak rate, they count less until one has exceeded that rate, or as ordinary samples.
