# A coordinator without etcd kept its jobs out of control

- **Found by:** an independent check, s2-clients 3.
- **Symptom:** An accepted `cancel` had no effect, and a new controller reported the job as `unknown`, for as long as only the owner was cut off from etcd.
- **Cause:** Peers never claimed an expired lease of a shard that a healthy peer still ran.
- **Fix:** A peer claims it after 15 s in which its own lease was confirmed and it was not isolated. An outage for all coordinators still moves nothing.
- **Test:** `test_shard_of_a_peer_that_stays_without_a_lease_is_claimed`
- **Cost:** The shard's jobs roll back once.
