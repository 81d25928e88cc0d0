# A lagging partition delayed the timely ones' records

- **Found by:** an independent check, r2a 2. It is a regression of the [in-band watermarks](../in-band-watermarks.md).
- **Symptom:** Beside a partition with a steady lag, timely records were committed late by that lag less `idle_timeout_s`.
- **Cause:** Each cut ended where the lagging series' last record stops holding the steps, although that series kept the watermark within its ceiling.
- **Fix:** There is no crossing while an active series has no record beyond the ceiling.
- **Test:** `test_lagging_partition_within_the_ceiling_delays_no_timely_record` in `tests/engine/operators/test_in_band_progress.py`.
- **Cost:** None.
