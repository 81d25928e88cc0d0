# Where a late job's seconds went on real processes

Figures are measured, on real processes with etcd and MinIO and all output right, unless marked as simulated. Machines start in 60 s, and the utilization is 0.9.
This continues [the backlog forecast](backlog-forecast.md). Each target is 10 s more than 1.5 times the least lateness of a fluid model.

## Problem

The simulator met the targets, or nearly, and real runs did not. A trace of every evaluation in five sets of runs showed what the simulator lacks: moves of 3 to 6 s
instead of 2, nodes of one request that arrive over 2 s, and survivors that reach only 0.80 to 0.85 of their slots.

| Seconds lost | Cause | Change |
| --- | --- | --- |
| 25 to 60, in the six losses | The first loss requested one node, and each later one a few more, which came a start-up later | For a job that cannot catch up, the forecast expects two more losses, each of twice a node's capacity |
| Up to a start-up | The forecast drained only the lag beyond the target, while the policy drains all of it. The rest was requested late | Both use the same backlog |
| 2 to 8 | A noisy forecast cancelled nodes and requested them again: 12 times in 6 s | Starting nodes stay while their claim lasts, unless the load falls |
| 4 | A migration took the first two nodes of a batch, and the scale-up waited for its end. Migrations were planned before scale-ups for a backlog | A scale-up that relieves an overloaded worker goes first |
| 2 to 4 | Parts of a scale-up took each node as it came: seven moves in 22 s | No part starts if waiting gives more slot seconds. One node's arrival makes the overdue ones due |
| 4 to 5, after each loss | A move that was planned during the recovery was carried over for 5 s, without the interim move that levels the survivors | It is planned again once the job runs |
| 5 | Starting workers probably counted as cold caches, which stretched the drain of a backlog of 40 s to over 30 s | A warm-up excuses only a backlog that it could have caused |
| 5 to 10 | A new job's mean load rested on its idle first seconds, so its backlog got twice its size instead of three times | A mean of under a minute is ignored |
| 45, for one job of 36 after a store outage | Jobs with 2.5 times their load took the new slots from one with 1.3 times, and then kept them idle | The slowest catch-up goes first, and a job that has caught up returns its slots |
| 30, for a wide job on virtual machines | Lost workers were replaced only after a fixed delay, beside idle nodes | At once if the job is late |

## Each change alone

Simulated seconds late, of the worst job, while the changes were made. Fleets have 36 jobs, and four seeds. The final code gives 49 for the six losses and 80 for the step.

| Cumulative changes | Six losses | Step | Zone, wide job | Zone, fleet | Store outage, fleet |
| --- | --- | --- | --- | --- | --- |
| Before | 110 | 84 | 74 | 100 to 110 | 125 to 137 |
| Further losses in the forecast | 86 | 83 | 70 | | |
| Its nodes are not cancelled | 62 | | | | |
| It drains the whole lag | 52 | 82 | 68 | | |
| Slowest catch-up first, waiting for a batch, prompt interim moves | 51 | 80 | 66 | 82 to 94 | 124 to 140 |
| Slots are returned | 51 | 80 | 66 | 81 to 85 | 108 to 127, for up to 11% less node time |

A tenth of the largest job, made 9 to 10 s late by one lost node, was late for 46, 50, 27 and 59 s in four settings with the replacement at once, against 40, 58, 27 and 94 s (simulated,
without loans for the replacement). It loses where it delays a scale-up on machines that are ready at once. No move brings that under 10 s: the headroom alone needs 27 s for such a lag.

After one loss, a job that cannot catch up (`rolling-maintenance`) briefly has 79 nodes instead of 37, for 0.1% of five hours' node time.

## Results

Two runs of each case, eight clusters at once on 32 cores.

| Case | Seconds late | Target | Before | Where the rest goes |
| --- | --- | --- | --- | --- |
| A job on 12 to 14 nodes loses a zone | 85, 87 | 109 | 92 to 111 | 8 s until a new controller requests nodes, 61 s of start-up, one move of 3 to 6 s, and the drain |
| A store outage of 60 s under 36 jobs: the worst | 109, 108 | 142 | 141, 141, without a brownout before it | Nodes are requested 15 s into the outage |
| A fivefold step, on 2 nodes | **87, 86** | 83.5 | 91 to 111 | Most nodes are requested after 11 s, once the rise has lasted, and the drain takes about 23 s. The target assumes 4 nodes, with which one run before these changes took 75 s |
| Six losses, 25 s apart | **78, 109** | 68.5 | Over 133 | The first loss makes the job late: it is 3 to 4 s behind at rest, where the model has 2 s. Start-up and one move alone then take 68 s |

In the run of 109 s, the job scaled down 12 s before the sixth loss, and had to scale up again. Since then, a job that has lost nodes twice within a start-up does not scale down for another one. That is not measured on real processes.
The six losses reach their target only if the first does not make the job late, which needs a spare node that a stated utilization of 0.9 does not pay for.

The longest planning cycle, in CPU seconds on a busy machine with a simulated engine, was 0.34 after the largest job lost 5% of its nodes, and 0.8 for a surge of 1,000 jobs in a full cluster.
For a surge of 10,000 jobs on 2,000 nodes it was **1.2**; the median was 0.48, and 2 of 61 cycles took over 1 s.

## Later runs

Four clusters at once, on four cores each. The runs after a semicolon include the change below.

| Case | Seconds late | Target | What stands in the way |
| --- | --- | --- | --- |
| The step, with `--min-nodes 4` | 80; 79, 81 | 83.5 | Met. The target's model has those four nodes |
| The step, on the 2 nodes that the job holds by default | **90; 92** | 83.5 | The model's least time is 68 s there, instead of 49. It is late 14 s into the rise, has its nodes 62 s later, and drains 44 s of lag at three times its load in about 24 s |
| Six losses | **104, 112; 132** | 68.5 | At 0.9 the job is 4 to 5 s behind at rest, so the first loss makes it late. The start-up and one move take 70 s, and the drain 20 s more. In the run of 132 s, the fourth loss aborted the scale-up after 7.5 s |

On the ramp, the nodes of a scale-up were cancelled while the policy measured the part that had fitted the ready ones, and requested again a second later. A claim now lasts through that measurement.
The later traces show no cancellation, but no gain either, since it concerned 3 of 24 nodes.

Simulated, the largest job at a stated 0.9 is late for **249 s** when it loses 4 of 306 nodes, and takes 430 nodes. Release 0.5 gave 164 s on 461, in its own simulator. The job is late from 65 s before the loss,
because the model cannot sustain 0.9. Most nodes are requested once it is late, and start in 120 s. Their state then loads in two moves of 66 and 47 s.

## What failed

- Forecasting a backlog as soon as the load exceeds the slots by a quarter, before there is any lag, made the simulated step 82 s late instead of 80, in more moves (three seeds).
- Three times the size for every backlog, without the lower multiple for load above the mean, took 408 nodes for a fiftyfold rise, against a limit of 400. Three times the *load* as a
  minimum added 1.8% to the node time of a random spike, which broke its limit, and gained no lateness.
- Forecasting that each loss repeats at its size made a loss of 40 of 630 nodes request 1,500. So did assuming 0.8 of the slots for every job with lost workers.
  Both effects are now counted in single nodes, so they vanish for a wide job.
- Keeping every node that a claim had requested, also once it was ready, added 50% to `long-backfill`. Keeping the starting ones after the load had fallen added 10% to a random spike.
- Expecting further losses for every job requested 8 nodes for a loss that the survivors cleared within 15 s. Now only a job that cannot catch up expects them.
- Evaluating jobs during a cycle was [built later](interleaved-planning.md), in another way. A wide job's search would have to run on a copy of the ledger, and each of eight callers would need a third outcome besides success and failure.
  What delayed other jobs more was the pause after a cycle, of four times its duration: up to 3 s after a search of 0.8 s. It now follows the median of five cycles.
