# Detecting lost nodes and coordinators

## Problem

Output must resume within 6 s of a silent node or a lost coordinator, without false failovers on a busy machine.

## Nodes

A closed connection is a lost node at once; silence is one after 3 s, or six heartbeats. Two corrections keep a
coordinator from blaming the nodes for its own trouble. Time in which it did not run is not counted. If all nodes are
silent together it waits 10 s, and afterwards gives agents 2.5 s to reconnect; otherwise the first node to return would
receive every subtask.

## Coordinators

| Design | Result (measured in the fault campaign, on etcd and MinIO) |
| --- | --- |
| A standby takes a shard when its 3 s etcd lease expires | Output gap of 3.9 to 5.2 s after SIGKILL. 12.8 s once, when etcd also lost its quorum: each election restarts the lease timers |
| Coordinators also watch each other directly (chosen) | 1.2 s after SIGKILL, in one run of `faults.toml`; `docs/guarantees.md` has the campaign |

The first design assumed that a takeover needs agreement. It does not, because the manifest log fences. When a peer's
connection closes or is silent for 3 s, the others divide its shards by their sorted IDs, append their fences, and
replace the lease keys whenever etcd answers. Each broken connection triggers this once, and the lease key settles any
disagreement, so two coordinators that only cannot see each other do not keep fencing each other.

A coordinator acts on a peer's silence only if it hears an agent and reaches the store itself. In return, one that
fails either test stops sending heartbeats, which covers partitions that leave its lease intact.

A takeover rolls jobs back instead of resuming their attempts. That repeats at most one checkpoint interval of work,
and needs no retransmission between agents and coordinators.
