# A timer ignored the largest max_delay_s of its sources

- **Found by:** a review (K6), and reproduced by an independent check, eventtime K6.
- **Symptom:** While the source with `max_delay_s=60` was idle, a session ended live that the replay kept open.
- **Cause:** Records applied the largest delay, but the watermark was the plain minimum of the active sources' watermarks.
- **Fix:** For timers, each input's watermark is lowered to the largest delay first, whether that source is idle, ahead in a
  backlog, or restored.
- **Test:** `test_largest_max_delay_applies_to_timers` in `tests/cluster/coordinator/test_idle_operators.py`.
- **Cost:** Such timers fire later, by the difference of the delays.
