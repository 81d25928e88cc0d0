# The control plane with thousands of jobs

All figures are single measured runs of `python -m benchmarks.control_plane`: real controllers, coordinators and a
three-member etcd; real agent code with stand-in workers, 125 agents to a process; a directory store on tmpfs.

## 1,000 jobs on a shared 8-core machine

| Change | Before | After |
| --- | --- | --- |
| Garbage collection in a child process instead of a thread | Longest steady commit gap 3.7 s; leases expired three times | 1.6 s |
| The agent also waits for jobs whose checkpoint is due but not started | 1,031 PUT/s for 250 nodes | 356 PUT/s |
| Python's collection threshold at 100,000 instead of 700 | 0.26 to 0.29 cores for 500 jobs | 0.23 cores |

The first two were applied together, and are attributed by their mechanisms. The collector's eight threads competed
with the event loop for the GIL. The agent had waited only for checkpoints that it had seen start, but a node's jobs
belong to several coordinators, and a small job can finish before the next one's command arrives. Stand-in workers
answer at once, so they show the worst case.

## 4,000 jobs and 1,000 nodes on a shared 32-core machine

| Measure | Result |
| --- | --- |
| Store writes | 1,249 PUT/s; the floor is one bundle per node, 1,000 |
| Longest time without an evaluation | 4.1 s |
| `streamscale status` | median 0.47 s, longest 0.61 s |
| Longest gap between a job's commits, at a 1 s interval | steady 1.59 s; controller killed 1.45 s; one of four coordinators killed 3.67 s |
| CPU | coordinators 1.9 cores in total, controller 0.63, etcd 1.24, garbage collector about 1 during a pass |

Coordinator CPU per job was the same as with 1,000 jobs, about 0.47 ms per second.

## 3,000 jobs on a saturated 8-core machine

With the machine 93% busy, the targets were missed: 1,622 PUT/s for 750 nodes, `status` up to 1.6 s, and steady commit
gaps up to 4.3 s. Two coordinator leases expired, and running coordinators lost three shards. A free shard is now left
alone while a responsive peer reports that it runs it.

## 10,000 jobs and 2,500 nodes: first attempts

- Through the API, submissions slowed to about 25 a second because the controller used a full core. The run was
  stopped with 6,448 jobs running, and no rollback or failover.
- With all 10,000 records written at once, the leading controller lost its lease about every 15 s, and only 772 jobs
  started. The likely cause is that each cycle sent thousands of metadata writes at once, behind which the lease's
  renewal timed out. A term now has at most 32 writes in flight. With that, 3,000 jobs written at once were running
  after 28 s under one leader.

A later run of 10,000 jobs with that cap, on a quiet 32-core machine, had not finished after 400 s and was stopped.

## 10,000 jobs and 2,500 nodes: reached

[The controller's changes](controller-scale.md) have their own entry. From the second row on, the benchmark is harder:
jobs are submitted through the API before any node joins, and a node's jobs belong to different coordinators. The first
row has 8 coordinators and the others 10. All ran on 32 cores.

| Version | Other load | Start | Oldest evaluation | Longest `status` | PUT/s | Result |
| --- | --- | --- | --- | --- | --- | --- |
| Before these changes; records written 20 s after the agents start | Heavy | 33 s after the last record | 7.7 s | 2.23 s | 4,669 | 185 bundles per node were left. Without the delay, etcd timed out |
| `a932122`: steady cost, index | Some | Never | | | | 19 terms, 500 jobs started |
| With a shorter GIL switch interval | Heavy | 89 s | 8.5 s | 1.55 s | 2,950 | After a failover each new leader lost its lease; 80 bundles per node |
| `9cd5a8b`: bounded bookings, batched archive, collector | None | 76 s | 7.5 s | 0.74 s | 3,002 | A bug in the benchmark lost the commit gaps |
| `5c0489b`: polled nodes | The vCPUs waited 1,636 s in 290 s | 118 s | 11.2 s | 1.70 s | 4,919 | One lost term, 8,893 expired node leases, 747 rollbacks; timed out |
| `26d02b7` | Others at its start | 57 s | 7.5 s | 0.67 s | 2,824 | No lost term, node lease or heartbeat; see [the first round's results](first-round-results.md) |

So the earlier conclusion, that the controller's CPU alone kept 10,000 jobs from starting, was wrong. They started when
the nodes had joined first. What failed was the lease, under bursts of work.

### Garbage collection

The collector fell behind 3,000 new bundles a second. On 20,000 bundles in a directory, on the shared 8-core machine:

| Header reads | Bundles deleted per second |
| --- | --- |
| 64 threads | 3,300 |
| A pool of one thread | 6,300 |
| No pool (kept for directories; S3 has 128 threads, not measured) | 13,300 |

### Shards after a coordinator's loss

The survivors adopt its shards before its registration expires. The fair share still counted it, so they released eight
shards to each other, and each move rolled 250 jobs back. Rebalancing now waits for that lease. The four shards of one
coordinator caused 10 or more takeovers before, and cause 4.

### Heartbeats

Every agent sent two heartbeats a second to every coordinator: 50,000 a second, and the only steady cost that grew with
the square of the fleet. A coordinator now polls, every 4 s, the nodes to which it has sent no command for 10 s. Its first
100 nodes always send heartbeats, which is how it detects its own isolation. A command restores the 3 s timeout.

Coordinators went from 7.04 to 6.44 cores and agents from 9.5 to 7.4, but on different machines and with other changes
between them. A job still costs its coordinator 0.54, 0.60 and 0.64 ms a second at the three sizes. The remaining polls
and less batching per node are the likely causes; the profile has no dominant function.

The first version offered a recovery only the nodes heard within 2 s. Nodes that connect together are polled together,
so half of the time no polled node was a candidate. They now qualify between polls. The price is that a recovery can
choose a node that went silent up to 6 s earlier, and lose another 3 s.
