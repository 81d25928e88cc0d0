# A simulation timed out on a busy machine

- **Found by:** a review of full test runs.
- **Symptom:** `test_fleet_spikes` exceeded its timeout of 20 minutes while the machine had several times more runnable processes than cores.
- **Cause:** It needs about 10 minutes of CPU time, so that guard against hangs was a limit on wall-clock speed.
- **Fix:** The three long simulations have an hour. Their scenarios, seeds and limits, which are in virtual time, are unchanged.
- **Test:** None; it changes only tests.
- **Cost:** A hang in them is reported later.
