# A corrected clock step disabled the check for future times

- **Found by:** an independent check, r2d 4; a regression of [this fix](slow-node-clock.md).
- **Symptom:** After the coordinator's clock was a year ahead for 1 s, a record 30 days ahead was accepted.
- **Cause:** Epochs carried the time of `SteadyClock`, which needs ten times the step to return.
- **Fix:** They carry at most the system time.
- **Test:** `test_epochs_carry_the_system_time_after_a_corrected_forward_step`.
- **Cost:** One clock read per epoch.
