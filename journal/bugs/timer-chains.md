# The third timer operator of a chain fired early

- **Found by:** an independent check, eventtime N10.
- **Symptom:** After `sort_by_time` and a timeout, a collector of 4 s emitted three collections instead of one.
- **Cause:** A timer that a record fires gave its result the reached time of a source record, which includes `max_delay_s`.
  If that record was itself a result, the next operator did not subtract the delay again.
- **Fix:** The result's watermark is set to the timer's time, whatever its position.
- **Test:** `test_third_timer_operator_fires_after_all_earlier_results` in `tests/engine/worker/test_total_order.py`.
- **Cost:** None.
