# After a stop, an outage did not wait for a series that always lags

- **Found by:** a review, which compared the watermarks of 700 random inputs with and without faults.
- **Symptom:** In 16 runs with stops or slow epochs, the watermark passed that of the undisturbed run during an outage.
- **Cause:** A lag that began between two distant polls was dated from the read after them, so it was not yet steady. That
  read also ended an earlier lag, since a backlog merges in order. A source reported a steady lag only of its lowest series.
- **Fix:** The lag is dated from the earlier poll, and only a recent record ends it there. A source reports that of any
  series that is not idle.
- **Test:** `test_lag_that_started_between_two_distant_polls_is_steady_as_early_as_otherwise` and the two tests after it in
  `tests/cluster/coordinator/test_idleness.py`.
- **Cost:** A series that lags right after a long stop holds the watermark through an outage, until it delivers in order
  again.
