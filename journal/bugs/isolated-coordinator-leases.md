# Shards were handed to a coordinator that could not run them

Found by an independent check, s1-clients 1. A coordinator that reached etcd, but whose port or store was cut off, lost its shard to its
peer and got one back 8 s later. That shard's jobs stopped, or rolled back every 10 s.

Cause: the fair share counted every registered coordinator. Fix: a shard is released only for peers that have been connected and working
for 5 s. An isolated coordinator leaves free shards to the others, and releases its own once it has seen a working peer for 5 s. After a
failed log request it counts as isolated until a write succeeds.

Tests: the last two in `tests/cluster/coordinator/test_leases.py`. Cost: in a cluster without nodes, a free shard waits up to 5 s while a
registered peer is unreachable.
