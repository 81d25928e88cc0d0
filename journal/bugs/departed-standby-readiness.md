# A standby that had left made the leader unready in an etcd outage

- **Found by:** an independent check, r2e 3. A regression of `isolated-leader-readiness.md`.
- **Symptom:** A standby was replaced by one at another URL. In a later outage of etcd, the leader's `/readyz` was 503, so a load balancer had no backend for reads.
- **Cause:** Every standby of the term counted as a possible successor, also one whose registration had ended long before.
- **Fix:** One whose registration is gone while the leader's lease is confirmed was not elected, so its silence does not count. It is still probed, in case it returns.
- **Test:** `test_standby_that_left_before_an_outage_does_not_make_the_leader_unready`.
- **Cost:** A fully isolated leader stays ready if no standby was registered when it was cut off.
