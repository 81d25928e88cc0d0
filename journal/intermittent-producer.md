# An intermittent producer is counted twice

- **Found by:** an independent check, r3h 2; a regression of [the batch filter](batches-beside-steady-input.md).
- **Symptom:** A job with a peak load of 5.3 slots took 15 subtasks instead of 10 to 12.
- **Cause:** The mean rate of the short writes is also added to the samples of the long ones.
- **Fix:** None. The filter stays, because jobs with batches lagged without end before it.
- **Test:** `test_demand_of_short_and_long_writes_does_not_exceed_their_peak_rate` is expected to fail.
- **Cost:** None.
