# A full cluster scaled down paused, advisory and no-scale-down jobs

- **Found by:** an independent check, scaling 4.
- **Symptom:** A job with a backlog went from 4 subtasks, set by hand, to 1 when another job found the cluster full.
- **Cause:** The control loop reclaimed a backlog's subtasks by itself, after the policy had applied the user's controls.
- **Fix:** It reclaims nothing from a paused, advisory or static job, and in a period without scale-down only withholds new subtasks.
- **Test:** `tests/control/test_loop.py`.
- **Cost:** The other job stays too small for longer.
