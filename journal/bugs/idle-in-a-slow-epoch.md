# A slow epoch made a source with input idle

- **Found by:** an independent check, eventtime N6.
- **Symptom:** After a 40 MB upload or a call of 15 s, 8 and 6 records of a source that flushed within its timeout were late.
- **Cause:** The report of an epoch that completed after a later one was dropped, and input was dated by the start of its
  epoch.
- **Fix:** Reports name the last epoch with input. Input is dated by an interval, from the start of the previous epoch to the
  completion of its own. Timeouts take the shortest possible silence, and outages the longest.
- **Test:** `test_input_of_an_epoch_that_completes_after_the_next_restarts_the_timeout` and the test after it in
  `tests/cluster/coordinator/test_idleness.py`.
- **Cost:** A timeout ends later by about three epochs' latency.
