# A leader without etcd kept answering from frozen records

Found by an independent check, s1-clients 3. After a standby had taken over, the old leader still answered `/readyz` and reads.
`read` missed a new job, and `delete` removed a resumed job without `--force`.

Cause: only etcd's reply ended a term. Ending it at the lease's timeout was rejected: `read` and `status` must work in an outage for all.
Fix: standbys register their URLs. A leader whose lease may have expired probes their `/healthz`, and becomes a standby once one has a
confirmed lease. Until then it marks its responses. The client prefers another controller's response, and never verifies a change with
a marked one.

Test: `tests/cluster/controller/test_successor.py`. Cost: a lease for each standby; in an etcd outage, each read tries every controller.
