# After a failover, the policy used the wrong disk size

- **Found by:** an independent check, scaling 2.
- **Symptom:** In a pool, state grew to 75 MB on a disk of 45 MB, or was split although it fitted.
- **Cause:** A job kept the disk size from its creation, which after a failover was the controller's option, and otherwise that of the next idle agent.
- **Fix:** The policy uses the smallest disk that holds the job's state, and follows every change. A pending job follows the next node's.
- **Test:** `tests/control/test_loop.py`.
- **Cost:** One small disk among a job's nodes raises its parallelism for state.
