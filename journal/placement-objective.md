# One objective for all moves

Figures are simulated, with one seed, unless marked as measured. Commit 09de7fe has the last rule-based scheduler.

## Problem

Sixteen paths created a move, through two solvers. Eight timeouts and cooldowns and a threshold of 1 GiB for packing had been
fitted to single runs. They cost node time: `wide-day` held 16 nodes for 25 slots, and a real fleet of six jobs could not release a node
for 10 to 30 minutes. At a high utilization every overload was urgent.

## Design

Observers propose moves, and `control/reconciler.py` prices their candidates; [`mechanisms.md`](mechanisms.md#when-a-job-moves) has the terms. The horizon is the time
for which a condition has lasted, as in ski rental. That replaces every cooldown, and needs no compression in fast scenarios.
All running jobs go through the levelling solver. Best-fit remains for starts, jobs under a slot, and the static baseline.

## Against the rules

The same policy and simulator (4c10611), in thousand node seconds and seconds over the target.

| Scenario | Rules | Objective |
| --- | --- | --- |
| `day` | 3.20, 0 | 3.12, 0 |
| `day-cpu` | 6.52, 0 | 5.99, 0 |
| `faults` | 2.59, 0.5 | 2.30, 0.5 |
| `backlog` | 1.83, 25 | 1.54, 23 |
| `small-jobs` | 9.08, 0; 898 moves | 9.24, 0; 536 moves |
| `fleet-spikes` | 2,398, 50; 1,950 moves | 2,393, 70; 2,522 moves |
| `outage-trace` | 12,531, 90; 481 moves | 12,026, 0; 1,073 moves |
| `volatile-trace` | 4,971, 200 | 5,120, 150 |
| `hourly-window` | 37.3, 0 | 40.6, 0 |
| `largest-job-auto` | 28,498, 1,090 | 28,563, 250 |

In 33 scenarios, no check that passed with the rules failed with the objective. The price is more migrations of parallel jobs.
Earlier in the work, `deep-day` went from 1,903 to 1,855 node seconds and `wide-day` from 9,883 to 9,112.

Measured once each, at the first version: `deep-day` 1,839 node seconds with rescales of up to 3.5 s (1,956 to 2,029 with the previous release);
`deep-slow-node` never late, 2,043; the six real jobs with a stall 8,253.

## What failed on the way

| Finding | Change | Gain |
| --- | --- | --- |
| Moves were ranked by load plus a penalty for state, so useless stateless moves took all six trials. A worker stayed at 1.07 beside idle nodes. | Rank by predicted gain per byte. | `deep-faults-busy`: 13 to 0 s over, but `deep-day` moved 4.3 GB instead of 2.7 |
| The search then moved state for any gain. | Its cost includes each worker's exchanged bytes. | 2.6 to 2.9 GB at a weight of 0.03, and 2.2 to 2.6 at 0.08 (three seeds) |
| Each further iteration of the shares gained 0.1%, which paid for a move every 10 s. | A relief under 1% counts as none. | Not isolated |
| The part of a scale-up that fits was searched in coarse steps, and could overload workers. | Bisect to one subtask, without overload. | `one-spike`: 264 to 211 s over; `cost-spike`: 110 to 94 |
| Every long scale-up went in steps. The policy read the small shares as imbalance, and key-group balancing ignored steps under 4%. | Steps only when freshness is at risk. Changed shares always apply. | `largest-job-auto`: 221 to 91 moves, with other changes |
| A scale-down dropped the nodes with the least state, then moved their subtasks into busy workers for 100 to 170 s. | Drop the nodes whose subtasks go anyway. | 5 to 45 s |
| A slow node was priced at slots over speed in every comparison. | Only its replacement uses that price. | A 30 s slowdown no longer gives up a node and requests another |
| Tolerance of a lost node only bounded packing. The solver left the offered nodes empty, so they were released. | A spare node for a job that is packed too tightly. | `deep-faults-busy`: 70 to 84 s over became 0 (four seeds) |

## On 60 real machines

The first version, measured once each on 2-core VMs. The simulator had shown none of it.

| Finding | Change |
| --- | --- |
| `wide-day` was 26 s over, at 10,643 node seconds. A migration loaded 340 MB into a busy worker for 32 s, and blocked the morning's scale-up. | Transfers are priced 2.5 times higher, at their measured duration. One more node is always a candidate. A migration is withdrawn if a group saturates meanwhile. |
| Migrations were followed within 4 s by a scale-up. | No gain counts below the load of the busiest group, which only the policy can lower. |
| `wide-steady`: a slow node's first estimate was 0.6 instead of 0.42, so it took two moves and 30 s of lateness. | The rule that a wide job leaves a slow node at once is back. The objective trusts an estimate that is still falling. |
| It made 14 migrations in 210 s of steady load, each to exactly full workers. | Candidates are ranked with a margin for noise. |

With transfers three times as costly as modelled, the first row's changes took the simulated p99 of `wide-day` from 2.4 to 3.5 s to 2.1 to 2.7 s,
and its longest rescale from 8 to 15 s to 7 to 10 s, for 4% more node time (three seeds).

## What it did not achieve

Measured once each with those changes, both wide scenarios still miss. `wide-day` used 10,641 node seconds (limit 9,800; the rules had 10,710), was
98.5% fresh (the rules: 100%), and had a rescale of 6 s. `wide-steady` was 58 s over (limit 30; the rules: 10), nearly all after the slow node, and made 23
migrations. The policy and the engine changed too, so the cause is not isolated, but on these machines packing has again bought almost no node time and cost
freshness. The simulator's 9,260 and 0 s were wrong. Next: run both without packing, and price a shared worker's exposure to noise.

The estimate was 600 lines and 25 constants fewer. The two packages have about as many of both as before: the objective replaced the timeouts
and thresholds of moves, but steps, recovery's choice of survivors and the speed estimator added their own. The estimator has 20 constants,
and recovery 7. Each guards against something that was seen on real machines, so none was removed to meet a count.
