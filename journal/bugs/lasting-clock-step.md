# A lasting clock step expired savepoints

- **Found by:** an independent check, s1-clients 7; left open by [the expiry clock](savepoint-expiry-clock.md).
- **Symptom:** Savepoints were gone 10 minutes after a coordinator's clock had stepped 8 days ahead.
- **Cause:** Every forward step counted as possible downtime, although a running process measures the elapsed time itself.
- **Fix:** A step after the confirmed start counts only after 7 days. By then earlier savepoints have expired by elapsed time, and later ones are not due before.
- **Test:** `tests/cluster/coordinator/test_savepoint_expiry.py`.
- **Cost:** After a pause of the virtual machine, or several steps, savepoints stay up to 7 days longer. For 7 days after a step, each checkpoint has 23 more bytes.
- **Left:** A coordinator that starts with a wrong clock, which looks like downtime. [Output](lasting-clock-step-and-output.md) has a fix of its own.
- **The store's time was not used.** A local directory has the coordinator's clock. MinIO already answers `RequestTimeTooSkewed` to a request that is 16 minutes off.
  So it would add little except on a network file system.
