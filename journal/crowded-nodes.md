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

## Other findings

- Several hosts stole 15 to 20% of their cores for minutes. Their 1,099 requested migrations were right.
- `bench` itself used 0.8 to 1.0 cores, in the process that timestamps commits. It now samples its progress line a quarter as often, and its report
  splits each late period into the wait for a checkpoint, the checkpoint and the log.
