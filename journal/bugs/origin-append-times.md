# A lagging series timed out although it had input throughout a stop

- **Found by:** an independent check, r2g 2. It was a regression of the fix for [open windows after a stop](idle-timeout-during-a-stop.md).
- **Symptom:** A series' lag grew by over `idle_timeout_s` during a stop, and an outage followed. All 50 ordered records after it were late.
- **Cause:** An append time over `max_delay_s` after the event time counted as an upper bound of the arrival. But the origin can set it,
  as with `rsync --times` or Kafka's `CreateTime`, and the record can arrive any time later.
- **Fix:** That fix is undone.
- **Test:** `test_series_with_origin_append_times_whose_lag_grew_holds_the_watermark` in `tests/cluster/coordinator/test_unobserved_arrivals.py`.
- **Cost:** A lagging series that ends during a stop holds the last windows open again.
