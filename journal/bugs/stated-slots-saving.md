# Missing capacity counted as a saving with `--static-slots`

- **Found by:** an independent check, dashboard 2.
- **Symptom:** A job that lagged on 2 slots of a stated 20 showed a saving of 90%.
- **Cause:** Only the estimated allocation left out capacity that a lagging job lacked.
- **Fix:** For the time in which a job lagged with more load than its slots serve, its stated allocation counts as the slots that it held.
- **Test:** `test_stated_slots_that_a_lagging_job_lacks_are_no_saving`, formerly an expected failure
- **Cost:** None.
