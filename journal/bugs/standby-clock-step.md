# A standby coordinator's clock step expired savepoints

- **Found by:** an independent check, r3d 1.
- **Symptom:** Ten minutes after a takeover by a coordinator whose clock had stepped 8 days ahead, a new savepoint was gone.
- **Cause:** The expiry clock was first read at the first commit, so an earlier step counted as downtime.
- **Fix:** Every coordinator reads it at each heartbeat.
- **Test:** `test_coordinator_without_a_log_watches_its_clock`
- **Cost:** None.
