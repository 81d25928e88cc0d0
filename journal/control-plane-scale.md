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

## 10,000 jobs and 2,500 nodes: not reached

- Through the API, submissions slowed to about 25 a second because the controller used a full core. The run was
  stopped with 6,448 jobs running, and no rollback or failover.
- With all 10,000 records written at once, the leading controller lost its lease about every 15 s, and only 772 jobs
  started. The likely cause is that each cycle sent thousands of metadata writes at once, behind which the lease's
  renewal timed out. A term now has at most 32 writes in flight. With that, 3,000 jobs written at once were running
  after 28 s under one leader.

The next limits are the controller's single core and the single garbage collector, which reads every bundle's header.

A later run of 10,000 jobs with that cap, on a quiet 32-core machine, had not finished after 400 s and was stopped.
