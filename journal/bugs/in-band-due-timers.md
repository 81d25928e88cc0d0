# The autoscaler did not see timers that a ceiling delayed

- **Found by:** an independent check, r2a 3. It is a regression of the [in-band watermarks](../in-band-watermarks.md).
- **Symptom:** A job with slow stages below its timers was 10 s late for a minute, and grew in four steps.
- **Cause:** The sources stop before a ceiling, so the input watermark stayed there, and no timer counted as overdue.
- **Fix:** The metric counts the timers that the records which were read ahead make due. That job now needs one rescale.
- **Test:** `test_timers_that_a_ceiling_delays_count_as_due` in `tests/engine/worker/test_in_band_order.py`.
- **Cost:** In a backlog, the metric includes timers that those records will postpone.
