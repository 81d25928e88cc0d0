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
