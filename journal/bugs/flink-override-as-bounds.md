# Another client's Flink rescale was reverted

- **Found by:** an independent check, interfaces 3.
- **Symptom:** With `--publish`, another client's second rescale was reverted.
- **Cause:** The report had the override as bounds, which came back as the user's.
- **Fix:** The report has only the user's settings. A manual rescale against an override is refused in the history.
- **Test:** `test_reported_settings_do_not_turn_an_override_into_bounds` in `tests/flink/test_job.py`.
- **Cost:** None.
