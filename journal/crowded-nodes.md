# Why jobs were late on crowded nodes

## Problem

The first day of 4,000 jobs on many machines ([long epochs](long-epochs.md#on-many-machines)) had a worst job that was fresh for 68% of the time,
1,540 refusals for memory, 3,388 migrations, and a last two minutes in which the fleet grew to 36 nodes. The controller's log and the hosts' CPU
counters showed four causes. The run had no record of which job was late when, so the first attribution below is an inference from the backlog's size.

## 1. Small jobs starved the large ones

For most of the late time only two to five jobs were late, with a backlog of up to a million events, so they were the four large jobs. Their
workers shared nodes with 450 small ones. A third of those start an epoch in the same second, and the kernel shares the cores equally among
runnable threads. A large worker thus got almost nothing for most of each second, and its one thread could not use the idle cores afterwards.

On two cores, beside 210 processes that need 0.85 cores in such bursts, a busy loop got 0.59 and 0.65 cores. With the others confined to one core it got 1.0.

| Option | Result |
| --- | --- |
| Niceness by reservation | Not built. Without `CAP_SYS_NICE` a worker's niceness cannot fall again, and a job's load changes fivefold in a day |
| Control groups with weights | Not built. An agent in a container has no delegated group |
| The agent admits a few epochs at a time | Not built. It needs timeouts for workers that block, delays commands, and does not cover medium jobs |
| Keep large jobs off crowded nodes | Not built. Memory fills those nodes at night while their cores are half idle, so it costs about two nodes |
| **CPU affinity** | Chosen. It needs no privilege, is reversible, and delays no message |

The agent protects whole cores for the busy workers, and also lets the largest of the others use them, up to what those cores can carry. So a worker of 0.3 cores
does not take a whole core from the rest. A worker with a backlog looks busy, and three of them would have left hundreds of others one core. So the agent remembers
the small workers' load for about a minute, and confines only as many as the remaining cores can carry.

Measured with `bench` on two cores, which also ran the control plane: one job of 0.7 cores and 150 of 45 events/s, for 60 s, one run each.

| | Worst job within 5 s | Highest freshness |
| --- | --- | --- |
| Before | 0% | 15.7 s, and rising |
| With affinities | 100% | 4.2 s |

With 45 jobs of 240 events/s instead, nothing was late before either. The effect needs many runnable threads.

## 2. A move asked for 64 MiB

The coordinator rebuilt a request's loads without their measured memory. So each moving worker asked its new agent for 64 MiB where the controller had planned 28,
and a node that the controller filled refused its last jobs. A node that kept a few jobs was not released, and was filled again: three of the
six nodes that were emptied at night were emptied in vain, with 1,141 requests. The request now keeps the figure.

## 3. Reservations did not follow small jobs

One node had 4.1 slots reserved while its real use rose from 3.2 to 3.9 cores. The controller ignored changes below 0.002 slots in each forward group, which is
more than the median job changes between night and peak. The errors of 450 jobs have the same sign. The tolerance is now 0.0001.

Crowded nodes also spent 0.3 to 0.6 cores on the agent, the kernel and other processes, against 0.12 on the others. A worker with long epochs now adds 0.0006
cores to its busy time. Measuring the host instead would be exact, but nodes that share a machine would count each other's load.

## 4. Starved small jobs were scaled up

On a saturated node, a job with a load of 0.05 fell behind while it was neither busy nor backpressured. The policy concluded that its source waits for
fetches, reserved over a slot for it, and added a subtask. That explains 157 of the 158 scale-ups of small and medium jobs. Nodes then showed up to 10.6 of 4 slots
reserved, and the fleet grew to its limit. A job that waits for a core for longer than it is busy now gets no such finding.

My first guess was the finding for subtasks that saturate early. A test of that passed without the fix, and the logged decisions then showed the load on the source operator.

## The second run

With those four changes, on the same kind of machines (measured, one run each; all 662 million events were right in both):

| | First run | Second run | Target |
| --- | --- | --- | --- |
| Mean nodes; at the end | 17.6; 36 | 14.0; 21 | 16 |
| The worst job's time within 5 s; highest freshness | 68%; 92 s | 84%; 78 s | 99.9% |
| Migrations; refusals for memory | 3,388; 1,540 | 2,894; 0 | |

`analyze-fleet` attributes the time over the target in the 5,000 longest episodes:

| Cause | Job seconds |
| --- | --- |
| A saturated node | 26,790, of which the large jobs had 217 |
| Slow log writes, nearly all in 10 s of the evening | 6,160 |
| A slow host | 5,610 |
| All others | 40 |

Both changes below came after that run, so **neither is measured at full size.**

### A move off a saturated node took a minute

A host began to steal 1.5 of its node's 4 cores. The controller noticed in 9 s, and moved 100 jobs. Their first phase took up to 52 s, because it waits for an epoch on
the old worker, and the kernel's equal shares starve exactly the busier jobs that are worth moving. Nothing relieved the node meanwhile.

Such a job now restarts on its new node once an epoch has been open for 2 s, if its state is small and its sinks have nothing to publish. In 300 seeds of random
faults the coordinator took that transition 1,633 times, and kept every promise. With 103 jobs on two cores and a node slowed to 40% (measured, one run each):

| | Longest first phase | Highest freshness | All jobs' time within 5 s |
| --- | --- | --- | --- |
| Before | 66 s | 49 s | 23% |
| After | 3.9 s | 29 s | 65% |

### Full nodes had no headroom

Crowded nodes with 4.1 slots reserved ran at 3.7 to 4.0 cores through the morning. A job's target of 0.9 suits a worker on its own core. On a shared node the agent and the kernel
take the rest, small jobs are evaluated only every 16 s, and a saturated node's jobs report stale metrics, which freezes their reservations. The load of
workers on a node with more than two per slot now counts 12% more. That should leave about 0.45 cores free, and raise the mean to about 15.4 nodes (calculated).

### What remains

[The epoch queue](epoch-queue.md) continues from here.

- The large jobs had 22 reversals, after forecasts such as 1.12 at a utilization of 0.67.
- An agent starts moving workers one at a time, even when it is idle. The replacement of a slow node therefore aborted 176 moves after 30 s.
- The controller used 0.6 to 0.95 cores, against a target of 0.5. About 60% of its profile is the evaluation of jobs.
- Jobs with stale metrics are never moved, although they are the starved ones.
- A lost node needs free capacity. With 800 jobs on four full nodes and no spare, some job was over the target for 11.5 s (measured on a quiet host, one run; the
  version before [tick batching](fleet-store-requests.md) gave 0 and 29 s). Three other runs of that series were on a noisy host: two timed out, and one counted two violations, whose kind
  was not recorded. The runs above with a slowed node counted only `over_capacity`.

## The controller's lease

With 10,000 stub jobs starting on two cores, the controller lost its lease four times in three minutes, although no iteration of its event loop took over 1.7 s. gRPC's
asynchronous stub needs a dozen iterations for one renewal, and the attempt was cancelled after 0.6 s. A thread now sends it, and a late reply counts.

| Sustained iteration time | 0.15 s | 0.3 s | 0.6 s | 1 s |
| --- | --- | --- | --- | --- |
| Before | Kept, unconfirmed | Lost | Lost | Lost |
| Not cancelled, asynchronous | Kept | Kept | Lost | Lost |
| From a thread | | Kept | Kept | Lost |

With that, and the fleet's timeline sampled in time slices, the same start lost the lease once. It had still started only 2,500 jobs after three minutes, on those
saturated cores. 4,000 jobs started there in 118 s without a loss, also before the change.

## Other findings

- Several hosts stole 15 to 20% of their cores for minutes. Their 1,099 requested migrations were right.
- `bench` itself used 0.8 to 1.0 cores, in the process that timestamps commits. It now samples its progress line a quarter as often, and its report
  splits each late period into the wait for a checkpoint, the checkpoint and the log.
