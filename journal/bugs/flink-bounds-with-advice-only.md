# A Flink job with "Advice only" was rescaled

- **Found by:** an independent check, interfaces 13.
- **Symptom:** `--bounds` rescaled a job that got "Advice only".
- **Cause:** Bounds take precedence over `advisory`, which was the only guard.
- **Fix:** The diagnosis itself blocks the write.
- **Test:** `test_bounds_do_not_rescale_a_job_that_gets_advice_only` in `tests/flink/test_job.py`.
- **Cost:** None.
