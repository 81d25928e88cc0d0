# A timer fired between results of its own time

- **Found by:** a review (K6), and reproduced by an independent check, eventtime K6.
- **Symptom:** A timer at the time of 20 results of one window fired 20 times instead of once.
- **Cause:** A result counted as a watermark of its own time. So did the watermark of a window that had fired for only some keys.
- **Fix:** Both are 1 ms lower. The result of a timer that was already due when a record set it has that record's watermark.
- **Test:** `test_timer_fires_after_all_window_results_of_its_time` and the next test in `tests/engine/worker/test_total_order.py`.
  The two sequential oracles had the same rule as the engine, and were corrected.
- **Cost:** Such a timer waits until the window has fired for all keys.
