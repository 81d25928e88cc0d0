# The traffic was outdated after a rescale

- **Found by:** an independent check, dashboard 6.
- **Symptom:** After a step from 50 to 700 records/s, 49/s was shown for at least 9 s.
- **Cause:** Each rescale started a new window.
- **Fix:** The window continues.
- **Test:** `test_arrival_rate_follows_the_traffic_through_consecutive_rescales` in `tests/cluster/controller/test_reported_figures.py`.
- **Cost:** None.
