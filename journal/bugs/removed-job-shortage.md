# A removed job's shortage outlived it

- **Found by:** an independent check, overshoot 8.
- **Symptom:** For 12 minutes after a job that did not fit was cancelled, no backlog got subtasks, although 3 of 4 nodes were free.
- **Cause:** `ControlLoop.remove_job` kept the job's shortage.
- **Fix:** It removes it.
- **Test:** `tests/control/test_loop.py`.
- **Cost:** None.
