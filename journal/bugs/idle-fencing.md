# A coordinator that wrote nothing never learned that it was fenced

Found by an independent check, s1-clients 5 and 6. A replaced coordinator's delayed claim left a term without entries, so `read` withheld
committed output of an idle shard. An owner that was replaced during a pause in an etcd outage kept its runner, whose commands agents
dropped, and did not take over when its successor died.

Cause: only the write of an entry verified the term. Fix: a runner also verifies it after each second without an entry, and an adoption
first stops a runner that is fenced. The lease's holder then claims a new term. Without the metadata store, the fenced coordinator does
so after 5 s, if no later term has an entry and no peer runs the shard.

Tests: `test_idle_runner_stops_after_another_claim` and `test_abandoned_claim.py`. Cost: one read a second for each idle shard.
