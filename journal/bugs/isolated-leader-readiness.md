# A fully isolated leader stayed ready

- **Found by:** a review of the fix for s1-clients 3.
- **Symptom:** A replaced leader that reached neither etcd nor its successor answered `/readyz` with 200, so a load balancer
  kept sending it reads.
- **Cause:** An unreachable standby counted as one that had not been elected.
- **Fix:** A leader with an unconfirmed lease is ready only while every standby of its term answers that it has none either.
- **Test:** `tests/cluster/controller/test_successor.py::test_replaced_leader_is_not_ready_if_it_reaches_no_other_controller`.
- **Cost:** If etcd and a standby of the term are both down, no controller is ready. Reads at the leader's own URL still work.
- **Still open:** Those direct reads can be old. To the leader, "etcd and the standby are down" and "I am cut off and replaced"
  are the same silence, and reads must work in the first case. A leader that never saw a standby stays ready for that reason.
