# An idle operator was named as the cause of a lag

- **Found by:** an independent check, dashboard 5.
- **Symptom:** With `--checkpoint-interval-s 15`, a light job was `lagging`.
- **Cause:** Its checkpoint interval exceeded its target.
- **Fix:** That cause is named first.
- **Test:** `test_checkpoint_interval_above_the_target_is_named_as_a_cause_of_lag` in `tests/cluster/controller/test_reported_figures.py`.
- **Cost:** None.
