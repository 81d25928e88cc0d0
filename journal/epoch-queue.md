# An epoch queue, and feedback from saturated nodes

## Problem

In the [second day of 4,000 jobs](crowded-nodes.md#the-second-run), 69% of the late job seconds were on saturated nodes, 16% followed slow log writes, and 15% were on slow hosts.
Migrations and late nodes caused almost none. The saturated nodes were those that the night had filled with about 450 small jobs each.

The controller did order moves off them within seconds. Those took 15 to 100 s, even at 4.16 of 4 slots reserved, and meanwhile the ledger counted the jobs as gone.
So an overload of a few percent lasted for minutes. Three mechanisms made it worse than its size:

1. The kernel shares the cores equally among hundreds of runnable workers, which starves exactly the jobs that are worth moving.
2. **The slot budget collapsed the epochs.** After each task a worker waits for its node's whole debt, which was 3 s with 100 workers on a core. That wait counted as the epoch's work, so a job's record limit fell
   from 2,350 to 124, 16 and 1. With a backlog it then left its long epochs, and spent what CPU time it got on their fixed cost. I traced this on one core; the run on many machines has no such trace.
3. Nothing told the controller that a node was saturated. It inferred loads from jobs, 16 s apart, and counted a host that stole 37% as a fluctuation.

## Changes

| Change | Why |
| --- | --- |
| The agent runs one long epoch more than it has slots, and queues the others in a stable order | Medium jobs and moves no longer compete with hundreds of workers. An epoch reads its input at its turn, so the wait costs no freshness |
| A job has one long epoch open at a time | An overload lengthens epochs, which amortizes their fixed cost |
| The agent reports the share of the last 3 s in which epochs waited. At 96% the controller withholds slots | It covers steal time, other programs and stale reservations alike, and needs no counter of the host |
| A wait for the slot budget counts as work up to 3 times the task's busy time. The queue admits nobody during a debt. A long epoch may read 3 times as much | Mechanism 2 |
| An idle node starts moving workers on all slots but one | 176 moves had timed out behind each other |
| Required starts on a crowded node take turns, one per slot | See [a lost node](#a-lost-node) |

## Each step

All measured, one run each, on a machine shared with other work. `bench` slows a node with SIGSTOP, which counts as busy time in every worker that is within a task. A crowded node at 63% is therefore
somewhat slower than a host that steals 37%.

| Scenario | Version | Late job seconds | Highest freshness |
| --- | --- | --- | --- |
| 113 jobs on one core, overloaded up to about twofold, with nowhere to move | Before | 237 | 44 s |
| | Queue alone | **4,047** | 31 s |
| 499 jobs on nodes of 2 cores. The load rises 2.5 times in 160 s, and a node falls to 63% for the last 40 s | Before, with the margin of 12% | 1,831 | 23 s |
| | Queue and a first feedback | 722 | 17 s |
| The same jobs. A node at 63% for 40 s, and later a lost one | Queue and feedback | 1,121 | 11 s |
| | With the slot budget's changes, and a fix of the occupancy | 157 | 8.2 s |
| 100 jobs on one core, which falls to 63% | Queue | 1,235 | 22 s |
| | With the slot budget's changes | 0 | 4.6 s |

In the rise alone, the margin of 12% was enough: two jobs were 5.1 s behind before these changes, and none was late after them.

**The queue has a price.** An overload that nothing relieves now makes all small jobs of a node late, instead of the few heaviest. I had expected longer epochs to absorb about 12%. They absorb about 4%, because
an epoch's fixed cost is only 4.5 ms in this scenario. The queue pays by making relief work: a move off a saturated node takes 1 to 3 s.

Wrong turns:

- The first feedback waited until no job was leaving the node. Single moves kept trickling, so it never took a second step.
- Every request for workers reset the occupancy, also on the node that a job left.
- A stopped worker counted as blocked, so each SIGCONT emptied the queue.
- Pinning a new node changed the cores whose steal counters were subtracted, and rated it at 1% of normal speed.

The slot budget's changes were not measured without the queue.

## 1,000 jobs

`streamscale bench scenarios/1000-jobs.toml --pin-cores`, three alternating runs of each version on a 32-core machine (measured). All 23.8 million events were right in each.
Which node is hit, and how full the others are, differs between runs. Turns for required starts came after these runs.

| | Before (2490c9b8) | After |
| --- | --- | --- |
| Mean nodes | 5.6; 5.7; 5.9 | 5.3; 5.7; 5.2 |
| The worst job's time within 5 s | 76%; 76%; 72% | 88%; 87%; 89% |
| The rise: late jobs | 0; 0; 0 | 0; 1, for 1.1 s; 0 |
| A node at 63% for 30 s: the worst job's time over the target | 15; 29; 34 s | 3.1; 3.7; 0 s |
| The same: late job seconds | 21; 3,563; 4,876 | 598; 635; 0 |
| A lost node: its jobs | 289; 75; 359 | 351; 286; 368 |
| The same: the worst job's time over the target | 16; 2.2; 8.0 s | 15; 15; 14 s |
| The same: late job seconds, in the 20 s until the end | 1,563; 11; 490 | **3,714; 3,388; 5,500** |

## A lost node

That last row is a regression. The loss takes a fifth of this cluster, which has no spare node, so about 90 workers start on each survivor at once. They do not queue, and left the five running epochs of the resident jobs
almost no CPU time. The comparison is uneven: the old version held six nodes at the loss in two of its runs, and the new one in one.

Required starts now take turns. With 22 of 102 workers killed on one core, the residents' late job seconds fell from 1,064 to 786, and the restarted jobs' from 229 to 176. That is one run each on an overloaded machine, so it is weak evidence.

## What remains

[Hundreds of restarts](mass-restarts.md) continues from here.

- None of this has run with 4,000 jobs, or on hosts that really steal time.
- A day of 20 minutes allows 1.2 s over the target. A slow host costs about 3 s, since its first step comes after 5 s. A lost node costs more, and so does a store that stalls for 2 s: a small job has about 0.8 s of slack.
- A restart costs 0.13 to 0.25 s of CPU time. Without a spare node or a cheaper start, hundreds of them cannot end within 5 s.
- A recovery does not know which nodes are slow or saturated.
