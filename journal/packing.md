# Packing subtasks onto nodes

Figures are simulated unless marked as measured.

## Problem

Only a released node saves money, and most jobs are smaller than a core. Their load changes fivefold over a day
while their parallelism stays at 1, so no policy decision ever moves them.

## Capacity model

A job's worker is one thread, so its subtasks on a slot are limited to one slot together. Workers of different jobs
are processes that the kernel schedules, so a node's slots are pooled among them. Thirty jobs of 0.66 slots then need
10 nodes of two slots; fixed slots would need 15. On 1,000 jobs with log-normal sizes, best-fit with the largest job
first is within 2% of the sum of the loads, so nothing more elaborate was tried.

## Subtasks of one group on one slot

| Version | Result |
| --- | --- |
| Allowed wherever their reservations fit. | Measured on `state-move`: three idle subtasks were merged onto one slot and split again, 2 GB each way. |
| Separate slots preferred within a node. | `largest-job` with the `whole-job` policy lagged and made 70 rescales in 4,100 s. |
| Always separate, except on a full cluster (kept). | The same run: 18 rescales in a day, always fresh. `day`, `guards` and `state-move` kept their savings. |

The wrong guess was that stacking is harmless. Balancing gives each slot of a group an equal share, which recovery
relies on. A slot with 13 stacked subtasks and a slot with one got the same load, 13 times what the second had reserved.

## When to move

| Problem | How it showed | Change |
| --- | --- | --- |
| A job is idle until its input starts, and was packed as idle. | Measured on `small-jobs`: 28 nodes fell to 11 at the start, then rose to 37, with 34 s of lag. | Reservations do not fall while a job is paused or new. |
| Consolidation and relief undid each other. | Measured on a job of 7 groups: a migration every 4 to 10 s at steady traffic. | A 10% margin on merged threads, and a longer cooldown for jobs larger than a slot. |
| Relief ran just before the policy's scale-up and blocked it. | Measured: scale-ups 8 to 14 s late after a step. | Relief of a worker waits at least 4 s. |
| A failed consolidation was retried for each node of a large job. | 72% of the simulator's CPU time on `largest-job` with `flink-rules`. | The back-off is per job, not per node. |
| A job that was short of capacity lost its own drain capacity, then asked for it again. | A rescale in every cycle. | Only other jobs lose theirs. |

The simulator showed none of the first three: its jobs start with their traffic, and its counters are smooth.

## Wide jobs whose groups share workers

On real machines, a migration for overloaded workers left a job on fewer of them (444 to 430, and 396 to 352). It was
reproduced on the control loop alone, with 12 groups of 100 to 400 subtasks of 0.14 slots each, whose loads then changed
at random. In one case 401 of 444 workers became 384, and the busiest went from 1.54 to 1.59 slots.

The guess was that emptying nodes, the last step of a placement, caused it. That step is now skipped under overload, but
the causes found were these:

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| Largest first filled each worker with the same seven groups. The other groups then needed a worker for each subtask. | The group with the most missing subtasks goes first. | 673 and 679 workers | 496 and 445 |
| A job that did not fit lost threads in steps of up to 15%. | Bisection to 1.5% (with the row above). | 379 and 401 of 444 slots used | 440 and 439 |
| The result was never compared with the running placement. | It must lower the busiest worker's load by 5%. | The case above | No such move in 45 seeded cases |

## Paused jobs on a full cluster

The promise check measured a steady job 13.9 s behind, in a cluster whose slots were held by idle paused jobs.

| Option | Verdict |
| --- | --- |
| Paused jobs keep their reservations (the first version). | Breaks P4 for other jobs while slots are idle. |
| Their reservations follow the load. | Not built again: a user who sizes a job before an event loses its nodes, as in the `small-jobs` row above. |
| They keep them until another job cannot get what it needs to stay fresh. | Kept. |

The first version offered the slots in the next cycle. By then the job had a partial rescale or a migration in flight, so
its scale-up came 2.2 s late, and the promise check measured up to 5.0 s of lag. The cycle is now planned again at once.
A reservation that was given up returns only with the job's load.

## A start that waits for a node that cannot be requested

A resubmitted job once waited 7 s for nodes in the promise check. Its logs were not examined, so the cause is inferred from a
reproduction: two nodes at `max_nodes = 2`, one agent paused, its job cancelled and submitted again. The release of that
node waits until its registration expires. The control loop does not see such a node, so it booked the job on a new one,
which the node manager could not request. Now the job starts on the ready nodes once a release has taken 1 s.

| Measured once each, on a shared 8-core machine | Before | After |
| --- | --- | --- |
| The paused node is being released | 9.1 s | 1.1 s |
| It is not yet known to be silent, and the job is placed on it | | 6.0 and 7.7 s, for failure detection and a node start |

A resubmitted job also waited up to 1 s for a summary that no longer said `cancelled`. It is now placed at once.

## Why `small-jobs` saves less on real processes

The simulator reached 95% of the ideal saving, and 32 cores 86%. The guess was that the real control loop packs worse. A log of each cycle on a copy
with 100 jobs showed that it does not: the measured load is higher. The ideal counts only the operators' stated costs.

| Slots at a utilization of 0.75 | Stated costs | Measured, 8 cores |
| --- | --- | --- |
| Peak | 10.85 | 12.15 |
| Trough | 2.22 | 3.06 |

That is about 5 ms per job and second, plus 5%, and so half a node of six: the whole gap of 7.6 points. A profile of the workers is flat
(reads of state values, source cuts, key counts, clocks, and the synthetic job's own payloads); `tiny-jobs.md` has the earlier work on it.

What the scheduler could gain was in falling traffic, where it released nodes late. Simulated, with an ideal of 46.9%:

| Change, each against the first row | Saving | Migrations |
| --- | --- | --- |
| None | 44.4% | 525 |
| A: the surplus lasts through a release, until a node is missed | 44.5% | 515 |
| B: a node's horizon is the mean of its jobs' times since a move, not the least | 45.0% | 599 |
| A and B | 46.3% | 651 |
| **A, B, and a horizon in proportion to the surplus** (with a later policy, which gave 45.0% alone) | 46.4% | 676 |

A applies only to shared nodes: it cost `deep-day` 3% and a longer rescale. With A and B, `fleet` went from 47.9% to 48.0%, for 12% more moves.

Measured once each on an 8-core machine, always fresh and with right output: 100 jobs saved 35.6% before, and 36.6% with A and B (ideal 43.2%).
With all three, 200 jobs saved 37.3% (ideal 45.2%) at a mean utilization of 73%, against a target of 75%. So little is left for placement.

## Node requests

The first version booked nodes for a separate forecast size from the policy. It never fired, because the policy's
scale-up already comes one start-up ahead, and it was removed. Spare nodes were not needed either: relief starts at a
utilization of 0.825, and `fleet` stays fresh while a node starts.

## Recovery

Sending a lost subtask to the slot with the lowest load looked right. On `largest-job` it sent whole subtasks to the
one node with idle slots, and freshness reached 11 s. Spreading the key groups over the rest of the group, whenever
that keeps its load under 0.9, had freshness back at 2.3 s at the same point, 20 s after the fault.

## Known gap

Subtasks are packed by their group's mean. One that holds a hot key can share its thread with another group's subtask,
unless the policy raises the group's reservation.
