# In-band results passed one stage at a time

- **Found by:** an independent check, r2a 3. It is a regression of the [in-band watermarks](in-band-watermarks.md).
- **Symptom:** 250 timers per second passed four stages that each handle 400. The job committed about 120 per second.
- **Cause:** All running epochs shared a ceiling of three firing limits. The first used it up, and the others were empty until its report.
- **Fix:** While ceilings stop the sources, each epoch's ceiling is one limit above the previous one's, up to the sum of the running epochs' limits.
  The case also needed [the count of due timers](bugs/in-band-due-timers.md).
- **Test:** `test_every_running_epoch_of_a_backlog_fires_about_one_limit` in `tests/cluster/coordinator/test_ceilings.py`.
- **Cost:** If the sources pause within a backlog, one epoch can fire the limits of all running ones.
