# Node speeds and packing on 60 real machines

`node-speed.md` ends with a design that had run in the simulator and on 11 nodes of one host. Here it meets `wide-day` and
`wide-steady`: 2-core VMs with TLS and a tunnelled network that uses the same cores, one MinIO host, and 3 GB of state.
Figures are measured, one run per row, unless marked. Runs overlapped with other changes to the engine, so no row isolates one change
unless it says so. Processor speeds differ by up to a factor of 2, but the synthetic operators spend thread CPU time, so only
the engine's share, steal time and waits for a core show it.

## The runs

`wide-day`. The limits are 99.9% fresh, a p99 of 2.2 s, 9,800 node seconds and rescales of 5 s. **No run met the last three.**

| Code | Over 5 s | p99 | Node seconds | Longest rescale |
| --- | --- | --- | --- | --- |
| b37c352, on the same machines | 0 s | 3.92 s | 10,382 | 13.6 s |
| b6a2703: node speeds and packing | 203 s | 48.6 s | 13,343 | 30.0 s |
| a600ee8: a transfer is not a slow node; copies from old owners | 41 s | 8.14 s | 10,244 | 11.8 s |
| 345f3bf (rebased as 56b6a7c): no packing; waits for a core count as load | 0 s | 2.77 s | 10,615 | 11.2 s |
| 76236ed with packing turned on: copies paced to idle time | 0 s | 3.53 s | 10,235 | 7.6 s |
| df7fa70: no packing; a copy may delay records by 0.6 s | 2.8 s | 4.87 s | 10,869 | 11.2 s |
| **df7fa70 with the change of aa90872: mild overloads wait** | 0 s | 3.65 s | 10,710 | 7.2 s |

`wide-steady`, with one agent at half speed from 65 to 125 s and one machine destroyed at 255 s. The limits are 30 s over the
target, 15 s for each fault, and 55 nodes. The total is measured; its split is estimated from the report's timeline.

| Code | Over 5 s | Slow node | Destroyed node | Maximum | Peak nodes |
| --- | --- | --- | --- | --- | --- |
| b6a2703 (faults 5 s later) | 134 s | Most | | 13.4 s | 55 |
| 6fded32: one move off a slow node (slowed at 193 s, none destroyed) | 0 s | 0 s | | 4.9 s | |
| 76236ed | 10.8 s | 0 s | 11 s | 6.6 s | 51 |
| df7fa70 | 17.8 s | 12 s | 6 s | 6.2 s | **58** |
| df7fa70 with the change of e87a4c7: packing where nodes start slowly | 20.3 s | **15 s** | 5 s | 6.5 s | 54 |
| **69268f0** | 10.4 s | 8 s | 3 s | 5.9 s | 51 |

Destroyed and lost machines were not replaced, so the later runs had 57 to 59 agents. The output of every row after b6a2703 was checked and
equal to a sequential run's. One more `wide-steady`, at a600ee8, was stopped before any fault to start newer code.

## A rescale made its own receivers slow

At b6a2703 a node that loaded state had its workers on a core for 0.2 to 0.4 of the time, waiting for a core for up to 0.5, and
off the core, presumably for the GIL, for up to 0.2. That read as speeds of 0.42 to 0.67. The scale-down was withdrawn, a
migration moved state off the "slow" node, and its receivers became slow in turn. The code had assumed that a prefetch
cannot slow a node below 0.7; the simulator charges a transfer no CPU time.

| Option | Verdict |
| --- | --- |
| No observations during a rescale | A slow node would go unseen for the minutes that a large rescale takes. |
| Ignore waits for a core on all nodes during a rescale | A job of 3,000 waiting subtasks rescales much of the time, and those waits are its evidence of a starved host. |
| Ignore them, and as much time off the core, on nodes that transfer over 4 MiB per slot | Kept. A quota or steal time still shows, since it comes with few such waits. |

Replaying the run's recorded counters (`benchmarks/summary_log.py`) gave 13 slow verdicts without the correction, and none with it
applied to all nodes.

## Packing by shares

The simulator promised 8% fewer node seconds. On real machines a transfer costs both workers' compute threads about 7 ms per MB.
At equal shares a scale-up sends state to new, idle workers. Packing sends it between running workers, and fills each of them: going
from 13 to 15 nodes moved 720 MiB in 11.8 s while traffic rose.

Moved state per day, simulated with three seeds:

| Variant | GB | Kept |
| --- | --- | --- |
| As it was | 11.0 to 11.8 | |
| A scale-down keeps the nodes with the most state (A) | 9.4 to 10.1 | Yes |
| Unequal shares stay when equal ones need no fewer nodes | 11.0 to 12.3 | |
| Moves are ranked with a penalty of 0.1 for their state, alone | 11.0 to 11.5 | |
| A with that penalty | 8.4 to 9.4 | |
| A with a penalty of 0.3 | 8.5 | Yes |
| A with 0.1, and new subtasks avoid nodes that already receive state | 8.9 to 9.9 | |
| A with 0.1, and the transfer in the search's objective | 8.6 to 9.7 | |
| No packing | 5.8 to 6.4 | Above 1 GiB of state |

The wrong guess was that moving a quarter less would be enough: a600ee8 has both kept changes, and was 41 s over its target. With copies
paced to the workers' idle time, packing stayed fresh, but saved only 3.6% against 345f3bf, at 0.8 s more p99. So a job with over
1 GiB of state is not packed. That bound only separates `deep-day` (0.7 GB, which passes with packing) from this job; nothing
between them was run.

That had a cost of its own. In `wide-steady` at df7fa70 the job, at 94 reserved slots on 49 nodes, requested 8 more, apparently because
the policy rounded every group up. Packed, such a rescale had fitted on 50. A scale-up that waits for nodes is planned
that far ahead, so the bound now grows by 100 MB for each second of node start-up.

## A migration worse than its cause

At df7fa70 a node at speed 0.86 left one worker over 110% of its reservation. The migration loaded 321 MiB into one running worker
and caused all of that day's time over the target. An overload that leaves the worker under 90% busy now has to last a second for each 5 MB
that the busiest node would transfer. The rate is a guess, and only one day has run with it.

## One move off a slow node

At b6a2703 the half-speed node was detected in 3 s, at 0.62. Levelling then moved 179 MiB in 10 s, during which the job nearly
stopped. Two more sheds followed, at 0.43 and 0.30: a stopped node loses the time of its I/O threads too, so its workers got only
0.37 to 0.40 of a core. One node is 2% of this job, so it now leaves the node in one move, onto the spare if there is one. That
moved 40 MiB in 5.8 s. Jobs on fewer than 20 nodes still shed in proportion.

## A slot's load

After the destroyed machine, the job gained on its input by only 7%, although its busiest workers had been 0.77 busy. They also waited
for a core for 0.06 to 0.09, and under backlog for 0.14: the most that a worker got of a core was 0.84. Waits for a core now
count as load, up to 10% of the CPU time. Adding the I/O thread's CPU time instead was not built: part of it is already in the busy
time, as waits for the GIL, and it omits the agent and the kernel. Without a bound, any busy development machine would scale
every job up. The price is about 6% more reserved slots on these machines (`wide-steady`: 97 to 98, against 88 to 93).

## Found before the runs, on one host

| Defect | Change |
| --- | --- |
| A node whose subtasks all wait gave no observation. That is every node of the 3,000-subtask benchmark. | They are compared with their peers, and two groups must agree. |
| With `--pool-startup-delay-s`, a recovery used idle agents at once. | The controller releases an idle agent when it registers. |
| The last idle agent was requested and released once a second while it could not reach the store. | It is not offered until its failure ends. |
| After a withdrawal, the next request waited 2.5 s for two timeouts (from the code). | It follows in 0.1 to 0.2 s, measured with forced withdrawals. |

## What still misses, and why

| Miss | Cause | Not tried |
| --- | --- | --- |
| p99 of `wide-day` | Steady freshness peaks at 2.2 to 2.4 s: a checkpoint interval, and 8 stages of 0.2 s epochs at 0.75 busy. Rescales add 0.3 to 2 s. | Shorter epochs at 100 workers |
| Node seconds | Unpacked, a group of 1.1 slots takes two workers. The job held 16 nodes for 25 reserved slots. | Packing that moves state only to new workers |
| Rescales of 5 to 7 s | A group that goes between one and two subtasks moves 130 MiB through one busy compute thread, in 3 to 5 s. | Export and load outside that thread |
| A slow node costs up to 15 s | The switch takes 4 s, while the epochs in flight drain through the slow node. | Fewer epochs in flight, or a rollback instead |
| One day began with a scale-up to 59 nodes | The policy took a cost from a first epoch of 32 records, and undid the scale-up 40 s later. | A minimum record count |

The day at 3,000 subtasks was not run again. Simulated with two half-speed nodes and two lost ones, it was never over its target, but
the simulator also predicted that for b6a2703 above.

## CPU time of the control loop

`benchmarks/control_loop.py` on `fleet` with 10,000 jobs, for 600 s; both versions at once on a busy 8-core machine.

| Version | First placement | Evaluating a job | Planning cycle, mean and maximum |
| --- | --- | --- | --- |
| b37c352 | 4.9 s | 0.30 ms | 43 ms, 98 ms |
| df7fa70 | 5.8 s | 0.44 ms | 81 ms, 158 ms |

A profile puts about a third of a cycle in the spare pool, which visits every job and node.
