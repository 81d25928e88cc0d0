# A job's decisions and its API endpoint failed with a math domain error

- **Found by:** random graphs on real processes, seeds 330 and 331 with disorder.
- **Symptom:** The controller logged "job evaluation failed", and `GET /api/v1/jobs/NAME` returned 500.
- **Cause:** If an operator emits nothing in its first interval after a rescale, its output ratio can round to about -1e-16. The rate of firings below it takes a square root of that.
- **Fix:** An output rate is never negative, also with a ratio from stored policy state.
- **Test:** `test_output_ratio_that_is_rounded_below_zero_gives_no_flow` in `tests/autoscaler/test_loads.py`.
- **Cost:** None.
