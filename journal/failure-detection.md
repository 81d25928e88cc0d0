# Detecting lost nodes and coordinators

## Problem

A stall of *L* seconds keeps a job with steady freshness *f* at utilization *u* over its 5 s target for about
(*L* + *f* − 5) / (1 − *u*) seconds. At *f* = 2.2 and *u* = 0.75, each second of detection beyond the first costs four. A
false alarm rolls back the whole job. The reproductions also showed three faults that heartbeats never reveal: a node
without the store blocked its job for good, a one-way packet drop cost 132 s, and a stopped worker 62 s.

## Nodes

The limit is set by the longest harmless pause, not by the network. TCP repeats a lost packet after 0.2 and 0.6 s, and
heartbeats are 0.25 s apart, so less than 0.85 s cannot outlast two losses. The minimum timeout is therefore 1 s.

| Option | Result |
| --- | --- |
| A fixed 3 s (before) | Two more seconds of stall, so about 8 s over the target for each silent node (calculated) |
| A fixed 1 s | Not run. It leaves no margin on a loaded machine, such as one that runs the tests |
| 3.5 times the longest recent gap, from 1 to 4 s (chosen) | A paused node was dropped after 1.0 s in `deep-faults` on 32 cores. |
| Asking the kernel, by TCP acknowledgements | Rejected: a stopped process still acknowledges |
| Indirect probes through other agents, as in SWIM | Not built. A node that the coordinator cannot hear stalls its jobs whoever else hears it. A new connection from the coordinator gives the same protection against a run of lost packets |

Time in which the coordinator did not run is not counted. If most nodes are silent together it waits 10 s, and afterwards
gives agents 2.5 s to reconnect; otherwise the first node to return would receive every subtask.

A job of 8 workers on four nodes ran for 61 minutes without a rollback, on 8 cores whose load average was 48 on average
and 173 at its peak (measured once, with the first version of the store's detector). That says little about the goal of one false alarm in 750 node-days. That depends on how often a
fleet's machines pause for over 0.75 s without warning, which was not measured.

## Partial failures

Each detector looks for evidence that load cannot produce.

**Links.** Heartbeats between workers would be quadratic, and user code that holds the GIL delays them. A short
`TCP_USER_TIMEOUT` also fires when the receiver only stops reading. The kernel's retransmission counter has neither
problem, and reading it sends nothing. Six connection attempts, which only the other kernel must answer, confirm it. The
same check runs while a rescale opens its connections, so a bad new node now aborts the rescale before its switch.

The first version avoided a vertex cover of all broken links. Reading it again showed that a one-second interruption of
the whole network would then have the controller replace most nodes. One interruption now costs at most one node.

**The store.** A timeout cannot tell a node without the store from a slow store: with delays of 0 to 1.2 s, three probes
all miss 0.75 s in 17% of the cases (calculated). So the node's probes race against five consecutive writes by the
coordinator, which needs no knowledge of the store's latency.

That was not enough. It assumed that a slow store is slow for everyone. On 60 machines, 49 nodes uploaded 3 GB through
links of 200 MB/s in all. Their probes queued behind their own uploads, while the coordinator's did not. 21 attempts in
a row ended with a false verdict, each restarting the uploads. Now only a failed probe, or 10 s without a reply, makes
a suspect, and every other suspect or recent verdict multiplies the wait by 8. The price is that silently dropped packets
to the store take 5 to 10 s to detect (calculated from the client's timeouts).

**Stopped workers.** Silence cannot tell a stopped worker from a long call, but the process state can. The worker is
replaced on its own slot, since leaving the node would cost capacity for a node's start-up time.

Measured with one network namespace per node, etcd, MinIO and TLS, at 25 events/s on 8 cores with a load average of 33.
One run, with right output. The figures before are those of the reproductions.

| Fault | Before | Longest gap in output | Largest latency |
| --- | --- | --- | --- |
| A silent node, for comparison (another run; dropped after 1.45 s) | Over 3 s | 2.8 s | 3.3 s |
| One worker stopped | 62 s | 2.4 s | 4.1 s |
| Packets dropped one way | 132 s | 2.9 s | 3.9 s |
| No route to the store, first version | Until the agent was killed | 4.5 s, of which 2.5 s after the detection | 5.6 s |
| The same, final version, at a load average of 20 | | 2.6 s | 3.0 s |
| A rescale onto a node whose packets are dropped | A pause of 9.5 s | A pause of 0.14 s | 1.3 s |
| Scale-ups beside an idle node without the store, at up to 160 events/s | 9 of 9 aborted | The node was tried once, as the last one, and refused in 0.02 s | 1.4 s |

## Coordinators

| Design | Result (measured in the fault campaign, on etcd and MinIO) |
| --- | --- |
| A standby takes a shard when its 3 s etcd lease expires | Output gap of 3.9 to 5.2 s after SIGKILL. 12.8 s once, when etcd also lost its quorum: each election restarts the lease timers |
| Coordinators also watch each other directly (chosen) | 1.2 s after SIGKILL, in one run of `faults.toml`; `fault-runs.md` has the campaign |

The first design assumed that a takeover needs agreement. It does not, because the manifest log fences. When a peer's
connection closes or is silent for 3 s, the others divide its shards by their sorted IDs, append their fences, and
replace the lease keys whenever etcd answers. Each broken connection triggers this once, and the lease key settles any
disagreement, so two coordinators that only cannot see each other do not keep fencing each other.

A coordinator acts on a peer's silence only if it hears an agent and reaches the store itself. In return, one that
fails either test stops sending heartbeats, which covers partitions that leave its lease intact.

A takeover rolls jobs back instead of resuming their attempts. That repeats at most one checkpoint interval of work,
and needs no retransmission between agents and coordinators.
