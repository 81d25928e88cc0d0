# A clock that was briefly ahead expired savepoints

- **Found by:** an independent check, s1-clients 7.
- **Symptom:** After a coordinator's clock was 8 days ahead for 1 s, `rollback --state` found no savepoint.
- **Cause:** A checkpoint expired savepoints by its commit time, which follows a forward step and never returns.
- **Fix:** A checkpoint carries the time of the [expiry clock](expiry-clock.md) where that is earlier, and restores are admitted by it. Creation times still follow a step at once, which [the first attempt](coordinator-clock-step.md) had broken. An error that lasts 10 minutes cannot be told from downtime.
- **Test:** `tests/cluster/coordinator/test_savepoint_expiry.py`
- **Cost:** No savepoint is freed in a coordinator's first 10 minutes, in which each checkpoint has 23 more bytes.
