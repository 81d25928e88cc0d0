# Partitions without root

## Problem

`bench` must cut any role off from everything, without root. Network namespaces and nftables need root.

## Options

| Option | Outcome |
| --- | --- |
| SIGSTOP | Tests a pause. A partitioned process keeps running and acting on stale beliefs |
| A proxy on every connection | Not built: it copies all data traffic and cannot cut off SQLite or a directory store |
| A gate in the transport and both stores, switched by a file | Chosen for our own processes |
| Proxies on etcd's client and peer ports | Chosen for etcd |

The gate holds frames and releases them in order, as TCP does when a partition heals. Store requests wait both before
and after they apply, so some writes time out although they took effect. The gate does not cover a connector's own connections, so a partitioned worker can still
reach PostgreSQL, which is the harder case for fencing.

A proxy in front of an etcd member sees only its incoming connections. The others' proxies recognize its outgoing ones
by the `X-PeerURLs` header of Raft requests.

## Out of the product's code

At first the transport, both stores and the API server called the gate, at the cost of a clock read per frame in production.
Passing wrapper objects was not enough to remove it, because workers and the garbage collector are separate processes that open
their own stores. `bench` now sets `STREAMSCALE_PRELOAD`, and `scenario/bench/partition.py` wraps ten functions as their modules
are imported, only in scenarios with a partition. It depends on private names, and a test fails if one is renamed.
