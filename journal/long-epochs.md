# A fleet of small jobs

## Problem

4,000 jobs on many machines saved 26% of their nodes. At night their workers used 36 cores for 16 cores of records, on 19 half-idle
nodes, and the controller filled its core. There were three causes:

- An epoch with any record cost a small job 11 to 14 ms, and an empty one 3 ms, every second.
- Every worker reserved 64 MiB and used about 20. Three workers of 400 MiB on one node were killed 29 times and never moved.
- The controller's work grew with all jobs, and a submission's with all shards.

## The fixed cost

| Option | Result |
| --- | --- |
| A cheaper epoch | An epoch makes 10,000 calls. Sources take 29% of its time, the stateful operators 24% and the checkpoint 9%, and no single function over 3%. Not pursued |
| A longer checkpoint interval alone | 2 to 9% less CPU: epochs stay 1 s long |
| Several jobs in one process | 7 to 19% less CPU in a prototype, and a crash or a leak would reach other jobs |
| **Epochs of 3 s, and polls for idle jobs** | Chosen; figures below |

`LongEpochSchedule` only omits ticks of the pacer, so a backlog, a stall or a rescale needs no special case. The decisions within it:

- **Only in a cluster of 10 jobs.** A long epoch spends 2 s of the freshness target, which a failover could use. With few jobs that saves no
  machine, and a first job shows its output within a second.
- **Small means little busy time,** not little wall time. Otherwise a saturated node would shorten all epochs, and triple its own load.
- **Three phases of whole seconds.** Finer phases would smooth the CPU, but each needs its own bundles and log entries.
- **A follow-up epoch fires results.** The coordinator plans watermarks from the previous epoch, so a window would otherwise fire 6 s after the
  record that closed it. If event time predicts a follow-up, the first epoch leaves the checkpoint to it. That saves an upload and its latency; its CPU
  gain was within the noise.
- **Metrics follow the epoch.** A prototype sent them before it, and after a step the policy reserved ten times too much.
- **A poll is no epoch.** It discovers partitions and reads end offsets, and its start time counts as covered. Polls stop before a
  clock-driven timer is due, and do not start while an idle timeout could still move a watermark. That keeps them independent of the idleness rules.
- The CPU time outside tasks, a third of a small job's, now counts as busy time.

CPU in ms/s per job (measured): 40 jobs that parse JSON, keep state and sum windows of 10 s, on three cores of a 32-core machine with MinIO. Medians of
three alternating runs, which differed by at most 14%. A cluster of 800 jobs ran on other cores beside the new version.

| Events/s | Worker: 90de64f5, now | Ratio; target | Agent | Coordinator | Controller |
| --- | --- | --- | --- | --- | --- |
| 0 | 3.08, 0.52 | 0.17; 0.2 | 0.45, 0.45 | 0.68, 0.18 | 1.21, 0.83 |
| 25 | 11.4, 5.2 | **0.45**; 0.33 | 0.66, 0.60 | 0.93, 0.51 | 1.52, 0.95 |
| 250 | 16.5, 10.6 | **0.64**; 0.5 | 0.66, 0.66 | 0.86, 0.53 | 1.42, 0.97 |

After later changes to the file source the ratios were 0.42 and 0.55 (12 jobs of each version at the same time on two cores, one run). The profile was still flat.
With the [epoch queue](epoch-queue.md) they are 0.21, 0.44 and 0.53 (16 jobs of each, in the same way).

An idle job's epochs then moved from 30 to 60 s apart, which gave **0.19**, 0.41 and 0.53 (0.61, 5.6 and 13.8 ms/s against 3.15, 13.6 and 25.9; the same method, one run).
At 25 events/s, 68% of a worker's samples are in the interpreter, 17% in NumPy and 7% in the kernel. Sources take 31% of its tasks' time, the two stateful operators 28% and the checkpoint 11%. No
function has 3% by itself. A third would need a fifth less of everything, or a period of 4 s, for which the freshness target has no room.

Both misses have a cause. This job closes a window every 10 s, so it has 4.3 epochs where it had 10. And its records cost 23 µs each in
both versions, which is a third of the old figure at 250 events/s. With the agent, the idle ratio is 0.27. Much of the agent's and the controller's
cost does not depend on the number of jobs, and is divided by only 40 here.

## Memory

The agent adds a worker's growth since its fork to 17 MiB, which is what idle workers were measured to hold privately. The coordinator keeps a
decaying peak of the mean over the job's nodes, and the scheduler plans with it. Three traps shaped this:

- The maximum over workers would let one leaking worker multiply the memory of a wide job. Hence the mean.
- A job that was killed for its size would be refused by its own node, even if smaller epochs would let it run. So a restart asks for at most
  64 MiB, and raises its reservation afterwards. The controller then moves it, also while it is failing.
- The agent used to kill the worker furthest over its reservation. Once reservations follow growth, that is an innocent one. It kills the largest.

A fourth came later. A job that had leaked kept the whole node reserved, with a half-life of ten minutes, and the agent refused the restart of a neighbour.
A required start now counts other workers at their measured size, and the size at an exit expires when the successor has outlived it.

With 400 workers the agent's quick estimate always exceeded the node's memory, because it counts shared pages in each worker. It would have read every
`smaps_rollup` four times a second (from reading the code). It now remembers each worker's shared amount.

A new job's 0.2 slots fall to 0.01 as the fleet grows, so 4,000 new jobs request at most 25 nodes instead of 200 (simulated).

## Starts

A restored worker takes 0.13 s of CPU time, as much as half a minute of its job. So recovery divides a lost node's small jobs among all others by their
free slots, and an agent starts moving workers one at a time. With 800 jobs on four nodes of 4 cores and an empty spare, the loss of a node with
200 jobs left some job over the target for **2.0, 1.8 and 1.0 s** (measured). With 200 jobs and only a spare, 90de64f5 took 22 s.

## The controller

A job with long epochs sends one summary per epoch. Steady jobs are evaluated in a slower rotation, and a job whose load changed in a faster one.
These were measured together, once, on five shared cores:

| | 90de64f5, on other machines | Now |
| --- | --- | --- |
| Controller, 4,000 jobs | A full core, with real workers | 0.36 cores with stub workers, while a dashboard refreshes |
| Submissions a second, with MinIO | 19 at 100 jobs, 6 at 1,000 | 111, 103 and 93 up to 1,500 jobs; 70 to 78 while 800 workers start |
| Changes of settings a second | 35 | 320 to 410 |

10,000 stub jobs were tried twice on those five cores, which they and other work overloaded. The controller lost its lease while they started. In the first
run its successor then read a shard's log for each of thousands of open requests, all at once, and answered nothing for two minutes. It now reads one
at a time, and skips those that a summary has resolved. In the second run all jobs started, but that took 352 s and **11 changes of leader**. Their steady
state, and a controller at half speed, were not measured. When one of two coordinators took over 2,000 jobs, their commits paused for up to 12 s.

With real workers, an evaluation took 0.96 ms, because the rotation woke for two or three jobs at a time and found its caches cold. In batches of 0.2 s it takes 0.74 ms. The static sizes for the saving took
as much CPU time as all evaluations of 146 jobs, and are now estimated a quarter as often. That controller went from 0.147 to 0.094 cores (measured, one run each).
Before those two changes, 4,000 stub jobs took 0.43 cores and 80 submissions a second, on two cores that ran the whole cluster.

## Parts of a day

800 jobs of `scenarios/4000-jobs.toml` on pinned nodes of 4 cores, for 140 s each at 72 times the speed, after a warm-up of 23 s (measured, at 2d423428):

| From | Nodes | Freshness: p99; maximum | Jobs ever late | Wait for the host's CPUs |
| --- | --- | --- | --- | --- |
| 22:00 | 5 to 3 | 3.6 s; 4.2 s | 0 | 172 s |
| 00:00 | 3 to 2 | 3.6 s; 4.4 s | 0 | 18 s |
| 17:00 | 5 to 7 | 5.3 s; 17.4 s | 142 | 629 s |

All output was right. In the last run a crowded node was rated at 6% of normal speed, by the estimate that [lasting speeds](lasting-speeds.md) has since
replaced, and two jobs were 7 s behind at the peak. Agents also refused starts for lack of memory, since they learned of smaller reservations
3 s after the controller; both now learn together.

## On many machines

The question: does the whole fleet hold a mean of 16 nodes through a day, with every job fresh? `benchmarks.full_size` has the run.

It does not yet. In one run on up to 36 machines of 4 cores, with a day of 20 minutes, the output of all 662,346,832 events was right.

| | Measured | 90de64f5, with a day of 8 minutes | Target |
| --- | --- | --- | --- |
| Mean nodes; saving against 33 | 17.6; 47% | 24.4; 26% | 16 |
| The worst job's time within 5 s | 68%, and at most 92 s behind | 27% | 99.9% |
| Lost controller leases | 0 | 4 | 0 |
| Store requests, relative to the nodes' cost | 22%, by the report; MinIO counted 394 PUTs and LISTs a second at night | | 15% |

The fleet fell to 9 nodes at night, and made 3,388 migrations. Agents refused 1,540 reservations for memory, nearly all from the evening to the early morning.
In the last 140 s over 100 jobs were late, and the fleet grew to 36 nodes for a rate that 22 had carried at the start. [Crowded nodes](crowded-nodes.md) traces both.

## Store requests

See [the store requests of a fleet](fleet-store-requests.md).
