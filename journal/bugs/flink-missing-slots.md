# A Flink job with too few slots was never autoscaled

- **Found by:** an independent check, interfaces 7.
- **Symptom:** A job with fewer slots than it requested stayed `rescaling`.
- **Cause:** The difference was adopted as a rescale without a deadline.
- **Fix:** It ends after `--rescale-timeout-s`, unless it is another client's override, and upper bounds above `--bounds` are lowered.
- **Test:** `test_job_with_fewer_slots_than_it_requested_is_autoscaled` in `tests/flink/test_job.py`.
- **Cost:** None.
