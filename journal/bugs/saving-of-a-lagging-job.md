# Missing capacity counted as a saving

- **Found by:** an independent check, dashboard 2.
- **Symptom:** A saving of 68% was shown beside a lag of 41 s.
- **Cause:** The static size followed demand that was not served.
- **Fix:** While a job lags, its estimated static size is at most what it holds.
- **Test:** `test_load_that_was_not_served_does_not_raise_the_static_allocation` in `tests/cluster/controller/test_reported_figures.py`.
- **Cost:** None.
