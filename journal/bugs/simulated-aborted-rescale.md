# A simulated aborted rescale was a "migration"

- **Found by:** an independent check, dashboard 7.
- **Symptom:** The history listed aborted scale-ups as "migration (aborted)".
- **Cause:** It recorded the unchanged parallelism.
- **Fix:** It records the requested one, as `bench` does.
- **Test:** `test_job_recovers_from_a_fault_during_a_rescale` in `tests/scenario/simulator/test_simulation.py`.
- **Cost:** None.
